package dev.ledgerline.spark;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Periods;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.spark.transaction.RunningStatement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.types.DataType$;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;

/** Translates what CREATE TABLE and ALTER TABLE state, and refuses by name what Ledgerline would not keep. */
public final class Definitions {
    private static final String RETENTION = "retention";
    private static final String CHECKPOINT_INTERVAL = "checkpointInterval";
    private static final String INDEX_COLUMNS = "indexColumns";
    private static final String KEY_COLUMNS = "keyColumns";
    private static final String TAG = "tag.";
    private static final Set<String> COLUMN_LISTS = Set.of(INDEX_COLUMNS, KEY_COLUMNS);

    /** Those that are properties to Ledgerline too. */
    private static final List<String> OWN = Stream.concat(
                    Stream.of(
                            TableProperties.ISOLATION,
                            TableProperties.DELETION_VECTORS,
                            CharPadding.PROPERTY,
                            Comments.KEY),
                    UpkeepSettings.PROPERTIES.stream())
            .toList();

    /** Shown with the properties, for a job to state as its {@code readVersion}. */
    static final String CURRENT_VERSION = "currentVersion";
    /** Spark sets these unasked, or copies them into SHOW CREATE TABLE. */
    private static final Set<String> IGNORED =
            Set.of(TableCatalog.PROP_OWNER, TableCatalog.PROP_PROVIDER, CURRENT_VERSION);

    private Definitions() {}

    static TableDefinition of(TableInfo table) {
        if (table.constraints().length > 0) {
            throw LedgerlineException.badRequest("A Ledgerline table has no constraints but NOT NULL.");
        }
        ObjectNode definition = Json.mapper().createObjectNode();
        definition.putPOJO("schema", Schemas.fields(table.schema()));
        definition.putPOJO(
                "partitionBy",
                Stream.of(table.partitions())
                        .filter(transform -> !isClustering(transform))
                        .map(Definitions::partitionColumn)
                        .toList());
        Stream.of(table.partitions())
                .filter(Definitions::isClustering)
                .forEach(cluster -> putClusterBy(definition, cluster.arguments()));
        table.properties().forEach((key, value) -> {
            if (key.equals(RETENTION) || key.equals(CHECKPOINT_INTERVAL)) {
                definition.put(key, value);
            } else if (COLUMN_LISTS.contains(key)) {
                definition.putPOJO(key, columnsIn(value));
            } else if (OWN.contains(key)) {
                definition.withObjectProperty("properties").put(key, value);
            } else if (!IGNORED.contains(key)) {
                throw LedgerlineException.badRequest("A Ledgerline table has no property '" + key + "'. It has "
                        + RETENTION + ", " + String.join(", ", OWN) + ", " + INDEX_COLUMNS + ", " + KEY_COLUMNS
                        + " and " + CHECKPOINT_INTERVAL + ".");
            }
        });
        return Json.readRequest(Json.toBytes(definition), TableDefinition.class);
    }

    /** Delta Lake's extension, if the session has it, parses CLUSTER BY for all catalogs and names it otherwise. */
    private static boolean isClustering(Transform transform) {
        return Set.of("cluster_by", "temp_cluster_by").contains(transform.name());
    }

    private static void putClusterBy(ObjectNode request, Expression[] columns) {
        String names = Stream.of(columns)
                .map(column -> String.join(".", ((NamedReference) column).fieldNames()))
                .collect(Collectors.joining(","));
        request.withObjectProperty("properties").put(UpkeepSettings.CLUSTER_BY, names.isEmpty() ? null : names);
    }

    private static List<String> columnsIn(String list) {
        return list.isBlank()
                ? List.of()
                : Stream.of(list.split(",", -1)).map(String::strip).toList();
    }

    private static String partitionColumn(Transform transform) {
        if (!transform.name().equals("identity") || transform.references()[0].fieldNames().length != 1) {
            throw LedgerlineException.badRequest(
                    "Ledgerline partitions by whole columns, not by " + transform.describe() + ".");
        }
        return transform.references()[0].fieldNames()[0];
    }

