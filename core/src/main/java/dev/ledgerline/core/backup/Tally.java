package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.util.concurrent.atomic.AtomicLong;

/** Counts what becomes of one copy's data files. Thread-safe. */
final class Tally {
    private final boolean allowsMissing;
    private final String remedy;
    private final AtomicLong copiedFiles = new AtomicLong();
    private final AtomicLong copiedBytes = new AtomicLong();
    private final AtomicLong unsoundFiles = new AtomicLong();
    private final AtomicLong leftOutFiles = new AtomicLong();

    /** @param remedy what to do about an unsound file, as sentences */
    Tally(boolean allowsMissing, String remedy) {
        this.allowsMissing = allowsMissing;
        this.remedy = remedy;
    }

    void copied(long bytes) {
        copiedFiles.incrementAndGet();
        copiedBytes.addAndGet(bytes);
    }

    /** Throws, unless files may be missing. */
    void unsound(StoredFile.Unsound problem) {
        if (!allowsMissing) {
            throw new LedgerlineException(ErrorCode.CORRUPT, problem.detail() + " " + remedy, problem);
        }
        unsoundFiles.incrementAndGet();
    }

    void leftOut(long files) {
        leftOutFiles.addAndGet(files);
    }

    /** For another pass over the same files. */
    void forgetUnsound() {
        unsoundFiles.set(0);
    }

    CopyReport reportOn(TableImage image) {
        return new CopyReport(
                image.version(),
                image.files().liveFiles(),
                copiedFiles.get(),
                copiedBytes.get(),
                unsoundFiles.get() + leftOutFiles.get());
    }
}
