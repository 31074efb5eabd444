package dev.ledgerline.spark.io;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.ChangedColumns;
import dev.ledgerline.parquet.FileChecksum;
import dev.ledgerline.parquet.FileIdentity;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.parquet.StoredTypes;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.scan.FilePart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Spark believes any footer's bounds, and reads some wrong types without a word, such as an integer as a byte. */
public final class FooterCheck {
    private final String tableFolder;
    private final StructType stored;
    private final ChangedColumns changed;
    private final List<Field> columns;
    private final List<Field> tested;
    private final Configuration hadoop;
    private final Map<String, Store> folders = new HashMap<>();
    private @Nullable StoredFooter lastGood;
    private boolean hasDoubtfulTimes;
    private boolean hasTestedTypes;

    /** For one task, which reads the columns {@code stored}, and has filters on the {@code tested} ones. */
    public FooterCheck(
            String tableFolder, StructType stored, StructType tested, ChangedColumns changed, Configuration hadoop) {
        this.changed = changed;
        this.tableFolder = tableFolder;
        this.stored = stored;
        this.columns = Schemas.fields(stored);
        this.tested = Schemas.fields(tested);
        this.hadoop = hadoop;
    }

    /**
     * Refuses a file that stores one of the columns as another type, or has a time that Spark would change. Returns
     * whether its footer's bounds can be used. Spark would cut a filter's values down to a narrower stored type.
     */
    public boolean requireReadable(FilePart part) {
        if (columns.isEmpty()) {
            return true;
        }
        DataFile file = part.file();
        Store folder = storeAt(Objects.requireNonNullElse(file.root(), tableFolder));
        FileChecksum.requireIfSmall(folder, file.path(), file.size(), file.crc32c());
        StoredFooter footer = StoredFooter.of(folder, file.path(), file.size(), Integer.MAX_VALUE);
        if (footer == null) {
            return false;
        }
        FileIdentity.require(folder, file.path(), file.size(), file.modificationTime());
        if (lastGood == null || !footer.isAlike(lastGood)) {
            footer.columns().ifPresent(schema -> requireTypes(file.location(tableFolder), schema, columns));
            hasDoubtfulTimes = hasDoubtfulTimes(footer, columns);
            hasTestedTypes = footer.columns()
                    .filter(schema -> tested.stream().allMatch(column -> StoredTypes.isExact(schema, column)))
                    .isPresent();
            lastGood = footer;
        }
        if (hasDoubtfulTimes) {
            TimeCheck.requireExact(file.location(tableFolder), part, footer.origin(), stored, hadoop);
        }
        return hasTestedTypes && footer.origin().hasReliableStatistics();
    }

    public Store storeAt(String folder) {
        return folders.computeIfAbsent(folder, Stores::open);
    }

    private static boolean hasDoubtfulTimes(StoredFooter footer, List<Field> columns) {
        return footer.columns().stream()
                .flatMap(schema -> columns.stream().flatMap(column -> schema.column(column.name()).stream()))
                .flatMap(column -> column.leaves().stream())
                .anyMatch(leaf -> TimeCheck.isNeeded(leaf, footer.origin()));
    }

    private void requireTypes(String location, StoredSchema schema, List<Field> columns) {
        for (Field column : columns) {
            changed.requireNoMisnaming(location, schema, column.name());
            StoredTypes.misfit(schema, column).ifPresent(problem -> {
                throw LedgerlineException.badRequest(location + " " + problem + ". " + Hazards.REMEDY);
            });
        }
    }
}
