package dev.ledgerline.core.keyset;

import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.SetColumn;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.plan.Explanation;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs without the files that a condition's key sets rule out. It owns the rows that are left, in memory while there is
 * room and else in a spill, so its {@link #files} may be read, by any thread, until it is closed.
 */
public final class NarrowedFiles implements AutoCloseable {
    /** So little is not worth a file, and is held without asking. */
    private static final long FREE_BYTES = 16 << 10;

    private final Resources resources;
    private final Planner planner;
    private final List<MaskedRun> all;
    private final List<Explanation.Term> terms = new ArrayList<>();
    private final List<Allowance.Share> memory = new ArrayList<>();
    private List<MaskedRun> files;
    private long freeBytes = FREE_BYTES;
    private @Nullable Spill spill;
    private int spilledSections;

    NarrowedFiles(Resources resources, Planner planner, List<MaskedRun> all) {
        this.resources = resources;
        this.planner = planner;
        this.all = all;
        this.files = all;
    }

    public List<MaskedRun> files() {
        return files;
    }

    /** Explains the whole plan: the key sets first, and then the rule of {@code condition}. */
    public Explanation explain(Condition condition) {
        Explanation rest = planner.explain(files, condition);
        return new Explanation(
                rest.files(),
                all.stream().mapToLong(MaskedRun::liveRows).sum(),
                all.size(),
                Stream.concat(terms.stream(), rest.terms().stream()).toList());
    }

    void narrow(OpenKeySet set, SetColumn column, KeyRange range, boolean isShared) {
        List<Section> sections = new ArrayList<>();
        IdentityHashMap<Section, Consumer<RoaringBitmap>> takers = new IdentityHashMap<>();
        List<MaskedRun> narrowed = new ArrayList<>();
        for (MaskedRun some : files) {
            Run run = some.run();
            RoaringBitmap inRange = RoaringBitmap.bitmapOfRange(range.firstRow(run), range.endRow(run));
            SectionedRows mask = new SectionedRows(run);
            narrowed.add(new MaskedRun(run, mask));
            for (Section section : Section.of(run)) {
                if (inRange.intersects(section.firstRow(), section.endRow())) {
                    sections.add(section);
                    takers.put(section, rows -> keep(section, RoaringBitmap.and(rows, inRange), some.dead(), mask));
                }
            }
        }
        set.rowsIn(sections, column, isShared, (section, rows) -> Objects.requireNonNull(takers.get(section))
                .accept(rows));
        files = narrowed.stream().filter(run -> run.liveRows() > 0).toList();
        String judgedOn =
                column.isKeyColumn() ? "keys" : column.facet().aspect().name().toLowerCase(Locale.ROOT);
        terms.add(new Explanation.Term(column.name(), judgedOn, set.size(), 0, 0, 0, 0, 0, 0));
    }

    private void keep(Section section, RoaringBitmap rows, RowMask dead, SectionedRows mask) {
        if (!rows.isEmpty()) {
            dead.removeFrom(rows);
            mask.keep(section, rows.getCardinality(), hold(rows));
        }
    }

    private Supplier<RoaringBitmap> hold(RoaringBitmap rows) {
        long bytes = OpenKeySet.heapBytes(rows);
        if (bytes <= freeBytes) {
            freeBytes -= bytes;
            return () -> rows;
        }
        Allowance.Share share = planner.keySetMemory().results().tryTake(bytes);
        if (share != null) {
            memory.add(share);
            return () -> rows;
        }
        Spill target = spill == null ? resources.disk().newSortSpill() : spill;
        spill = target;
        String name = "rows-" + spilledSections++;
        Envelope.KEY_ROWS.create(target, name, rows);
        return () -> read(target, name);
    }

    private static RoaringBitmap read(Spill spill, String name) {
        try {
            return Objects.requireNonNull(Envelope.KEY_ROWS.read(spill, name, RoaringBitmap.class));
        } catch (CorruptException damage) {
            throw Spill.unlessSpilled(spill, damage);
        }
    }

    @Override
    public void close() {
        memory.forEach(Allowance.Share::close);
        if (spill != null) {
            spill.close();
        }
    }
}