    static Map<String, String> properties(TableDefinition table) {
        Map<String, String> all = new HashMap<>(table.properties());
        all.keySet().retainAll(OWN);
        all.put(RETENTION, Periods.text(table.retention()));
        all.put(CHECKPOINT_INTERVAL, String.valueOf(table.checkpointInterval()));
        all.put(TableProperties.ISOLATION, table.properties().getOrDefault(TableProperties.ISOLATION, "default"));
        if (!table.indexColumns().isEmpty()) {
            all.put(INDEX_COLUMNS, String.join(",", table.indexColumns()));
        }
        if (!table.keyColumns().isEmpty()) {
            all.put(KEY_COLUMNS, String.join(",", table.keyColumns()));
        }
        return all;
    }

    /**
     * Refuses a replacement that defines another table, since all versions share their columns and partitioning. What it
     * leaves unstated stays as it is.
     */
    public static void requireSame(String name, TableDefinition table, TableInfo replacement) {
        TableDefinition stated = of(replacement);
        StructType columns = Schemas.toSpark(table.schema());
        StructType newColumns = Schemas.toSpark(stated.schema());
        if (!DataType$.MODULE$.equalsIgnoreCompatibleNullability(columns, newColumns)) {
            throw cannotChange(
                    name,
                    "columns from (" + columns.toDDL() + ") to (" + newColumns.toDDL() + ")",
                    "Select the same columns in the same order, after ALTER TABLE ADD COLUMN for any new one");
        }
        if (!stated.partitionBy().isEmpty() && !stated.partitionBy().equals(table.partitionBy())) {
            throw cannotChange(
                    name,
                    "partitioning from " + table.partitionBy() + " to " + stated.partitionBy(),
                    "Leave the partitioning out");
        }
        properties(stated).forEach((key, value) -> {
            if (replacement.properties().containsKey(key)
                    && !value.equals(properties(table).get(key))) {
                throw cannotChange(name, key + " to " + value, "Leave that property out");
            }
        });
    }

    private static LedgerlineException cannotChange(String name, String change, String remedy) {
        return LedgerlineException.badRequest("Replacing " + name + " keeps its history, and so cannot change its "
                + change + ". Nothing was written. " + remedy + ", or write to a new table.");
    }

    static dev.ledgerline.api.TableChange changeOf(ColumnLayout table, TableChange... changes) {
        if (Stream.of(changes).anyMatch(TableChange.DeleteColumn.class::isInstance)
                && Stream.of(changes).anyMatch(TableChange.AddColumn.class::isInstance)) {
            throw LedgerlineException.badRequest(
                    "REPLACE COLUMNS would drop every column with its values. Use ADD, RENAME, ALTER or DROP COLUMN.");
        }
        ObjectNode request = Json.mapper().createObjectNode();
        for (TableChange change : changes) {
            if (change instanceof TableChange.AddColumn add && add.fieldNames().length == 1) {
                request.withArrayProperty("addColumns").addPOJO(fieldOf(add));
            } else if (change instanceof TableChange.UpdateColumnComment comment) {
                request.withObjectProperty("comments").put(reference(comment.fieldNames()), comment.newComment());
            } else if (change instanceof TableChange.SetProperty set
                    && set.property().equals(Comments.KEY)
                    && set.value().isEmpty()) {
                // This is how Spark passes COMMENT ON TABLE ... IS NULL.
                request.withObjectProperty("properties").putNull(Comments.KEY);
            } else if (change instanceof TableChange.ColumnChange column && RunningStatement.isAlter()) {
                putInto(request.withObjectProperty("changeColumns"), column, table);
            } else if (change instanceof TableChange.SetProperty set
                    && set.property().equals(RETENTION)) {
                request.put(RETENTION, set.value());
            } else if (change instanceof TableChange.SetProperty set && COLUMN_LISTS.contains(set.property())) {
                request.putPOJO(set.property(), columnsIn(set.value()));
            } else if (change instanceof TableChange.RemoveProperty unset && COLUMN_LISTS.contains(unset.property())) {
                request.putArray(unset.property());
            } else if (change instanceof TableChange.SetProperty set && OWN.contains(set.property())) {
                request.withObjectProperty("properties").put(set.property(), set.value());
            } else if (change instanceof TableChange.RemoveProperty unset && OWN.contains(unset.property())) {
                request.withObjectProperty("properties").putNull(unset.property());
            } else if (change instanceof TableChange.SetProperty set
                    && set.property().startsWith(TAG)) {
                if (!set.value().matches("[0-9]{1,18}")) {
                    throw LedgerlineException.badRequest(set.property() + " takes the number of the version to tag.");
                }
                request.withObjectProperty("tags")
                        .put(set.property().substring(TAG.length()), Long.parseLong(set.value()));
            } else if (change instanceof TableChange.RemoveProperty unset
                    && unset.property().startsWith(TAG)) {
                request.withObjectProperty("tags").putNull(unset.property().substring(TAG.length()));
            } else if (change instanceof TableChange.ClusterBy cluster) {
                putClusterBy(request, cluster.clusteringColumns());
            } else {
                throw refusalOf(change);
            }
        }

        return Json.readRequest(Json.toBytes(request), dev.ledgerline.api.TableChange.class);
    }

