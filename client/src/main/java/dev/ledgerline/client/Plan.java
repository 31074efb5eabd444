package dev.ledgerline.client;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.transport.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of a plan, read from the network as they are asked for. It can be iterated once, by one thread, and holds a
 * connection until it ends or is closed.
 *
 * <p>Iteration ends only after the coordinator's mark of the end, so a plan that ends is whole. If the connection breaks, the
 * same version is fetched again and the files already returned are skipped. Files come in any order, so this means
 * remembering their paths: a plain plan does so for its first {@value #RESUMABLE_FILES} files and fails with
 * {@code busy} if it breaks later, while a split or a merge task always resumes.
 */
public final class Plan implements Iterable<DataFile>, AutoCloseable {
    public static final int RESUMABLE_FILES = 100_000;

    /** In a row, with no new file between them. */
    private static final int MOST_BREAKS = 8;

    private final long version;
    private final LongFunction<PlanReply> reopen;
    private final int resumableFiles;
    private final List<String> returned = new ArrayList<>();
    private Set<String> toSkip = Set.of();
    private Response response;
    private @Nullable ActionReader lines;
    private @Nullable CompactPlanReader batches;
    private long files;
    private int breaks;
    private boolean ended;
    private boolean closed;

    Plan(PlanReply reply, LongFunction<PlanReply> reopen, boolean alwaysResumes) {
        this.version = reply.version();
        this.response = reply.response();
        this.reopen = reopen;
        this.resumableFiles = alwaysResumes ? Integer.MAX_VALUE : RESUMABLE_FILES;
    }

    static Plan ofPinned(Supplier<PlanReply> open) {
        return new Plan(open.get(), version -> open.get(), true);
    }

    public long version() {
        return version;
    }

    /** How many files have been returned so far. */
    public long files() {
        return files;
    }

    /** The next file, or null once the plan has ended. */
    public @Nullable DataFile next() {
        while (!ended) {
            if (closed) {
                throw new IllegalStateException("The plan was closed before its end.");
            }
            try {
                DataFile file = read();
                if (file != null && (toSkip.isEmpty() || !toSkip.contains(file.path()))) {
                    remember(file);
                    return file;
                }
            } catch (IOException e) {
                resume(e);
            } catch (RuntimeException e) {
                close();
                throw e;
            }
        }
        return null;
    }

    private @Nullable DataFile read() throws IOException {
        if (batches == null
                && lines == null
                && PlanFormat.COMPACT_ARROW.mediaType().equals(response.header("Content-Type"))) {
            batches = new CompactPlanReader(response.body());
        }
        DataFile file = batches == null ? readLine() : batches.next();
        if (file == null) {
            ended = true;
            close();
        }
        return file;
    }

    private @Nullable DataFile readLine() throws IOException {
        if (lines == null) {
            lines = new ActionReader(response.body());
        }
        if (lines.advance() != ActionReader.Kind.END) {
            lines.requireMore();
            return lines.added();
        }
        long stated = lines.object().path("files").asLong(-1);
        if (stated != files) {
            throw new LedgerlineException(
                    ErrorCode.INTERNAL,
                    "The plan ended after " + files + " files, but says that it has " + stated + ".");
        }
        lines.advance(); // Reaching the end of the body lets the connection be used again.
        return null;
    }

    private void remember(DataFile file) {
        breaks = 0;
        if (files++ < resumableFiles) {
            returned.add(file.path());
        }
    }

    private void resume(IOException cause) {
        close();
        if (files > resumableFiles || ++breaks > MOST_BREAKS) {
            requireNoDamage();
            throw new LedgerlineException(
                    ErrorCode.BUSY,
                    "The plan from " + response.url() + " was cut off after " + files + " files: " + cause.getMessage()
                            + ". Ask for it again, or in splits, which resume.",
                    cause);
        }
        response = reopen.apply(version).response();
        lines = null;
        batches = null;
        toSkip = new HashSet<>(returned);
        closed = false;
    }

    /** An Arrow reply cannot say why it broke off. If that was lasting damage, its repeat is refused, and names the object. */
    private void requireNoDamage() {
        try {
            if (batches != null) {
                reopen.apply(version).response().close();
            }
        } catch (LedgerlineException refusal) {
            if (refusal.code() == ErrorCode.CORRUPT) {
                throw refusal;
            }
        }
    }

    /** Reads all the remaining files into memory. */
    public List<DataFile> toList() {
        List<DataFile> all = new ArrayList<>();
        forEach(all::add);
        return all;
    }

    @Override
    public Iterator<DataFile> iterator() {
        return new Iterator<>() {
            private @Nullable DataFile ahead;

            @Override
            public boolean hasNext() {
                if (ahead == null) {
                    ahead = Plan.this.next();
                }
                return ahead != null;
            }

            @Override
            public DataFile next() {
                DataFile file = ahead == null ? Plan.this.next() : ahead;
                if (file == null) {
                    throw new NoSuchElementException();
                }
                ahead = null;
                return file;
            }
        };
    }

    @Override
    public void close() {
        closed = true;
        response.close();
    }
}
