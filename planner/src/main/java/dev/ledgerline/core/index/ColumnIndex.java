package dev.ledgerline.core.index;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Filter;
import dev.ledgerline.core.interval.Sieve;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** An open index of one run and column. Search it with an {@link IndexReader}. Thread-safe; there is nothing to close. */
public final class ColumnIndex {
    /** The most entries that a leaf holds. */
    public static final int LEAF_ROWS = LeafReader.MOST_ENTRIES;

    final IndexHead head;
    private final RunId run;
    private final FacetStreams column;
    private final Store store;
    private volatile boolean damaged;

    ColumnIndex(RunRef run, FacetStreams column, Store store, byte[] head) {
        this.head = IndexHead.read(head, run, column, store);
        this.run = run.id();
        this.column = column;
        this.store = store;
    }

    /** The names of the index's other objects start with this and a dash. */
    public static String headName(RunId run, FacetStreams column) {
        return prefixOf(run) + column;
    }

    /** How the names of all objects of a run's indexes start. */
    public static String prefixOf(RunId run) {
        return run.objectName("index-");
    }

    /**
     * Reads the head, with one request. Null if there is none.
     *
     * @throws CorruptException if it is damaged, or another index's
     */
    public static @Nullable ColumnIndex open(RunRef run, FacetStreams column, Store store) {
        byte[] head = store.read(headName(run.id(), column));
        return head == null ? null : new ColumnIndex(run, column, store, head);
    }

    public FacetStreams column() {
        return column;
    }

    /** False if a file that the index leaves out may pass. */
    public boolean canAnswer(Sieve sieve) {
        return head.omitted.size() == 0 || head.omitted.select(sieve, new int[1]) == 0;
    }

    /** Whether the term is on a partition column whose values the leaves hold. */
    public boolean holdsValuesFor(Filter term) {
        return partitionColumnOf(term) >= 0;
    }

    /** Null unless it is such a term. */
    public @Nullable PartitionTest testFor(Filter term) {
        int i = partitionColumnOf(term);
        return i < 0 ? null : new PartitionTest(i, head.partitions.get(i).idsThatPass(term));
    }

    private int partitionColumnOf(Filter term) {
        for (int i = 0; i < head.partitions.size(); i++) {
            if (head.partitions.get(i).canJudge(term)) {
                return i;
            }
        }
        return -1;
    }

    /** The most leaves that lie under one of the pages that the root lists. */
    public int leavesPerRootEntry() {
        return head.hasBranches ? TreeWriter.MOST_LEAVES_OF_BRANCH : 1;
    }

    /** Adds the places of those pages that may cost a request, for {@link CachedObject#fetchAll}. */
    public void locate(WantedPages pages, List<CachedObject.Range> ranges) {
        for (int i = 0; i < pages.count(); i++) {
            head.pieces.locate(pages.addresses[i], ranges);
        }
    }

    /** Whether a search has found a piece missing or damaged. It then did without the index. */
    public boolean isDamaged() {
        return damaged;
    }

    void noteDamage(CorruptException damage) {
        if (!damaged) {
            damaged = true;
            // A full disk evicts local indexes all the time.
            LoggerFactory.getLogger(ColumnIndex.class)
                    .atLevel(store instanceof LocalIndexStore ? Level.DEBUG : Level.WARN)
                    .log("Plans do without the index {}, which is missing or damaged", damage.objectName());
        }
    }

    /** Whether no search costs a request. */
    public boolean isLocal() {
        return head.pieces.areLocal();
    }

    /** Whether no search costs a request to the store. */
    public boolean isNear() {
        return head.pieces.areNear();
    }

    /** Copies this member's share of the pieces from a remote store to the local disk. Returns false if it lacks the room. */
    boolean keepLocally(CachedObject.Share share) {
        long[] branches = new long[head.hasBranches ? head.rootHulls.size() : 0];
        head.rootAddresses.unpack(0, branches.length, branches);
        return head.pieces.keepLocally(share, branches);
    }

    /** Reads every page from the store, and throws {@link CorruptException} unless it is as it was written. */
    public void verify() {
        head.pieces.names().forEach(store instanceof BlockCache blocks ? blocks::forgetBlocks : store::distrust);
        new IndexReader(true, null).forEachLeaf(this, sound -> {});
    }

    /** The head comes first. */
    public List<String> objectNames() {
        return Stream.concat(Stream.of(headName(run, column)), head.pieces.names().stream())
                .toList();
    }

    /** Deletes the head first, so that no head names a missing piece. */
    public void delete() {
        store.delete(List.of(headName(run, column)));
        store.delete(head.pieces.names());
    }

    public long storedBytes() {
        return head.storedBytes + head.pieces.storedBytes();
    }

    public long retainedBytes() {
        return 512 + head.retainedBytes();
    }
}
