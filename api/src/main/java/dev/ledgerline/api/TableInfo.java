package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldIds;
import dev.ledgerline.api.schema.TableDefinition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table at one version.
 *
 * @param removalRecords remove actions that have not yet expired
 * @param lastCheckpoint the version of the newest checkpoint
 * @param root the read-only folder of imported files, if the table has any
 * @param fieldIds as in {@link TableDefinition}
 * @param id tells this table from an earlier or later one of the same name
 * @param location the folder in the store that holds the table's data files
 * @param logLocation the folder in the store that holds its log, and the runs that clients write
 * @param slot the log slot that runs written by a client from now on must carry
 * @param sequencer the coordinator that orders the table's commits
 * @param epochs the last epoch that each streaming application committed
 * @param loggedTime as in {@link CommitInfo}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record TableInfo(
        long version,
        Instant time,
        long liveFiles,
        long removalRecords,
        long lastCheckpoint,
        List<Field> schema,
        List<String> partitionBy,
        int checkpointInterval,
        Duration retention,
        Duration keyRetention,
        @Nullable String root,
        Map<String, String> properties,
        @Nullable FieldIds fieldIds,
        List<String> indexColumns,
        List<String> keyColumns,
        String id,
        String location,
        String logLocation,
        long slot,
        String sequencer,
        int runs,
        Map<String, Long> epochs,
        @Nullable Instant loggedTime) {

    /** A create whose idempotency key begins with this makes a table whose id does too. */
    public static final String AWAITS_ROWS = "awaits-rows-";

    public TableInfo {
        properties = Objects.requireNonNullElse(properties, Map.of());
        indexColumns = Objects.requireNonNullElse(indexColumns, List.of());
        keyColumns = Objects.requireNonNullElse(keyColumns, List.of());
    }

    public TableInfo(
            long version,
            Instant time,
            long liveFiles,
            long removalRecords,
            long lastCheckpoint,
            TableDefinition definition,
            String id,
            String location,
            String logLocation,
            long slot,
            String sequencer,
            int runs,
            Map<String, Long> epochs,
            @Nullable Instant loggedTime) {
        this(
                version,
                time,
                liveFiles,
                removalRecords,
                lastCheckpoint,
                definition.schema(),
                definition.partitionBy(),
                definition.checkpointInterval(),
                definition.retention(),
                definition.keyRetention(),
                definition.root(),
                definition.properties(),
                definition.fieldIds(),
                definition.indexColumns(),
                definition.keyColumns(),
                id,
                location,
                logLocation,
                slot,
                sequencer,
                runs,
                epochs,
                loggedTime);
    }

    /** The version's date in the log, which never changes. */
    public Instant timeAsLogged() {
        return loggedTime == null ? time : loggedTime;
    }

    /** Whether the table was created to be filled, and has had no commit yet. Its creator may have died. */
    public boolean awaitsRows() {
        return version == 0 && id.startsWith(AWAITS_ROWS);
    }

    public TableDefinition definition() {
        return new TableDefinition(
                schema,
                partitionBy,
                checkpointInterval,
                retention,
                keyRetention,
                root,
                properties,
                fieldIds,
                indexColumns,
                keyColumns);
    }
}
