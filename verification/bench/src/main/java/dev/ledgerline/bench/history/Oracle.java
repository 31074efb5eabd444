package dev.ledgerline.bench.history;

import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.FileNumbers;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The right answer to any query at any version, from the model and the versions that commits were acknowledged with.
 * Safe to share between threads.
 */
public final class Oracle {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int COMMIT_BITS = 27;

    private final Shipments table;
    private final Windows windows;
    private final Workload workload;
    private final long[] versionOfCommit;
    /** Each is a position above the number of the commit that removed it. Sorted. */
    private final long[] removals;

    private final List<Merge> merges = new ArrayList<>();

    private record Merge(Query query, long version) {}

    public Oracle(History history) {
        table = new Shipments(history.header().table());
        windows = new Windows(table.spec());
        workload = new Workload(table, history.header());
        long lastCommit = history.runs().stream()
                .flatMap(run -> landed(run, RequestClass.COMMIT).stream())
                .mapToLong(Observation::number)
                .max()
                .orElse(-1);
        versionOfCommit = new long[Math.toIntExact(lastCommit + 1)];
        Arrays.fill(versionOfCommit, NEVER);
        LongStream removed = LongStream.empty();
        for (History run : history.runs()) {
            Workload its = new Workload(table, run.header());
            List<Observation> commits = landed(run, RequestClass.COMMIT);
            commits.forEach(commit -> versionOfCommit[(int) commit.number()] = commit.version());
            removed = LongStream.concat(
                    removed,
                    commits.parallelStream().mapToLong(Observation::number).flatMap(commit -> its.removed(commit)
                            .map(position -> (position << COMMIT_BITS) | commit)));
            landed(run, RequestClass.MERGE_COMMIT)
                    .forEach(merge -> merges.add(new Merge(its.merges().get((int) merge.number()), merge.version())));
        }
        removals = removed.sorted().toArray();
    }

    private static List<Observation> landed(History run, RequestClass type) {
        return run.observations().stream()
                .filter(seen -> seen.type() == type && seen.landed())
                .toList();
    }

    /** For a table that has had these commits, which only add, in order and nothing else. */
    public static Oracle afterAppends(TableSpec spec, int filesPerCommit, int commits) {
        long base = new Windows(spec).lastVersion();
        List<Observation> appends = LongStream.range(0, commits)
                .mapToObj(commit -> new Observation(
                        RequestClass.COMMIT, commit, null, 0, 0, 0, base, base + commit + 1, null, 0, null))
                .toList();
        return new Oracle(new History(new History.Header(spec, LoadSettings.appends(filesPerCommit), base), appends));
    }

    public Fingerprint answerAtNewest(Query query) {
        return answer(query, NEVER - 1);
    }

    public Fingerprint answer(Query query, long version) {
        Fingerprint.Builder files = new Fingerprint.Builder();
        FileEntry entry = new FileEntry(table);
        List<Query> merged = mergedBy(version);
        query.forEachMatch(table, workload.firstAdded(versionOfCommit.length), position -> {
            if (isLive(position, version)) {
                files.add(table, rewrittenBy(merged, position, entry.moveTo(position)));
            }
        });
        return files.build();
    }

    /** Whether the file with this number, and no other revision of it, is in the table at this version. */
    boolean hasFile(long number, long version) {
        long position = FileNumbers.position(number);
        return position < workload.firstAdded(versionOfCommit.length)
                && isLive(position, version)
                && number == rewrittenBy(mergedBy(version), position, new FileEntry(table).moveTo(position));
    }

    private List<Query> mergedBy(long version) {
        return merges.stream()
                .filter(merge -> merge.version() <= version)
                .map(Merge::query)
                .toList();
    }

    private boolean isLive(long position, long version) {
        if (position >= table.spec().rows()) {
            return versionOfCommit[(int) workload.commitAdding(position)] <= version && removedAt(position) > version;
        }
        if (version >= windows.lastVersion()) {
            return !table.isDeadRow(position) && removedAt(position) > version;
        }
        Windows.Window window = windows.holding(position);
        return window.version() <= version
                && !(table.isDeadRow(position) && window.version() + windows.lag() <= version);
    }

    private long removedAt(long position) {
        int found = Arrays.binarySearch(removals, position << COMMIT_BITS);
        int index = found >= 0 ? found : -found - 1;
        if (index == removals.length || removals[index] >>> COMMIT_BITS != position) {
            return NEVER;
        }
        return versionOfCommit[(int) (removals[index] & ((1 << COMMIT_BITS) - 1))];
    }

    /** The file's number after each of these merges that planned it. */
    private static long rewrittenBy(List<Query> merges, long position, FileEntry entry) {
        long number = position;
        for (Query merge : merges) {
            if (merge.mayMatch(entry)) {
                number = FileNumbers.rewritten(number);
            }
        }
        return number;
    }
}
