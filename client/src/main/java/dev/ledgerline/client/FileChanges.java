package dev.ledgerline.client;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Goes through a range of commits, for a feed of changed rows. Not thread-safe. */
public final class FileChanges implements Iterator<FileChange> {
    /** The files of a commit that ends any are listed together. */
    private static final long MOST_FILES = 400_000;

    private static final int APPENDED_AT_ONCE = 250;

    private final TableClient table;
    private final List<Field> columns;
    private final Place end;
    private final Vectors vectors;
    private final CommitReader commits;
    private Place reached;

    /** All of a version, or if {@code adds} is not 0, only so many of its adds. */
    public record Place(long version, long adds) {}

    /** The arithmetic on bitmaps, which this module lacks. */
    public interface Vectors {
        /**
         * A vector that deletes all of a file's rows but those that {@code other} deletes and {@code own} does not.
         * Null if there is none.
         */
        @Nullable
        DeletionVector leaving(@Nullable DeletionVector own, @Nullable DeletionVector other, long fileRows);
    }

    /** @param columns those in which the rows will be read */
    public FileChanges(TableClient table, List<Field> columns, Place start, Place end, Vectors vectors) {
        requireFreeNames(columns);
        this.table = table.withDeletionVectors();
        this.columns = columns;
        this.reached = start;
        this.end = end;
        this.vectors = vectors;
        this.commits = new CommitReader(this.table, end.version);
    }

    public static void requireFreeNames(List<Field> columns) {
        for (Field column : columns) {
            if (Stream.of(FileChange.TYPE, FileChange.VERSION, FileChange.TIME)
                    .anyMatch(column.name()::equalsIgnoreCase)) {
                throw LedgerlineException.badRequest("The feed of changed rows adds a column '" + column.name()
                        + "', which the table has. Rename the table's.");
            }
        }
    }

    @Override
    public boolean hasNext() {
        return !reached.equals(end) && reached.version <= end.version;
    }

    @Override
    public FileChange next() {
        CommitInfo commit = commits.commit(reached.version + (reached.adds > 0 ? 0 : 1));
        FileChange change;
        if (commit.removed() + commit.replaced() == 0) {
            change = appended(commit);
        } else if (commit.dataChange() || commit.added() == 0) {
            change = rewritten(commit);
        } else {
            change = new FileChange(commit, commit.added(), List.of(), List.of(), null);
        }
        reached = new Place(commit.version(), change.addsSoFar() == commit.added() ? 0 : change.addsSoFar());
        return change;
    }

    private FileChange appended(CommitInfo commit) {
        long left = (commit.version() == end.version && end.adds > 0 ? end.adds : commit.added()) - reached.adds;
        List<DataFile> adds =
                left == 0 ? List.of() : commits.adds(commit, reached.adds, Math.min(left, APPENDED_AT_ONCE));
        return new FileChange(commit, reached.adds + adds.size(), List.of(), adds, null);
    }

    private FileChange rewritten(CommitInfo commit) {
        if (commit.added() + commit.removed() + commit.replaced() > MOST_FILES) {
            throw LedgerlineException.tooLarge("Version " + commit.version() + " ends and adds over " + MOST_FILES
                    + " files, too many for the feed of changed rows." + wayOn(commit));
        }
        Map<String, DataFile> before = new LinkedHashMap<>();
        try (Plan ended = table.ended(commit.version())) {
            ended.forEach(file -> before.put(file.path(), file));
        }
        List<DataFile> after = new ArrayList<>();
        for (long taken = 0; taken < commit.added(); ) {
            for (DataFile add : commits.adds(commit, taken, commit.added() - taken)) {
                taken++;
                DataFile old = before.remove(add.path());
                if (old == null) {
                    after.add(add);
                } else if (!isSameFile(old, add)) {
                    throw LedgerlineException.badRequest("Version " + commit.version() + " gave " + add.path()
                            + " another size, partition or root, so its old rows are not known." + wayOn(commit));
                } else if (!Objects.equals(old.deletionVector(), add.deletionVector())) {
                    narrowed(old, add, add.stats()).ifPresent(rest -> before.put(old.path(), rest));
                    narrowed(add, old, add.stats()).ifPresent(after::add);
                }
            }
        }
        return new FileChange(commit, commit.added(), List.copyOf(before.values()), after, keyOf(commit));
    }

    /** Whether two entries of one path can differ only in what is known about the file. */
    public static boolean isSameFile(DataFile one, DataFile other) {
        return one.size() == other.size()
                && one.partitionValues().equals(other.partitionValues())
                && Objects.equals(SpareRoot.original(one.root()), SpareRoot.original(other.root()));
    }

    private static String wayOn(CommitInfo commit) {
        return " Read the whole table at version " + commit.version() + ", and follow it from there.";
    }

    /** Leaves out the rows that the other entry of this file has too, which would only cancel out. */
    private Optional<DataFile> narrowed(DataFile file, DataFile other, @Nullable String stats) {
        long rows = stats == null ? 0 : rowsIn(stats);
        DeletionVector rest = rows == 0 ? null : vectors.leaving(file.deletionVector(), other.deletionVector(), rows);
        return rest == null
                ? Optional.of(file)
                : Optional.of(file.withDeletionVector(rest).withStats(null)).filter(left -> left.deletedRows() < rows);
    }

    private static long rowsIn(String stats) {
        try {
            return Json.mapper().readTree(stats).path("numRecords").asLong();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable List<List<String>> keyOf(CommitInfo commit) {
        List<String> stated = commit.mergeKey();
        if (stated == null) {
            return null;
        }
        List<Field> then = stated.isEmpty()
                ? List.of()
                : table.describe(At.version(commit.version())).schema();
        List<List<String>> present = stated.stream()
                .flatMap(name -> presentPath(name, then).stream())
                .toList();
        return present.size() == stated.size() ? present : null;
    }

    /** A name that is no column's is a path with dots. Empty if it meant nothing, or what has been dropped. */
    private Optional<List<String>> presentPath(String name, List<Field> columnsThen) {
        boolean isColumn = columnsThen.stream().anyMatch(column -> column.name().equalsIgnoreCase(name));
        List<String> path = new ArrayList<>();
        List<Field> then = columnsThen;
        List<Field> now = columns;
        for (String step : isColumn ? new String[] {name} : name.split("\\.", -1)) {
            Field meant = then.stream()
                    .filter(field -> field.name().equalsIgnoreCase(step))
                    .findFirst()
                    .orElse(null);
            Field present = now.stream()
                    .filter(field -> meant != null && field.physicalName().equals(meant.physicalName()))
                    .findFirst()
                    .orElse(null);
            if (meant == null || present == null) {
                return Optional.empty();
            }
            path.add(present.name());
            then = fieldsOf(meant);
            now = fieldsOf(present);
        }
        return Optional.of(path);
    }

    private static List<Field> fieldsOf(Field column) {
        return column.type() instanceof DataType.Struct struct ? struct.fields() : List.of();
    }
}
