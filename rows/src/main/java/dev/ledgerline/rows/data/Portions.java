package dev.ledgerline.rows.data;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.command.TemporaryFolders;
import dev.ledgerline.parquet.Excerpt;
import dev.ledgerline.parquet.RowGroups;
import dev.ledgerline.rows.duck.Jobs;
import dev.ledgerline.rows.duck.Scratch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Picks the row groups and columns that a query needs of a table's files, and makes them readable. Thread-safe. */
public final class Portions {
    /** A smaller file costs one request if it is read whole, and two if not. */
    private static final long WHOLE_BYTES = 1 << 20;

    private static final long SLICE_BYTES = 4 << 20;

    /** In a directory, DuckDB can read the needed columns where they lie. A copy must spare most of them. */
    private static final int LOCAL_COPY_SHARE = 4;

    private static final int FILES_AT_ONCE = 64;
    private static final int REQUESTS_OF_A_FILE = 16;

    private final TableFolder folder;
    private final Needs needs;
    private final Scratch scratch;
    private final AtomicLong files = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();

    public Portions(TableFolder folder, Needs needs, Scratch scratch) {
        this.folder = folder;
        this.needs = needs;
        this.scratch = scratch;
    }

    /** Those of which rows were handed out. */
    public long filesRead() {
        return files.get();
    }

    /** From the store, footers included. */
    public long bytesRead() {
        return bytes.get();
    }

    Scratch scratch() {
        return scratch;
    }

    private Portion whole(DataFile file) {
        return new Portion(file, null, folder.isRemote(file));
    }

    /**
     * Reads the footers of large files, many at a time.
     *
     * @param mayStopEarly whether to begin with one footer, and to cut files into slices of a few row groups
     */
    public Iterator<Portion> of(Iterator<DataFile> entries, boolean mayStopEarly) {
        return new Iterator<>() {
            private final Deque<Portion> ready = new ArrayDeque<>();
            private int atOnce = mayStopEarly ? 1 : FILES_AT_ONCE;

            @Override
            public boolean hasNext() {
                while (ready.isEmpty() && entries.hasNext()) {
                    List<DataFile> some = new ArrayList<>();
                    while (some.size() < atOnce && entries.hasNext()) {
                        some.add(entries.next());
                    }
                    atOnce = Math.min(FILES_AT_ONCE, 2 * atOnce);
                    Function<DataFile, List<Portion>> cut = file -> of(file, mayStopEarly);
                    (some.stream().anyMatch(Portions::mayBeCut)
                                    ? sideBySide(some, FILES_AT_ONCE, cut)
                                    : some.stream().map(cut).toList())
                            .forEach(ready::addAll);
                }
                return !ready.isEmpty();
            }

            @Override
            public Portion next() {
                var unused = hasNext();
                return ready.remove();
            }
        };
    }

    /** Makes them readable, in the same order, and refuses a damaged one. {@link #release} frees the space. */
    public List<LocalFile> fetch(List<Portion> portions) {
        List<LocalFile> fetched = portions.stream().anyMatch(Portion::isCopied)
                ? sideBySide(portions, FILES_AT_ONCE, this::fetchUnchecked)
                : portions.stream().map(this::fetchUnchecked).toList();
        handOut(portions, fetched);
        return fetched;
    }

    /** {@link #handOut} must follow. */
    LocalFile fetchUnchecked(Portion portion) {
        DataFile entry = portion.entry();
        Excerpt excerpt = portion.excerpt();
        if (excerpt != null && portion.isCopied()) {
            LocalFile copy = new LocalFile(entry, scratch.newPath(), folder.locationOf(entry), excerpt.rows());
            return folder.reading(entry, bytes, file -> {
                excerpt.write(file, copy.path(), Portions::runAll);
                return copy;
            });
        }
        LocalFile local = folder.placeOf(entry, scratch);
        if (portion.isCopied()) {
            folder.copy(local);
        }
        return local;
    }

    /** Tests what is not tested yet, on all cores. */
    void handOut(List<Portion> portions, List<LocalFile> fetched) {
        IntStream.range(0, portions.size()).parallel().forEach(i -> {
            Portion portion = portions.get(i);
            Excerpt excerpt = portion.excerpt();
            if (excerpt == null) {
                TableFolder.requireWhole(fetched.get(i));
                bytes.addAndGet(portion.bytes());
            } else if (!portion.isCopied()) {
                var unused = folder.reading(portion.entry(), bytes, file -> {
                    excerpt.requireSoundIn(file);
                    return true;
                });
            }
        });
        files.addAndGet(portions.stream()
                .filter(portion -> !portion.isFileCounted().getAndSet(true))
                .count());
    }

    void release(Portion portion, LocalFile fetched) {
        if (portion.isCopied()) {
            TemporaryFolders.delete(fetched.path());
        }
    }

    /** An entry's own checksum can be tested only on the whole file. */
    private static boolean mayBeCut(DataFile file) {
        return file.size() > WHOLE_BYTES && file.crc32c() == null;
    }

    private List<Portion> of(DataFile entry, boolean inSlices) {
        RowGroups file = mayBeCut(entry) ? footerOf(entry).orElse(null) : null;
        if (file == null) {
            return List.of(whole(entry));
        }
        List<Integer> groups = needs.groupsOf(file);
        if (groups.isEmpty() || inSlices) {
            return slices(entry, file, groups);
        }
        Excerpt needed = file.excerpt(groups, needs::hasStored);
        if (folder.isRemote(entry)) {
            return List.of(new Portion(entry, needed, true));
        }
        Excerpt inPlace = groups.size() == file.count()
                ? needed
                : file.excerpt(IntStream.range(0, file.count()).boxed().toList(), needs::hasStored);
        if (needed.bytes() * LOCAL_COPY_SHARE <= inPlace.bytes()) {
            return List.of(new Portion(entry, needed, true));
        }
        return List.of(inPlace.hasChecksums() ? new Portion(entry, inPlace, false) : whole(entry));
    }

    private List<Portion> slices(DataFile entry, RowGroups file, List<Integer> groups) {
        List<Portion> slices = new ArrayList<>();
        AtomicBoolean isCounted = new AtomicBoolean();
        for (int from = 0, to = 0; from < groups.size(); from = to) {
            for (long taken = 0; to < groups.size() && taken < SLICE_BYTES; to++) {
                taken += file.bytesOf(groups.get(to), needs::hasStored);
            }
            slices.add(new Portion(entry, file.excerpt(groups.subList(from, to), needs::hasStored), true, isCounted));
        }
        return slices;
    }

    private Optional<RowGroups> footerOf(DataFile entry) {
        try {
            return folder.reading(
                    entry,
                    bytes,
                    file -> file.size() == entry.size()
                            ? RowGroups.of(file, entry.modificationTime())
                            : Optional.empty());
        } catch (LedgerlineException unsound) {
            // A reading of the whole file tells best what is wrong with it.
            return Optional.empty();
        }
    }

    private static void runAll(List<Runnable> jobs) {
        var unused = sideBySide(jobs, REQUESTS_OF_A_FILE, job -> {
            job.run();
            return true;
        });
    }

    private static <T, R> List<R> sideBySide(List<T> items, int threads, Function<T, R> job) {
        if (items.size() < 2) {
            return items.stream().map(job).toList();
        }
        List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
        try (Jobs jobs = new Jobs(threads, TableFolder.QUEUED_TRANSFERS)) {
            IntStream.range(0, items.size()).forEach(i -> jobs.submit(() -> results.set(i, job.apply(items.get(i)))));
        }
        return results;
    }
}
