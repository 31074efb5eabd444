package dev.ledgerline.delta.importer;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.delta.log.LogMark;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The terms that every kind of import has for its table. */
public final class ImportedTable {
    static final String OPERATION = "import";
    static final int OLD_COMMITS = 100;

    private static final String REMEDY = " Import into a new table, or drop this one first.";

    private ImportedTable() {}

    /** Writes nothing, so it can come before the store is checked. */
    public static void requireApart(Store source, Store store, String name) {
        Placement placement = Catalog.findPlacement(store, name);
        String folder =
                store.under(placement == null ? name : placement.location()).location() + "/";
        String root = source.location().replaceFirst("/?$", "/");
        if (folder.startsWith(root) || root.startsWith(folder)) {
            throw LedgerlineException.badRequest("The table's folder " + folder + " overlaps " + root + ", which"
                    + " must stay unchanged. Choose another store or table name.");
        }
    }

    static void requireFrom(Store source, String name, TableInfo info) {
        if (!source.location().equals(info.root())) {
            throw conflict(
                    "The table '" + name + "' exists, and was not imported from " + source.location() + ".", info);
        }
    }

    /** Drops a table without commits if it cannot be filled, since an empty one would pass for the imported one. */
    static <T> T fillOrDrop(Table empty, Store source, Supplier<T> fill) {
        try {
            return fill.get();
        } catch (LedgerlineException failure) {
            try {
                drop(empty, source);
            } catch (LedgerlineException kept) {
                failure.addSuppressed(kept);
            }
            throw failure;
        }
    }

    /** Conflicts if it has had a commit. */
    static void drop(Table empty, Store source) {
        Store folder = empty.folder();
        empty.drop(null, 0L);
        Spares.discard(source, folder);
    }

    /** @param title what messages call the source */
    static void requireKept(String title, TableDefinition source, String name, TableDefinition current) {
        List<Field> columns = source.schema();
        int known = current.schema().size();
        if (known > columns.size()
                || !shapeOf(columns.subList(0, known)).equals(shapeOf(current.schema()))
                || !source.partitionBy().equals(current.partitionBy())) {
            throw LedgerlineException.badRequest("The " + title + "'s columns have changed since '" + name
                    + "' was imported, and not only by new ones." + REMEDY);
        }
        List<Field> now = Fields.all(columns.subList(0, known));
        List<Field> then = Fields.all(current.schema());
        for (int i = 0; i < now.size(); i++) {
            if (now.get(i).nullable() && !then.get(i).nullable()) {
                throw LedgerlineException.badRequest("The %s now allows nulls in '%s', and '%s' does not.%s"
                        .formatted(title, now.get(i).name(), name, REMEDY));
            }
        }
    }

    static List<Field> newColumns(String title, TableDefinition source, String name, TableDefinition current) {
        requireKept(title, source, name, current);
        List<Field> columns = source.schema();
        // Each is null in the table's earlier versions, and keeps the name that the source's files have for it.
        boolean isMapped = Fields.all(current.schema()).stream().anyMatch(Field::hasMapping);
        return columns.subList(current.schema().size(), columns.size()).stream()
                .map(column -> new Field(column.name(), column.type(), true, column.metadata()))
                .map(column -> isMapped ? column.withPhysicalName(column.physicalName()) : column)
                .toList();
    }

    /** Sources find columns by name or id, and may move them when they add one. */
    static TableDefinition inOrderOf(List<Field> known, TableDefinition source) {
        Map<String, Integer> places = new HashMap<>();
        known.forEach(column -> places.put(column.name(), places.size()));
        List<Field> columns = source.schema().stream()
                .sorted(Comparator.comparingInt(column -> places.getOrDefault(column.name(), known.size())))
                .toList();
        return new TableDefinition(
                columns,
                source.partitionBy(),
                source.checkpointInterval(),
                source.retention(),
                source.keyRetention(),
                source.root());
    }

    /** The fields' names and types, and where files hold them. */
    static List<Field> shapeOf(List<Field> fields) {
        return Fields.map(fields, field -> Field.of(field.name(), field.type()).withPhysicalName(field.physicalName()));
    }

    /** Whether an import made the newest version. Before 0.4.0 the kind went by the label, so there it needs more proof. */
    static boolean isFollowing(Table table) {
        List<CommitInfo> commits =
                table.history(Long.MAX_VALUE, lastCommit(table).effect() == null ? OLD_COMMITS : 1);
        for (CommitInfo commit : commits) {
            if (commit.kind() != CommitKind.IMPORT) {
                return commit.kind() == CommitKind.CREATE;
            } else if (commit.effect() != null || commit.version() == 1 || LogMark.isMark(commit.author())) {
                return true;
            } else if (commit.dataChange()) {
                return commit.version() > commits.get(commits.size() - 1).version()
                        && !table.describe(At.version(commit.version() - 1))
                                .epochs()
                                .equals(table.describe(At.newest()).epochs());
            }
        }
        return false;
    }

    static CommitInfo lastCommit(Table table) {
        return table.history(Long.MAX_VALUE, 1).get(0);
    }

    static LedgerlineException hasOwnCommits(String name, TableInfo info) {
        return conflict("The table '" + name + "' has commits of its own, which another import could undo.", info);
    }

    static LedgerlineException conflict(String cause, TableInfo info) {
        return LedgerlineException.conflict(cause + REMEDY, info.version());
    }
}
