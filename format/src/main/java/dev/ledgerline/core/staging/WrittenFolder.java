package dev.ledgerline.core.staging;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a write from being committed, or confirmed, without its files. A backup that is put back by hand takes them
 * away, and may leave the log as it was, so no coordinator can tell. Thread-safe.
 *
 * <p>Such a restore removes all that was stored within some span of time. So a large write looks at a sample of its files
 * and of its notes, which sort by time, and at every file only if a note is gone.
 */
public final class WrittenFolder {
    private static final Logger LOG = LoggerFactory.getLogger(WrittenFolder.class);
    private static final int SAMPLE = 64;
    private static final int BATCH = 1024;
    private static final WaitingThreads THREADS = new WaitingThreads(Platform.system(), 32);

    /**
     * A writer's new files.
     *
     * @param files hands over their paths
     * @param notes the names of the {@link WriteNotes} that list them
     */
    public record Paths(Consumer<Consumer<String>> files, List<String> notes) {
        public void forEach(Consumer<String> action) {
            files.accept(action);
        }
    }

    private final Store folder;

    public WrittenFolder(Store folder) {
        this.folder = folder;
    }

    /**
     * What guards one commit.
     *
     * @param seesAll whether every file was found, and is looked for again before each later attempt
     */
    public record Guard(boolean seesAll, Runnable beforeAttempt) {}

    /** For a commit that is about to be sent. A small write takes its first look now, and any failure is left to its attempts. */
    public Guard guard(Paths written) {
        long files = countOf(written);
        boolean seesAll;
        try {
            seesAll = files <= SAMPLE && firstAbsent(written.files(), files, false) == null;
        } catch (LedgerlineException e) {
            LOG.debug("Leaving the look to the attempt: {}", e.detail());
            seesAll = false;
        }
        AtomicBoolean hasJustLooked = new AtomicBoolean(seesAll);
        return new Guard(seesAll, () -> {
            if (!hasJustLooked.getAndSet(false)) {
                requireHolds(written);
            }
        });
    }

    /** For each attempt to commit. A writer that may not read the folder goes unchecked. */
    public void requireHolds(Paths written) {
        String remedy = "This attempt to commit was not sent.";
        try {
            require(written, ErrorCode.CONFLICT, remedy);
        } catch (StoreException e) {
            if (!e.isDenied()) {
                throw new LedgerlineException(
                        e.code(), "The files of this write could not be looked for. " + e.detail() + " " + remedy, e);
            }
        }
    }

    /** For a commit that has been confirmed. A failed look does not have it run again. */
    public void requireStillHolds(Paths written) {
        try {
            require(
                    written,
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The commit has reached the log. Run ledgerline verify --data. If files are missing, restore the"
                            + " version before the commit and write the rows again.");
        } catch (StoreException e) {
            LOG.warn("The files of a commit to {} could not be looked for: {}", folder.location(), e.detail());
        }
    }

    private void require(Paths written, ErrorCode code, String remedy) {
        List<String> notes = written.notes().stream().sorted().toList();
        long files = countOf(written);
        boolean isSampled = files > SAMPLE && firstAbsent(notes::forEach, notes.size(), true) == null;
        String absent = firstAbsent(written.files(), files, isSampled);
        if (absent != null) {
            throw new LedgerlineException(
                    code,
                    "The folder %s lacks the file %s of this write. The folder was replaced, or vacuum took the file. %s"
                            .formatted(folder.location(), absent, remedy));
        }
    }

    private static long countOf(Paths written) {
        AtomicLong files = new AtomicLong();
        written.forEach(path -> files.incrementAndGet());
        return files.get();
    }

    /** A sample has the first name, the last, and others at even steps. */
    private @Nullable String firstAbsent(Consumer<Consumer<String>> names, long count, boolean isSampled) {
        long step = isSampled ? Math.max(1, count / SAMPLE) : 1;
        AtomicReference<@Nullable String> absent = new AtomicReference<>();
        AtomicLong seen = new AtomicLong();
        List<String> batch = new ArrayList<>();
        names.accept(name -> {
            long index = seen.getAndIncrement();
            if (absent.get() == null && (index % step == 0 || index == count - 1)) {
                batch.add(name);
            }
            if (batch.size() == BATCH || index == count - 1) {
                THREADS.forEach(batch.size(), i -> {
                    if (folder.size(batch.get(i)) < 0) {
                        absent.compareAndSet(null, batch.get(i));
                    }
                });
                batch.clear();
            }
        });
        return absent.get();
    }
}
