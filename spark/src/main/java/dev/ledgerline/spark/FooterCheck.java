package dev.ledgerline.spark;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.parquet.StoredTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.types.StructType;

/** Spark believes any footer's bounds, and reads some wrong types without a word, such as an integer as a byte. */
final class FooterCheck {
    private FooterCheck() {}

    /**
     * Refuses a file that stores one of the columns as another type, or has a time that Spark would change. Returns
     * whether all footers' bounds can be used.
     */
    static boolean requireReadable(String tableFolder, List<DataFile> files, StructType stored, Configuration hadoop) {
        List<Field> columns = Schemas.fields(stored);
        if (columns.isEmpty()) {
            return true;
        }
        Map<String, Store> folders = new HashMap<>();
        boolean reliable = true;
        StoredFooter lastGood = null;
        boolean hasDoubtfulTimes = false;
        for (DataFile file : files) {
            Store folder = folders.computeIfAbsent(Objects.requireNonNullElse(file.root(), tableFolder), Stores::open);
            StoredFooter footer = StoredFooter.of(folder, file.path(), file.size(), Integer.MAX_VALUE);
            reliable &= footer != null && footer.origin().hasReliableStatistics();
            if (footer != null && (lastGood == null || !footer.isAlike(lastGood))) {
                footer.columns().ifPresent(schema -> requireTypes(file.location(tableFolder), schema, columns));
                hasDoubtfulTimes = hasDoubtfulTimes(footer, columns);
                lastGood = footer;
            }
            if (footer != null && hasDoubtfulTimes) {
                TimeCheck.requireExact(file.location(tableFolder), footer.origin(), stored, hadoop);
            }
        }
        return reliable;
    }

    private static boolean hasDoubtfulTimes(StoredFooter footer, List<Field> columns) {
        return footer.columns().stream()
                .flatMap(schema -> columns.stream().flatMap(column -> schema.column(column.name()).stream()))
                .flatMap(column -> column.leaves().stream())
                .anyMatch(leaf -> TimeCheck.isNeeded(leaf, footer.origin()));
    }

    private static void requireTypes(String location, StoredSchema schema, List<Field> columns) {
        for (Field column : columns) {
            StoredTypes.misfit(schema, column).ifPresent(problem -> {
                throw LedgerlineException.badRequest(location + " " + problem + ". " + Hazards.REMEDY);
            });
        }
    }
}
