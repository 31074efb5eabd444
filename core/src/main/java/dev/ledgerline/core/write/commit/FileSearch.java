package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds an entry whose file a folder lacks. A few paths are asked for in one round trip. Many are taken in the order of
 * their names, across all runs, so that one page of a listing settles hundreds. Thread-safe.
 */
final class FileSearch {
    private static final Logger LOG = LoggerFactory.getLogger(FileSearch.class);

    /** Up to here, each path gets a request and a thread of its own. */
    static final int FEW_PATHS = 32;

    /** Up to here, a few rounds of requests cost less than listings of a folder that may be huge. */
    private static final int UNLISTED_PATHS = 256;

    /** One listing answers sooner than the slowest of this many requests. */
    private static final int WORTH_A_LISTING = 4;

    private static final int SHORT_PAGE = 200;
    private static final long QUICK_LISTING_NANOS = 150_000_000;

    /** After a short listing that did not help, this many searches do without. */
    private static final int UNLISTED_SEARCHES = 200;

    private static final int PATHS_PER_GROUP = 2000;
    private static final int GROUPS_AT_ONCE = 16;
    private static final int MOST_BYTES_PER_ROUND = 4 << 20;
    private static final int OVERHEAD_BYTES_PER_PATH = 64;

    private final Storage storage;
    private final Store folder;
    private final AtomicLong unlistedSearches = new AtomicLong();

    FileSearch(Storage storage, Store folder) {
        this.storage = storage;
        this.folder = folder;
    }

    /** The path of an entry without a file, or null if each has one. Those under an imported root are passed over. */
    @Nullable
    String anyAbsent(List<MaskedRun> runs) {
        return anyAbsent(runs, size -> true);
    }

    /** The same among the entries that state one of {@code sizes}. */
    @Nullable
    String anyAbsent(List<MaskedRun> runs, LongPredicate sizes) {
        long rows = runs.stream().mapToLong(MaskedRun::liveRows).sum();
        if (rows <= UNLISTED_PATHS) {
            return askForEach(notInShortListing(nextPaths(new KeyMerge(runs, 0), sizes, Long.MAX_VALUE)));
        }
        MemoryBudget memory = storage.resources().memory();
        long readAheadBytes = PathSet.readAheadBytes(storage, runs.size());
        long roundBytes = Math.min(
                Math.min(MOST_BYTES_PER_ROUND, memory.shareBytes(MemoryBudget.Use.COMMIT) / 8),
                rows * 4 * OVERHEAD_BYTES_PER_PATH);
        // The pages that are listed for a round take about as much as its paths.
        try (Reservation unused =
                memory.reserve(MemoryBudget.Use.COMMIT, "looking for files", readAheadBytes + 2 * roundBytes)) {
            KeyMerge entries = new KeyMerge(runs, readAheadBytes);
            List<String> round;
            String absent;
            do {
                round = nextPaths(entries, sizes, roundBytes);
                absent = listForAll(round);
            } while (absent == null && !round.isEmpty());
            return absent;
        }
    }

    private static List<String> nextPaths(KeyMerge entries, LongPredicate sizes, long mostBytes) {
        List<String> paths = new ArrayList<>();
        for (long bytes = 0; bytes < mostBytes && entries.advance(); ) {
            EntryCursor entry = entries.cursor();
            String path = entry.path();
            if ((entry.flags() & RowBatch.EXTERNAL) == 0 && Names.isValid(path) && sizes.test(entry.size())) {
                paths.add(path);
                bytes += entry.pathLength() + OVERHEAD_BYTES_PER_PATH;
            }
        }
        return paths;
    }

    /** A writer's names are often neighbours, or their folder is small. */
    private List<String> notInShortListing(List<String> sorted) {
        if (!folder.isRemote()
                || sorted.size() < WORTH_A_LISTING
                || sorted.size() > FEW_PATHS
                || unlistedSearches.getAndDecrement() > 0) {
            return sorted;
        }
        String first = sorted.get(0);
        String beforeFirst = first.substring(0, first.offsetByCodePoints(first.length(), -1));
        String prefix = commonPrefix(beforeFirst, sorted.get(sorted.size() - 1));
        if (prefix.isEmpty()) {
            return sorted;
        }
        long startNanos = storage.platform().nanoTime();
        List<String> rest = new ArrayList<>(sorted);
        try {
            rest.removeAll(folder.list(prefix, prefix.equals(beforeFirst) ? "" : beforeFirst, SHORT_PAGE));
        } catch (LedgerlineException e) {
            LOG.debug("Asking for each file: {}", e.detail());
        }
        if (!rest.isEmpty() || storage.platform().nanoTime() - startNanos > QUICK_LISTING_NANOS) {
            unlistedSearches.set(UNLISTED_SEARCHES);
        }
        return rest;
    }

    private static String commonPrefix(String one, String other) {
        int end = 0;
        while (end < one.length() && end < other.length() && one.codePointAt(end) == other.codePointAt(end)) {
            end = one.offsetByCodePoints(end, 1);
        }
        return one.substring(0, end);
    }

    private @Nullable String askForEach(List<String> paths) {
        AtomicReference<@Nullable String> absent = new AtomicReference<>();
        List<Runnable> requests = paths.stream()
                .<Runnable>map(path -> () -> {
                    if (absent.get() == null && isAbsent(path)) {
                        absent.compareAndSet(null, path);
                    }
                })
                .toList();
        if (!folder.isRemote()) {
            requests.forEach(Runnable::run);
        } else if (requests.size() <= FEW_PATHS) {
            SideBySide.run(storage.platform(), requests);
        } else {
            storage.resources().cores().forEachBlocking(requests, FEW_PATHS, Runnable::run);
        }
        return absent.get();
    }

    /** A store does not follow a symbolic link, but readers may. */
    private boolean isAbsent(String path) {
        try {
            return folder.size(path) < 0;
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.FORBIDDEN) {
                return false;
            }
            throw e;
        }
    }

    private @Nullable String listForAll(List<String> sorted) {
        AtomicReference<@Nullable String> absent = new AtomicReference<>();
        storage.resources().cores().forEachBlocking(groupsOf(sorted), GROUPS_AT_ONCE, group -> {
            String found = absent.get() == null ? listFor(group) : null;
            if (found != null) {
                absent.compareAndSet(null, found);
            }
        });
        return absent.get();
    }

    /** A listing that lacks a path has not the last word, since one that goes astray would refuse a commit for good. */
    private @Nullable String listFor(List<String> group) {
        Set<String> listed = new HashSet<>();
        if (folder.isRemote()) {
            ListedDates.of(group, folder).values().forEach(found -> found.ifPresent(file -> listed.add(file.name())));
        }
        return askForEach(group.stream().filter(path -> !listed.contains(path)).toList());
    }

    /** Neighbours in one folder. */
    private static List<List<String>> groupsOf(List<String> sorted) {
        List<List<String>> groups = new ArrayList<>();
        for (int from = 0, to = 1; to <= sorted.size(); to++) {
            if (to == sorted.size()
                    || to - from == PATHS_PER_GROUP
                    || !folderOf(sorted.get(to)).equals(folderOf(sorted.get(from)))) {
                groups.add(sorted.subList(from, to));
                from = to;
            }
        }
        return groups;
    }

    private static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }
}
