package dev.ledgerline.core.keyset;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.condition.SetColumn;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.keys.KeyIndex;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.plan.KeySetMemory;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins one set with runs. Neither ever changes, so a section of a run is joined once for all the tasks, splits and checks that use
 * the set: its rows are kept in the cache, and those of a long join in the store too, for other coordinators.
 * Thread-safe.
 */
final class OpenKeySet {
    private static final Logger LOG = LoggerFactory.getLogger(OpenKeySet.class);

    /** With fewer keys or files, joining again takes no longer than asking the store. */
    private static final int FEWEST_KEYS_TO_SAVE = 1 << 10;

    private static final int FEWEST_FILES_TO_SAVE = 1 << 16;

    /** The objects around each 65,536 rows of a bitmap. */
    private static final long CONTAINER_BYTES = 64;

    private record RowsKey(Store store, RunId set, RunId run, int firstRow, String judgedBy) {}

    private final Storage storage;
    private final Planner planner;
    private final RunId id;
    private final KeySet set;
    private final Lock joining;

    OpenKeySet(Storage storage, Planner planner, RunId id, KeySet set) {
        this.storage = storage;
        this.planner = planner;
        this.id = id;
        this.set = set;
        this.joining = storage.platform().newLock();
    }

    int column() {
        return set.column();
    }

    boolean hasValuesIn(String objectName) {
        RunRef values = set.values();
        return values != null && values.id().equals(RunId.ofObject(objectName));
    }

    int size() {
        return set.size();
    }

    /** Before format 4, a set did not say whether it had read its values as floats or as doubles. */
    boolean isAmbiguousFor(SetColumn column) {
        return column.isFloating() && set.values() != null && set.doubles() == null;
    }

    static long heapBytes(RoaringBitmap rows) {
        return rows.getLongSizeInBytes() + CONTAINER_BYTES * rows.getContainerCount();
    }

    long retainedBytes() {
        RunRef values = set.values();
        return values != null && values.isInline() ? 2 * values.bytes() : 0;
    }

    /**
     * Hands {@code taker}, on this thread, the rows of each section, dead or alive, that may hold one of the values.
     * Nobody may change them.
     *
     * @param isShared whether to wait for other joins and for memory, and to keep the result for others
     */
    void rowsIn(List<Section> sections, SetColumn column, boolean isShared, BiConsumer<Section, RoaringBitmap> taker) {
        if (set.size() == 0) {
            return;
        }
        KeySetMemory memory = planner.keySetMemory();
        if (!isShared) {
            for (List<Section> batch : batches(sections, memory.rowsPerJoin())) {
                try (Loan loan = cache().newLoan()) {
                    loan.resize(mostBytes(batch));
                    Map<Section, RoaringBitmap> rows = join(batch, column);
                    batch.forEach(section -> taker.accept(section, of(section, rows)));
                }
            }
            return;
        }
        for (List<Section> batch : batches(takeCached(sections, column, taker), memory.rowsPerJoin())) {
            StoreWaits.announce();
            joining.lock();
            try {
                List<Section> lacking = takeCached(batch, column, taker);
                if (!lacking.isEmpty()) {
                    try (Allowance.Share unused = memory.joins().take(mostBytes(lacking))) {
                        find(lacking, column, taker);
                    }
                }
            } finally {
                joining.unlock();
            }
        }
    }

    private long mostBytes(List<Section> batch) {
        long files = batch.stream().mapToLong(Section::rows).sum();
        // A join by hashes holds a run's rows beside those of its sections.
        return 2 * files / Byte.SIZE + BoundsJoin.mostBytes(set.size(), Math.min(files, Section.MOST_ROWS));
    }

    /** Each has one section at least. */
    private static List<List<Section>> batches(List<Section> sections, long mostRows) {
        List<List<Section>> batches = new ArrayList<>();
        long rows = 0;
        for (Section section : sections) {
            if (batches.isEmpty() || rows + section.rows() > mostRows) {
                batches.add(new ArrayList<>());
                rows = 0;
            }
            batches.get(batches.size() - 1).add(section);
            rows += section.rows();
        }
        return batches;
    }

    /** Returns the sections that are still lacking. */
    private List<Section> takeCached(
            List<Section> sections, SetColumn column, BiConsumer<Section, RoaringBitmap> taker) {
        List<Section> lacking = new ArrayList<>();
        for (Section section : sections) {
            RoaringBitmap cached = cache().peek(keyOf(section, column));
            if (cached == null) {
                lacking.add(section);
            } else {
                taker.accept(section, cached);
            }
        }
        return lacking;
    }