    private static void putInto(ObjectNode changes, TableChange.ColumnChange change, ColumnLayout table) {
        String[] path = change.fieldNames();
        if (change instanceof TableChange.RenameColumn rename) {
            changes.withObjectProperty("rename").put(reference(path), rename.newName());
        } else if (change instanceof TableChange.DeleteColumn drop) {
            if (!drop.ifExists() || table.typeAt(path) != null) {
                changes.withArrayProperty("drop").add(reference(path));
            }
        } else if (change instanceof TableChange.UpdateColumnType update) {
            if (update.newDataType() instanceof StringType && table.typeAt(path) instanceof StringType) {
                throw LedgerlineException.badRequest("The length limit of '" + String.join(".", path)
                        + "' cannot change. Add a new column, fill it with UPDATE, and drop this one.");
            }
            Field wider = Schemas.fields(new StructType().add(path[0], update.newDataType()))
                    .get(0);
            changes.withObjectProperty("widen").putPOJO(reference(path), wider.type());
        } else if (change instanceof TableChange.AddColumn add) {
            changes.withObjectProperty("addFields")
                    .withArrayProperty(reference(Arrays.copyOf(path, path.length - 1)))
                    .addPOJO(fieldOf(add));
        } else {
            throw refusalOf(change);
        }
    }

    private static String reference(String[] path) {
        return Stream.of(path).map(ColumnChanges::quoted).collect(Collectors.joining("."));
    }

    private static Field fieldOf(TableChange.AddColumn add) {
        String name = add.fieldNames()[add.fieldNames().length - 1];
        if (add.position() != null) {
            throw refusalOf(add);
        } else if (add.defaultValue() != null) {
            throw LedgerlineException.badRequest("A Ledgerline column has no default but null. Add " + name
                    + " without one, and fill it with UPDATE.");
        }
        StructType added = new StructType().add(name, add.dataType(), add.isNullable(), add.comment());
        Schemas.requireUnpadded(added);
        return Schemas.fields(added).get(0);
    }

    /** Names the column, since a MERGE WITH SCHEMA EVOLUTION asks for changes that nobody has spelled out. */
    private static LedgerlineException refusalOf(TableChange change) {
        String column =
                change instanceof TableChange.ColumnChange one ? " of " + String.join(".", one.fieldNames()) : "";
        String remedy = change instanceof TableChange.UpdateColumnType ? " Cast new values to the column's type." : "";
        return LedgerlineException.badRequest(
                "ALTER TABLE can add a column or field at the end, rename, drop or widen one, and set comments, the retention, the"
                        + " isolation, deletionVectors, upkeep, clusterBy, targetFileSize, indexColumns or keyColumns. A MERGE can add whole"
                        + " columns. Ledgerline cannot do this "
                        + change.getClass().getSimpleName() + column + "." + remedy);
    }
}
