package dev.ledgerline.core.run;

import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.store.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Gathers what is about to be read from many parts, and has a remote store fetch it in three rounds: footers, then the
 * indexes that they name, then pages and blocks. Reading alone would wait for those three in each part in turn. Runs in
 * other stores are ignored. For one thread, and one use.
 */
public final class Prefetch {
    /** What is wanted of a part, as functions that visit ranges once the footer, and then the indexes, are at hand. */
    private static final class Need {
        final Run run;
        final int number;
        final BiConsumer<Part, Extents.Stretches> indexes;
        final BiConsumer<Part, Extents.Stretches> contents;
        private @Nullable Part part;

        Need(
                Run run,
                int number,
                BiConsumer<Part, Extents.Stretches> indexes,
                BiConsumer<Part, Extents.Stretches> contents) {
            this.run = run;
            this.number = number;
            this.indexes = indexes;
            this.contents = contents;
        }

        Part part() {
            part = part == null ? run.part(number) : part;
            return part;
        }
    }

    private final List<Need> needs = new ArrayList<>();

    /** The run if it is small and new to this process, as a busy table's are several times a second. */
    public void addIfSmall(Run run) {
        if (run.isRemote() && Runs.isSmall(run.ref()) && !run.object(0).isKept()) {
            addPart(run, 0);
        }
    }

    /** The entries of these rows. */
    public void addRows(Run run, RoaringBitmap rows) {
        addEntries(run, rows, (part, out) -> visitPages(part, rows, out));
    }

    /** The pages that begin at these rows, and nothing between them. */
    void addPages(Run run, RoaringBitmap firstRows) {
        addEntries(run, firstRows, (part, out) -> visitEachPage(part, firstRows, out));
    }

    private void addEntries(Run run, RoaringBitmap rows, BiConsumer<Part, Extents.Stretches> pages) {
        if (!run.isRemote()) {
            return;
        }
        for (long row = rows.nextValue(0); row >= 0; ) {
            int number = run.partOf((int) row);
            if (!run.object(number).isKept()) {
                needs.add(new Need(run, number, Prefetch::visitEntryIndexes, pages));
            }
            row = rows.nextValue(run.partFirstRow(number) + run.partRows(number));
        }
    }

    /** What it takes to find the pages of the ascending {@code keys[from, to)} in a part. */
    void addFilters(Run run, int number, BytesVector keys, int from, int to) {
        needs.add(new Need(
                run,
                number,
                (part, out) -> part.segments().divide(keys, from, to, (segment, first, end) -> {
                    part.footer.sections().visit(PartSections.filter(segment), out);
                    visitIndex(
                            part, PartSections.pageKeys(segment, part.segments().zones()), out);
                }),
                (part, out) -> {}));
    }

    /** The footer of a part. */
    void addPart(Run run, int number) {
        needs.add(new Need(run, number, (part, out) -> {}, (part, out) -> {}));
    }

    /** {@code chooser} says which blocks of the part are wanted, and may look at those streams' bounds to decide. */
    public void addBlocks(Run run, int number, List<StreamId> streams, Function<Part, IntPredicate> chooser) {
        if (run.isRemote()) {
            needs.add(new Need(
                    run,
                    number,
                    (part, out) -> streams.forEach(stream -> visitIndex(part, part.footer.sectionOf(stream), out)),
                    (part, out) -> visitBlocks(part, streams, chooser.apply(part), out)));
        }
    }

    /** Returns when the store has it all at hand. */
    public void await() {
        if (needs.isEmpty()) {
            return;
        }
        round((need, out) -> {
            if (need.run.object(need.number).kept(RunObject.FOOTER, false) == null) {
                visitFirst(need.run, need.number, out);
            }
        });
        round((need, out) -> need.indexes.accept(need.part(), out));
        round((need, out) -> need.contents.accept(need.part(), out));
    }

    private static void visitFirst(Run run, int number, Extents.Stretches out) {
        if (Runs.isSmall(run.ref()) && !run.object(number).isKept()) {
            out.accept(0, run.ref().entryBytes());
        } else {
            run.visitFooter(number, out);
        }
    }

    private void round(BiConsumer<Need, Extents.Stretches> step) {
        List<CachedObject.Range> ranges = new ArrayList<>();
        for (Need need : needs) {
            CachedObject object =
                    Objects.requireNonNull(need.run.object(need.number).cached());
            step.accept(need, (offset, length) -> ranges.add(new CachedObject.Range(object, new Span(offset, length))));
        }
        CachedObject.fetchAll(ranges);
    }

    private static void visitEntryIndexes(Part part, Extents.Stretches out) {
        visitIndex(part, PartSections.PAGE_INDEX, out);
        visitIndex(part, PartSections.PARTITION_DICTIONARY, out);
    }

    private static void visitIndex(Part part, int section, Extents.Stretches out) {
        if (section >= 0 && part.object.kept(section, false) == null) {
            part.footer.sections().visit(section, out);
        }
    }

    /** The wanted pages, with the short gaps between them that a reader would read too. */
    private static void visitPages(Part part, RoaringBitmap rows, Extents.Stretches out) {
        List<Span> pages = new ArrayList<>();
        visitEachPage(part, rows, (offset, length) -> pages.add(new Span(offset, length)));
        Span.joined(pages, SectionReader.SHORT_STEP_BYTES * 5 / 4)
                .forEach(span -> out.accept(span.offset(), span.length()));
    }

    private static void visitEachPage(Part part, RoaringBitmap rows, Extents.Stretches out) {
        PageIndex pages = part.pageIndex();
        for (long row = rows.nextValue(part.firstRow()); row >= 0 && part.contains((int) row); ) {
            int page = ((int) row - part.firstRow()) / RunFormat.PAGE_ROWS;
            out.accept(pages.offset(page), pages.length(page));
            row = rows.nextValue(part.firstRow() + (page + 1) * RunFormat.PAGE_ROWS);
        }
    }

    private static void visitBlocks(Part part, List<StreamId> streams, IntPredicate wanted, Extents.Stretches out) {
        for (StreamId stream : streams) {
            for (int block = 0; block < part.blockCount(); block++) {
                if (wanted.test(block)) {
                    part.visitBlock(stream, block, out);
                }
            }
        }
    }

    /** Whether any of the rows lies in the block. */
    public static boolean holdsAny(Part part, int block, RoaringBitmap rows) {
        long first = part.blockFirstRow(block);
        return rows.intersects(first, first + part.blockRows(block));
    }
}