    private void find(List<Section> sections, SetColumn column, BiConsumer<Section, RoaringBitmap> taker) {
        Map<Section, RoaringBitmap> rows = new ConcurrentHashMap<>();
        forEachWorthSaving(sections, section -> {
            RoaringBitmap saved = Envelope.KEY_ROWS.read(storage.store(), nameOf(section, column), RoaringBitmap.class);
            if (saved != null) {
                rows.put(section, saved);
            }
        });
        List<Section> unsaved =
                sections.stream().filter(section -> !rows.containsKey(section)).toList();
        rows.putAll(join(unsaved, column));
        for (Section section : sections) {
            cache().put(keyOf(section, column), of(section, rows), heapBytes(of(section, rows)));
        }
        forEachWorthSaving(
                unsaved,
                section -> Envelope.KEY_ROWS.create(storage.store(), nameOf(section, column), of(section, rows)));
        sections.forEach(section -> taker.accept(section, of(section, rows)));
    }

    private Map<Section, RoaringBitmap> join(List<Section> sections, SetColumn column) {
        Map<Section, RoaringBitmap> rows = new LinkedHashMap<>();
        sections.forEach(section -> rows.put(section, new RoaringBitmap()));
        Run values = storage.runs().open(Objects.requireNonNull(set.values()));
        if (column.isKeyColumn()) {
            joinHashes(values.keys(KeySet.HASH_COLUMN), column, rows);
        }
        Section reading =
                isFloat(column) ? new Section(values, set.size(), values.rows()) : new Section(values, 0, set.size());
        for (List<Section> batch : batches(sections, Section.MOST_ROWS)) {
            List<BoundsJoin.Candidates> files = batch.stream()
                    .map(section -> new BoundsJoin.Candidates(section, withoutKeys(section, column), of(section, rows)))
                    .toList();
            BoundsJoin.run(planner, column, reading, files);
        }
        return rows;
    }

    private void joinHashes(KeyIndex hashes, SetColumn column, Map<Section, RoaringBitmap> rows) {
        Cores cores = storage.resources().cores();
        Consumer<List<Section>> join = ofRun -> {
            RoaringBitmap wanted = new RoaringBitmap();
            ofRun.forEach(section -> wanted.or(allOf(section)));
            RoaringBitmap found = HashJoin.rows(hashes, ofRun.get(0).run(), wanted, column.ordinal(), cores);
            ofRun.forEach(section -> of(section, rows).or(RoaringBitmap.and(found, allOf(section))));
        };
        Collection<List<Section>> byRun = rows.keySet().stream()
                .collect(Collectors.groupingBy(Section::run, LinkedHashMap::new, Collectors.toList()))
                .values();
        List<List<Section>> remote =
                byRun.stream().filter(ofRun -> ofRun.get(0).run().isRemote()).toList();
        cores.forEachBlocking(remote.size(), i -> join.accept(remote.get(i)));
        byRun.stream().filter(ofRun -> !ofRun.get(0).run().isRemote()).forEach(join);
    }

    private static RoaringBitmap withoutKeys(Section section, SetColumn column) {
        return column.isKeyColumn()
                ? RoaringBitmap.and(
                        allOf(section), section.run().keys(column.ordinal()).rowsWithoutKeys())
                : allOf(section);
    }

    private static RoaringBitmap allOf(Section section) {
        return RoaringBitmap.bitmapOfRange(section.firstRow(), section.endRow());
    }

    /** Saved rows are derived data: failing to read or write them only costs time. */
    private void forEachWorthSaving(List<Section> sections, Consumer<Section> call) {
        List<Section> large = sections.stream()
                .filter(section ->
                        set.size() >= FEWEST_KEYS_TO_SAVE && section.run().rows() >= FEWEST_FILES_TO_SAVE)
                .toList();
        storage.resources().cores().forEachBlocking(large.size(), i -> {
            try {
                call.accept(large.get(i));
            } catch (LedgerlineException e) {
                LOG.debug("Doing without the saved rows of key set {}: {}", id, e.detail());
            }
        });
    }

    private static RoaringBitmap of(Section section, Map<Section, RoaringBitmap> rows) {
        return Objects.requireNonNull(rows.get(section));
    }

    private RowsKey keyOf(Section section, SetColumn column) {
        return new RowsKey(storage.store(), id, section.run().ref().id(), section.firstRow(), judgedBy(column));
    }

    /** Named after the set, so that cleanup takes both. */
    private String nameOf(Section section, SetColumn column) {
        return id.objectName(
                "by-" + judgedBy(column) + "-" + section.run().ref().id() + "-" + section.firstRow());
    }

    private static String judgedBy(SetColumn column) {
        if (column.isKeyColumn()) {
            return "keys";
        }
        return isFloat(column) ? "floats" : "bounds";
    }

    private static boolean isFloat(SetColumn column) {
        return column.leaf().type() == Primitive.FLOAT;
    }

    private Cache cache() {
        return storage.resources().cache();
    }
}
