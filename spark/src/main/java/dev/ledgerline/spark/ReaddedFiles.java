package dev.ledgerline.spark;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** Finds the adds of paths that were live already. Such an add replaces the file's entry, as to renew its statistics, and appends nothing. */
final class ReaddedFiles {
    private ReaddedFiles() {}

    /** Which of some consecutive commits have any: they leave fewer live files than their actions would. */
    static Set<Long> versionsAmong(List<CommitInfo> commits, TableClient table) {
        Set<Long> versions = new HashSet<>();
        Map<Long, Long> counts = new HashMap<>();
        bisect(
                commits,
                version -> counts.computeIfAbsent(
                        version, unseen -> table.describe(At.version(version)).liveFiles()),
                versions);
        return versions;
    }

    private static void bisect(List<CommitInfo> commits, LongUnaryOperator liveFilesAt, Set<Long> found) {
        long first = commits.get(0).version();
        long growth = commits.stream()
                .mapToLong(commit -> commit.added() - commit.removed())
                .sum();
        if (liveFilesAt.applyAsLong(first - 1) + growth == liveFilesAt.applyAsLong(first + commits.size() - 1)) {
            return;
        }
        if (commits.size() == 1) {
            found.add(first);
        } else {
            bisect(commits.subList(0, commits.size() / 2), liveFilesAt, found);
            bisect(commits.subList(commits.size() / 2, commits.size()), liveFilesAt, found);
        }
    }

    /** The entries that some adds of a commit have replaced, by path. */
    static Map<String, DataFile> liveBefore(CommitInfo commit, List<DataFile> adds, TableClient table) {
        Map<String, DataFile> replaced = new HashMap<>();
        for (DataFile add : adds) {
            // No path holds a NUL, so this range has room for no other.
            try (Plan plan =
                    table.plan(PlanRequest.ALL, commit.version() - 1, new Split(add.path(), add.path() + "\1"))) {
                plan.forEach(file -> replaced.put(file.path(), file));
            }
        }
        return replaced;
    }

    /** Whether one of the adds has given a path other rows. */
    static boolean anyDiffers(CommitInfo commit, List<DataFile> adds, TableClient table) {
        Map<String, DataFile> replaced = liveBefore(commit, adds, table);
        return adds.stream().anyMatch(add -> {
            DataFile old = replaced.getOrDefault(add.path(), add);
            return old.size() != add.size()
                    || !old.partitionValues().equals(add.partitionValues())
                    || !Objects.equals(old.root(), add.root())
                    || !Objects.equals(old.deletionVector(), add.deletionVector());
        });
    }
}
