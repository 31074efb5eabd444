package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.data.CommittedFiles;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what ended merges have left in a table's folder. Only one attempt at each task counts, and a killed process
 * cleans up nothing; no version ever lists those files, so vacuum would not find them.
 *
 * <p>A file goes only on the strength of whole, successful answers: that its merge has ended, and that no commit which
 * the merge could have become adds it. An error proves neither, since a proxy may have sent it.
 */
final class MergeLeftovers {
    /** After more than these, vacuum decides, which looks paths up instead of reading commits. */
    private static final int MOST_COMMITS_READ = 1_000;

    /** A slower upload only leaves a useless file behind. */
    private static final Duration LONGEST_UPLOAD = Duration.ofHours(1);

    private MergeLeftovers() {}

    static void run(TableClient table, Store store) {
        Set<String> ended = new HashSet<>(store.folders(MergeNotes.FOLDER));
        ended.removeIf(folder -> RunId.parse(folder) == null);
        // A merge is open before it has a folder, so one that this later list does not show as open has ended.
        table.merges().stream()
                .filter(merge -> merge.state().equals(MergeInfo.OPEN))
                .forEach(merge -> ended.remove(merge.id()));
        for (String merge : ended) {
            MergeInfo info = describeUnlessDropped(table, merge);
            if (info == null || !info.state().equals(MergeInfo.OPEN)) {
                sweep(table, store, new MergeNotes(store, merge), info);
            }
        }
    }

    private static void sweep(TableClient table, Store store, MergeNotes staging, @Nullable MergeInfo merge) {
        List<String> notes = new ArrayList<>(staging.notes());
        Map<String, MergeNotes.Listing> listings = staging.listingsAmong(notes);
        Set<String> garbage = garbage(table, store, merge, List.copyOf(listings.values()));
        Instant recent = Instant.now().minus(LONGEST_UPLOAD);
        listings.forEach((note, listing) -> {
            // A worker that lost the race may still be storing these, so the next sweep must look again.
            boolean unfinished = listing.paths().stream()
                    .anyMatch(path ->
                            garbage.contains(path) && !path.startsWith(MergeNotes.FOLDER) && store.size(path) < 0);
            if (unfinished && listing.time().isAfter(recent)) {
                notes.remove(note);
            } else if (listing.writeNotes() != null) {
                notes.addAll(listing.writeNotes());
            }
        });
        store.delete(List.copyOf(garbage));
        store.delete(notes);
    }

    static boolean isOpen(TableClient table, String merge) {
        MergeInfo info = describe(table, merge);
        return info != null && info.state().equals(MergeInfo.OPEN);
    }

    /** Null if the merge was abandoned, or committed so long ago that the coordinators have forgotten it. */
    static @Nullable MergeInfo describe(TableClient table, String merge) {
        try {
            return table.merge(merge).describe();
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                return null;
            }
            throw e;
        }
    }

    /** Like {@link #describe}, but throws if the table is gone. The merge may then be open in the next of its name. */
    static @Nullable MergeInfo describeUnlessDropped(TableClient table, String merge) {
        MergeInfo info = describe(table, merge);
        if (info == null) {
            table.describe();
        }
        return info;
    }

    private static Set<String> garbage(
            TableClient table, Store store, @Nullable MergeInfo merge, List<MergeNotes.Listing> listings) {
        if (listings.isEmpty()) {
            return Set.of();
        }
        Set<String> paths =
                listings.stream().flatMap(listing -> listing.paths().stream()).collect(Collectors.toSet());
        List<Long> versions = merge != null && merge.version() != null
                ? List.of(merge.version())
                : possibleCommits(table, listings.get(0));
        if (versions == null || !tryRemoveCommitted(table, versions, paths)) {
            // Vacuum deletes those that the table does not know.
            List<String> unsure = paths.stream()
                    .filter(path -> !path.startsWith(MergeNotes.FOLDER))
                    .toList();
            new WriteNotes(store, Platform.system()).write(listings.get(0).tableId(), unsure);
            unsure.forEach(paths::remove);
        }
        return paths;
    }

    /** Returns false if one of the versions has expired. */
    private static boolean tryRemoveCommitted(TableClient table, List<Long> versions, Set<String> paths) {
        try {
            versions.forEach(version -> CommittedFiles.forEachAddedPath(table, version, paths::remove));
            return true;
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.VERSION_EXPIRED) {
                return false;
            }
            throw e;
        }
    }

    /** The versions that a forgotten merge could have become; null if history no longer tells, or they are too many. */
    private static @Nullable List<Long> possibleCommits(TableClient table, MergeNotes.Listing listing) {
        TableInfo newest = table.describe();
        long since = newest.version() - listing.readVersion();
        if (!newest.id().equals(listing.tableId()) || since < 0 || since > MOST_COMMITS_READ) {
            return null;
        }
        List<CommitInfo> commits = since == 0 ? List.of() : table.history(newest.version() + 1, (int) since);
        return commits.size() < since
                ? null
                : commits.stream()
                        .filter(commit -> commit.added() > 0)
                        .map(CommitInfo::version)
                        .toList();
    }
}
