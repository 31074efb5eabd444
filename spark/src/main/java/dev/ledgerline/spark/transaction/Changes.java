package dev.ledgerline.spark.transaction;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.ActionSink;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.scan.FileGroups;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Some of the commits between two versions. A coordinator's check of a read counts all, and cannot spare a job its own.
 *
 * @param stretches of consecutive commits
 * @param isKnown false if some of the versions have expired
 */
public record Changes(TableRef table, List<Stretch> stretches, boolean isKnown) {
    private static final int HISTORY_PAGE = 1000;

    /** Each costs two plans. */
    private static final int MOST_STRETCHES_TO_COMPARE = 100;

    record Stretch(long before, long last) {}

    /** The commits after {@code from}, up to the version of {@code table}, that changed rows and that {@code count}. */
    public static Changes since(long from, TableRef table, Predicate<CommitInfo> count) {
        return withRearrangements(from, table, commit -> commit.dataChange() && count.test(commit));
    }

    /** The same with those that only moved rows between files. */
    static Changes withRearrangements(long from, TableRef table, Predicate<CommitInfo> count) {
        List<Stretch> found = new ArrayList<>();
        long next = table.version();
        while (next > from && found.size() <= MOST_STRETCHES_TO_COMPARE) {
            List<CommitInfo> page = table.client().history(next + 1, (int) Math.min(HISTORY_PAGE, next - from));
            if (page.isEmpty()) {
                break;
            }
            for (CommitInfo commit : page) {
                next = commit.version() - 1;
                if (commit.added() + commit.removed() > 0 && count.test(commit)) {
                    boolean joins = !found.isEmpty() && found.get(found.size() - 1).before == commit.version();
                    found.add(new Stretch(next, joins ? found.remove(found.size() - 1).last : commit.version()));
                }
            }
        }
        return new Changes(table, found, next <= from && found.size() <= MOST_STRETCHES_TO_COMPARE);
    }

    /**
     * As {@link #mayTouch}, for any number of commits. Where they are too many, it compares both ends, and halves the
     * range if those differ, since commits that do not count may be the cause.
     */
    static boolean mayTouchSince(long from, TableRef table, Predicate<CommitInfo> count, String where) {
        Changes changes = since(from, table, count);
        if (changes.stretches.size() <= MOST_STRETCHES_TO_COMPARE) {
            return changes.mayTouch(where, FileGroups.ALL);
        } else if (table.client().history(from + 1, 1).isEmpty()
                || !changes.columnsAt(from).equals(changes.columnsAt(table.version()))) {
            return true;
        }
        long middle = (from + table.version()) / 2;
        return changes.digest(from, where, FileGroups.ALL) != changes.digest(table.version(), where, FileGroups.ALL)
                && (mayTouchSince(middle, table, count, where) || mayTouchSince(from, table.at(middle), count, where));
    }

    static boolean isAppend(CommitInfo commit) {
        return commit.onlyAppends() && !commit.guarded();
    }

    static boolean isInsertAfterReading(CommitInfo commit, TableRef table) {
        return commit.added() > 0 && !isAppend(commit) && !DeleteEvidence.onlyDeletes(commit, table);
    }

    boolean isEmpty() {
        return isKnown && stretches.isEmpty();
    }

    /**
     * Whether they may have added or removed a file of these groups.
     *
     * @param where null is all files
     */
    boolean mayTouch(@Nullable String where, FileGroups groups) {
        if (!isKnown || stretches.isEmpty()) {
            return !isKnown;
        }
        // The condition may name a column that the first of these versions lacks.
        String usable = where != null
                        && columnsAt(stretches.get(stretches.size() - 1).before).equals(columnsAt(table.version()))
                ? where
                : null;
        return (usable == null && groups.equals(FileGroups.ALL))
                || stretches.stream()
                        .anyMatch(some -> digest(some.before, usable, groups) != digest(some.last, usable, groups));
    }

    FileGroups removedFiles() {
        if (!isKnown) {
            return FileGroups.ALL;
        }
        RoaringBitmap groups = new RoaringBitmap();
        ActionSink removals = new ActionSink() {
            @Override
            public void add(DataFile file) {
                if (file.deletionVector() != null) {
                    remove(file.path(), true);
                }
            }

            @Override
            public void remove(String path, boolean dataChange) {
                groups.add(FileGroups.groupOf(path));
            }
        };
        for (Stretch some : stretches) {
            for (long version = some.before + 1; version <= some.last; version++) {
                table.client().actions(version, removals);
            }
        }
        return new FileGroups(groups);
    }

    private List<Field> columnsAt(long version) {
        return table.client().describe(At.version(version)).schema();
    }

    private long digest(long version, @Nullable String where, FileGroups groups) {
        long sum = 0;
        try (Plan plan = table.client().plan(PlanRequest.where(where).at(At.version(version)))) {
            for (DataFile file : plan) {
                if (groups.holds(file.path())) {
                    sum += UUID.nameUUIDFromBytes((file.path() + Objects.toString(file.deletionVector(), ""))
                                    .getBytes(StandardCharsets.UTF_8))
                            .getLeastSignificantBits();
                }
            }
        }
        return sum;
    }
}
