package dev.ledgerline.bench.load;

import dev.ledgerline.bench.history.LoadSettings;
import java.lang.ref.Reference;

/**
 * Grows the load's heap before anything is timed. Hundreds of merge workers that start at once would grow it otherwise, and
 * on a virtual machine that stops every thread for seconds, which would count as the coordinators' waits.
 */
public final class HeapRoom {
    private static final int BYTES_PER_MERGED_FILE = 2_000;

    /** These fill ZGC's medium pages. It splits those for small objects, but never joins small pages for a run's bytes. */
    private static final int PIECE_BYTES = 1 << 20;

    private HeapRoom() {}

    /** The launcher has the collector keep what it has once taken. */
    @SuppressWarnings("ReachabilityFenceUsage") // It only keeps the compiler from leaving the allocation out.
    public static void makeFor(Session session) {
        LoadSettings load = session.settings();
        long files = load.merges() * load.mergeFilesIn(session.model().spec());
        long bytes =
                Math.min(files * BYTES_PER_MERGED_FILE, Runtime.getRuntime().maxMemory() * 2 / 3);
        Reference.reachabilityFence(new byte[Math.toIntExact(bytes / PIECE_BYTES)][PIECE_BYTES]);
    }
}
