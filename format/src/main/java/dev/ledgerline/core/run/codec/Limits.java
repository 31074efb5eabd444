package dev.ledgerline.core.run.codec;

import dev.ledgerline.api.LedgerlineException;

/** Refuses to write what could not be read back. Callers have tighter limits, with messages that name the line. */
public final class Limits {
    private Limits() {}

    public static void checkEntry(int pathBytes, int partitionTextBytes) {
        check("A path", pathBytes, RunFormat.MAX_PATH_BYTES);
        check("A file's partition values", partitionTextBytes, RunFormat.MAX_PARTITION_TEXT_BYTES);
    }

    public static void checkValues(BytesVector values, int[] rows, int count) {
        for (int i = 0; i < count; i++) {
            check("A bound or partition value", values.lengths[rows[i]], RunFormat.MAX_VALUE_BYTES);
        }
    }

    public static void checkSection(long bytes) {
        check("A section of a run", bytes, RunFormat.MAX_SECTION_BYTES);
    }

    public static void checkRun(long rows, int parts) {
        if (rows >= Integer.MAX_VALUE || parts > RunFormat.MAX_PARTS) {
            throw LedgerlineException.tooLarge("One run cannot hold " + rows + " files. Split the work.");
        }
    }

    private static void check(String what, long bytes, int limit) {
        if (bytes > limit) {
            throw LedgerlineException.tooLarge(
                    what + " of " + bytes + " bytes cannot be stored: the limit is " + limit + " bytes.");
        }
    }
}
