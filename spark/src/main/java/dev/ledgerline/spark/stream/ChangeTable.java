package dev.ledgerline.spark.stream;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.FileChange;
import dev.ledgerline.client.FileChanges;
import dev.ledgerline.client.FileChanges.Place;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Options;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.transaction.provenance.Provenance;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * A table's changed rows, with Delta Lake's three further columns.
 *
 * @param table the version whose columns they have, and with which a batch ends
 * @param after the version after which a batch begins
 * @param known the newest version when it was loaded. It counts as a read of that, or as time travel if it names its end
 */
public record ChangeTable(TableRef table, List<Field> fields, ColumnLayout layout, long after, TableRef known)
        implements SupportsRead {
    public ChangeTable {
        FileChanges.requireFreeNames(fields);
    }

    public static ChangeTable ofStream(LedgerlineTable table) {
        return new ChangeTable(
                table.ref().asTimeTravel(),
                table.definition().schema(),
                table.layout(),
                table.ref().version(),
                table.ref().asTimeTravel());
    }

    public static ChangeTable ofRange(LedgerlineTable table, CaseInsensitiveStringMap options) {
        Options.requireForChanges(options);
        TableClient client = table.ref().client();
        TableInfo newest = client.describe();
        StreamPosition origin = StreamOptions.of(options).origin(client, newest);
        TableInfo end = StreamOptions.end(options, client, newest);
        if (origin.nextPath() != null) {
            throw LedgerlineException.badRequest("Give the change feed a startingVersion or a startingTimestamp.");
        } else if (origin.version() > end.version()) {
            throw LedgerlineException.badRequest("The change feed would end with version " + end.version()
                    + ", before it starts with version " + (origin.version() + 1) + ".");
        }
        TableRef known = table.ref().at(newest.version());
        boolean namesItsEnd = options.containsKey("endingVersion") || end.version() < newest.version();
        return new ChangeTable(
                table.ref().at(end.version()).asTimeTravel(),
                end.schema(),
                ColumnLayout.of(end),
                origin.version(),
                namesItsEnd ? known.asTimeTravel() : known);
    }

    public StructType rows() {
        return CharVarcharUtils.replaceCharVarcharWithStringInSchema(layout.schema())
                .add(FileChange.TYPE, DataTypes.StringType)
                .add(FileChange.VERSION, DataTypes.LongType)
                .add(FileChange.TIME, DataTypes.TimestampType);
    }

    FileChanges between(Place start, Place end) {
        return new FileChanges(table.client(), fields, start, end, DeletedRows::leaving);
    }

    @Override
    public String name() {
        return "changes of " + table.name();
    }

    @Override
    public Column[] columns() {
        return CatalogV2Util.structTypeToV2Columns(rows());
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of(TableCapability.BATCH_READ, TableCapability.MICRO_BATCH_READ);
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        return () -> new ChangeScan(this, options);
    }

    private record ChangeScan(ChangeTable feed, CaseInsensitiveStringMap options) implements Scan, Batch {
        @Override
        public StructType readSchema() {
            return feed.rows();
        }

        @Override
        public Batch toBatch() {
            Provenance.watch(feed.known, null, null);
            return this;
        }

        @Override
        public MicroBatchStream toMicroBatchStream(String checkpointLocation) {
            Options.requireForStreamedChanges(options);
            return new TableStream(feed.table, feed.layout, StreamOptions.of(options), feed);
        }

        @Override
        public InputPartition[] planInputPartitions() {
            List<FileChange> changes = new ArrayList<>();
            long files = 0;
            for (FileChanges all = feed.between(new Place(feed.after, 0), new Place(feed.table.version(), 0));
                    all.hasNext(); ) {
                FileChange change = all.next();
                if (files > StreamBatch.MOST_FILES) {
                    throw LedgerlineException.tooLarge("These versions have over " + StreamBatch.MOST_FILES
                            + " files. End before version " + change.commit().version() + ", or use readStream.");
                }
                changes.add(change);
                files += change.files();
            }
            return ChangeTask.divide(feed.table, changes).toArray(InputPartition[]::new);
        }

        @Override
        public PartitionReaderFactory createReaderFactory() {
            return ChangeReaders.of(feed.layout);
        }

        @Override
        public String description() {
            return "Ledgerline " + feed.name();
        }
    }
}
