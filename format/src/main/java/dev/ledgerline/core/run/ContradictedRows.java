package dev.ledgerline.core.run;

import dev.ledgerline.core.run.Contradictions.Reach;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of a run in which a leaf's statistics are {@linkplain Contradictions contradicted}. */
public final class ContradictedRows {
    private ContradictedRows() {}

    /** False for nearly every run, which its footer shows. */
    public static boolean mayBeIn(Run run) {
        return (run.hasManifest() ? run.manifest() : run.part(0).footer).mayHaveSuspects();
    }

    /**
     * The candidates in which the leaf's null count is contradicted or, if asked, its bounds are.
     *
     * @param reach the same in every call for this leaf
     */
    public static RoaringBitmap among(RoaringBitmap candidates, Run run, int leaf, boolean withBounds, Reach reach) {
        RoaringBitmap rows = new RoaringBitmap();
        int[] parts = suspectParts(candidates, run, leaf);
        BlockReader reader = new BlockReader();
        if (run.isRemote()) {
            prefetch(run, parts, leaf, reader);
        }
        for (int number : parts) {
            SuspectBlocks.Found found = new SuspectBlocks(run.part(number), reader).leaf(leaf, reach);
            rows.or(withBounds ? found.countsOrBounds() : found.counts());
        }
        rows.and(candidates);
        return rows;
    }

    private static int[] suspectParts(RoaringBitmap candidates, Run run, int leaf) {
        IntStream.Builder parts = IntStream.builder();
        for (long row = candidates.nextValue(0); row >= 0; ) {
            int number = run.partOf((int) row);
            if (!run.hasManifest()
                    || !run.manifest().hasMarks()
                    || SuspectBlocks.mayConcern(run.bounds(StreamId.SUSPECTS), number, leaf)) {
                parts.add(number);
            }
            row = candidates.nextValue(run.partFirstRow(number) + run.partRows(number));
        }
        return parts.build().toArray();
    }

    private static void prefetch(Run run, int[] parts, int leaf, BlockReader reader) {
        Prefetch prefetch = new Prefetch();
        List<StreamId> streams = SuspectBlocks.streamsOf(run.streams(), leaf);
        for (int number : parts) {
            if (run.object(number).kept(RunObject.FOOTER, false) == null
                    || !new SuspectBlocks(run.part(number), reader).isKept(leaf)) {
                prefetch.addBlocks(
                        run, number, streams, part -> block -> new SuspectBlocks(part, reader).isSuspect(block, leaf));
            }
        }
        prefetch.await();
    }
}
