package dev.ledgerline.spark;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.stream.StreamOptions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Refuses the options that would be ignored. Other formats have some that narrow a read or an overwrite, or make a
 * repeat harmless, and a job that went on without them would lose or double rows.
 */
public final class Options {
    public static final String REPLACE_WHERE = "replaceWhere";
    public static final String OVERWRITE_MODE = "partitionOverwriteMode";
    public static final String STATIC = "static";
    private static final String DYNAMIC = "dynamic";

    private static final String CHANGE_FEED = "readChangeFeed";
    private static final List<String> OF_SCANS = List.of("filesPerTask");
    private static final List<String> OF_RANGES =
            List.of("startingVersion", "startingTimestamp", "endingVersion", "endingTimestamp");
    private static final List<String> OF_FILES = List.of("compression", "parquet.compression", "maxRecordsPerFile");
    private static final List<String> OF_TRANSACTIONS = List.of("readVersion", "isolation");
    private static final List<String> OF_STREAMS = List.of("checkpointLocation", "queryName");

    /** These change nothing: a read has all of the table's columns, and rows that do not fit them are refused. */
    private static final List<String> OF_SCHEMAS = List.of("mergeSchema", "overwriteSchema");

    /** How Spark marks the options that it sets itself. */
    private static final String INTERNAL_PREFIX = "__";

    private Options() {}

    public static CaseInsensitiveStringMap of(scala.collection.Map<String, String> options) {
        return new CaseInsensitiveStringMap(CollectionConverters.asJava(options));
    }

    /** SQL puts them on the table, and a frame's writer on the command. */
    public static CaseInsensitiveStringMap of(OverwriteByExpression command, DataSourceV2Relation target) {
        return command.writeOptions().isEmpty() ? target.options() : of(command.writeOptions());
    }

    /** The option goes before the session's setting. */
    public static boolean overwritesDynamically(CaseInsensitiveStringMap options) {
        String mode = options.getOrDefault(
                OVERWRITE_MODE, SQLConf.get().partitionOverwriteMode().toString());
        if (!mode.equalsIgnoreCase(STATIC) && !mode.equalsIgnoreCase(DYNAMIC)) {
            throw LedgerlineException.badRequest(
                    OVERWRITE_MODE + " is static or dynamic, not '" + mode + "'. Nothing was written.");
        }
        return mode.equalsIgnoreCase(DYNAMIC);
    }

    public static void requireForStaticOverwrite(CaseInsensitiveStringMap options) {
        if (options.containsKey(OVERWRITE_MODE) && overwritesDynamically(options)) {
            throw LedgerlineException.badRequest(
                    "This write replaces the whole table or the rows of a condition, and so"
                            + " cannot have the option " + OVERWRITE_MODE
                            + " = dynamic. Nothing was written. Leave it out, or"
                            + " use writeTo(table).overwritePartitions().");
        }
    }

    public static boolean overwritesSchema(CaseInsensitiveStringMap options) {
        return Boolean.parseBoolean(options.get("overwriteSchema"));
    }

    public static void requireForDynamicOverwrite(CaseInsensitiveStringMap options) {
        if (overwritesSchema(options)) {
            throw LedgerlineException.badRequest("A dynamic overwrite keeps other partitions, and so cannot have the"
                    + " option overwriteSchema. Nothing was written. Leave it out, or give " + OVERWRITE_MODE
                    + " = static.");
        }
    }

    /** Spark itself turns the two options for time travel into the version that it loads. */
    public static void requireForRead(CaseInsensitiveStringMap options) {
        SQLConf settings = SQLConf.get();
        String version = settings.getConf(SQLConf.TIME_TRAVEL_VERSION_KEY());
        String timestamp = settings.getConf(SQLConf.TIME_TRAVEL_TIMESTAMP_KEY());
        require(
                options,
                Stream.of(OF_SCANS, OF_SCHEMAS, List.of(version, timestamp)),
                "read",
                "It has " + version + ", " + timestamp + " and filesPerTask. A read gives all rows of one version;"
                        + " readStream follows later ones.");
    }

    public static boolean askForChanges(CaseInsensitiveStringMap options) {
        return Boolean.parseBoolean(options.get(CHANGE_FEED));
    }

    /** Spark hands none of a view's options to its tables, so only those pass that cannot change the rows. */
    public static void requireForView(CaseInsensitiveStringMap options, String view) {
        require(options, Stream.of(OF_SCANS, OF_SCHEMAS), "view", "Name the table itself in place of " + view + ".");
    }

    public static void requireForStreamingRead(CaseInsensitiveStringMap options) {
        require(
                options,
                Stream.of(StreamOptions.NAMES, OF_SCHEMAS),
                "readStream",
                "It has " + String.join(", ", StreamOptions.NAMES) + ".");
    }

    public static void requireForChanges(CaseInsensitiveStringMap options) {
        require(
                options,
                Stream.of(OF_RANGES, OF_SCHEMAS, List.of(CHANGE_FEED)),
                "change feed",
                "It has " + String.join(", ", OF_RANGES) + ".");
    }

    public static void requireForStreamedChanges(CaseInsensitiveStringMap options) {
        List<String> names =
                List.of("startingVersion", "startingTimestamp", "maxFilesPerTrigger", "maxBytesPerTrigger");
        require(
                options,
                Stream.of(names, OF_SCHEMAS, List.of(CHANGE_FEED)),
                "change feed",
                "A stream of it has " + String.join(", ", names) + ".");
    }

    /** Also for the scan of a statement's target, to which Spark gives the same options. */
    public static void requireForWrite(CaseInsensitiveStringMap options) {
        if (options.containsKey(REPLACE_WHERE)) {
            throw LedgerlineException.badRequest(
                    "The option " + REPLACE_WHERE + " needs an overwrite that is not"
                            + " dynamic and has no other condition. Nothing was written. Use writeTo(table).overwrite(condition).");
        }
        require(
                options,
                Stream.of(OF_FILES, OF_TRANSACTIONS, OF_STREAMS, OF_SCHEMAS, OF_SCANS, List.of(OVERWRITE_MODE)),
                "write",
                "Nothing was written. It has compression, maxRecordsPerFile, readVersion, isolation, " + REPLACE_WHERE
                        + " and " + OVERWRITE_MODE + ".");
    }

    public static void requireForStream(CaseInsensitiveStringMap options) {
        require(
                options,
                Stream.of(OF_FILES, OF_STREAMS, OF_SCHEMAS),
                "stream",
                "Nothing was written. A stream only appends; use foreachBatch for a write that depends on a read.");
    }

    private static void require(
            CaseInsensitiveStringMap options, Stream<List<String>> groups, String kind, String remedy) {
        List<String> known = groups.flatMap(List::stream).toList();
        List<String> unknown = options.asCaseSensitiveMap().entrySet().stream()
                .filter(option -> !statesTheDefault(option))
                .map(Map.Entry::getKey)
                .filter(name ->
                        !name.startsWith(INTERNAL_PREFIX) && known.stream().noneMatch(name::equalsIgnoreCase))
                .sorted()
                .toList();
        if (!unknown.isEmpty()) {
            throw LedgerlineException.badRequest(
                    "Ledgerline has no " + kind + " option '" + String.join("' or '", unknown) + "'. " + remedy);
        }
    }

    private static boolean statesTheDefault(Map.Entry<String, String> option) {
        return (option.getKey().equalsIgnoreCase(OVERWRITE_MODE) && STATIC.equalsIgnoreCase(option.getValue()))
                || (option.getKey().equalsIgnoreCase(CHANGE_FEED) && "false".equalsIgnoreCase(option.getValue()));
    }
}
