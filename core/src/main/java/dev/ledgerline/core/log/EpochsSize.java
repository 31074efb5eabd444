package dev.ledgerline.core.log;

import java.util.Map;

/** About how much heap the epochs of streaming writers take, which is about ten times their stored size. */
public final class EpochsSize {
    /** An entry of a map, the epoch, and the strings of its key and its app. */
    private static final int NODE_BYTES = 160;

    private static final int FINGERPRINT_BYTES = 112;
    private static final int WRITER_BYTES = 112;
    private static final int MARK_BYTES = 512;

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

    public static long of(Map<String, Entry.Epoch> epochs) {
        long bytes = 0;
        for (Entry.Epoch epoch : epochs.values()) {
            bytes += NODE_BYTES + 4L * epoch.app().length() + (epoch.fingerprint() == null ? 0 : FINGERPRINT_BYTES);
            bytes += epoch.writer() == null ? 0 : WRITER_BYTES;
            bytes += epoch.mark() == null ? 0 : MARK_BYTES + epoch.mark().length();
        }
        return bytes;
    }
}
