package dev.ledgerline.spark;

import dev.ledgerline.api.LedgerlineException;
import java.util.Locale;
import java.util.Set;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * Refuses the options of a write that would be ignored. Other formats have some that narrow an overwrite or make a
 * repeat harmless, and a write that went on without them would lose or double rows.
 */
final class WriteOptions {
    /** In lower case. The two for schemas change nothing, since rows that do not fit the table are refused anyway. */
    private static final Set<String> KNOWN = Set.of(
            "compression",
            "parquet.compression",
            "maxrecordsperfile",
            "checkpointlocation",
            "queryname",
            "mergeschema",
            "overwriteschema");

    /** How Spark marks the options that it sets itself. */
    private static final String INTERNAL_PREFIX = "__";

    private WriteOptions() {}

    static void requireKnown(CaseInsensitiveStringMap options) {
        options.asCaseSensitiveMap().forEach((name, value) -> {
            boolean statesTheDefault =
                    name.equalsIgnoreCase("partitionOverwriteMode") && "static".equalsIgnoreCase(value);
            if (!KNOWN.contains(name.toLowerCase(Locale.ROOT))
                    && !name.startsWith(INTERNAL_PREFIX)
                    && !statesTheDefault) {
                throw LedgerlineException.badRequest("Ledgerline has no write option '" + name
                        + "', so nothing was written. It has compression and maxRecordsPerFile. To overwrite some partitions,"
                        + " use writeTo(table).overwrite(condition).");
            }
        });
    }
}
