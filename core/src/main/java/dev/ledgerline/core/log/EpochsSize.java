package dev.ledgerline.core.log;

import java.util.Map;

/** About how much heap the epochs of streaming writers take, which is about ten times their stored size. */
public final class EpochsSize {
    /** An entry of a map, its key's string and its number. */
    private static final int NODE_BYTES = 112;

    private EpochsSize() {}

    /** Of those that the restores in a slot bring. */
    static long in(Slot slot) {
        long bytes = 0;
        for (Entry entry : slot.entries()) {
            if (entry instanceof Entry.Commit commit && commit.restoredEpochs() != null) {
                bytes += of(commit.restoredEpochs());
            }
        }
        return bytes;
    }

    public static long of(Map<String, Long> epochs) {
        long bytes = 0;
        for (String app : epochs.keySet()) {
            bytes += NODE_BYTES + 2L * app.length();
        }
        return bytes;
    }
}
