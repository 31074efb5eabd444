package dev.ledgerline.server.iceberg;

import static dev.ledgerline.core.action.JsonBuffer.literal;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.LongVector;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes files as Iceberg's file scan tasks. Chunks are encoded in parallel and sent in any order, so each task starts
 * with a comma, and {@link ScanPlanning} drops the one that would begin the list.
 */
final class TaskFormat implements PlanFormat {
    private static final byte[] SIZE = literal(",\"file-size-in-bytes\":");
    private static final byte[] RECORDS = literal(",\"record-count\":");

    private static final byte[] DELETES = literal(",\"delete-file-references\":[");
    private static final byte[] FILE_END = literal("]}");
    private static final byte[] PARTITION = literal(",\"partition\":[");

    /** A scan allows for a shorter one when it sizes its chunks. */
    private static final int LONG_RESIDUAL_BYTES = 150;

    private final String header;
    private final long mostPartitionBytes;
    private final List<DataType> partitionTypes;
    private final byte[] start;
    private final byte[] startWithoutPartition;
    private final byte[] ownFolder;
    private final byte[] importedFolder;
    private final ImportedFiles imported;
    private final byte[] end;
    private final Reader reader;
    private final CheckedPage checked;
    private final Map<RunId, RoaringBitmap> leftOut;
    private final List<DeleteFile> deletes;

    /** An entry of a reply's "delete-files", and the data files that come with it. */
    record DeleteFile(JsonNode entry, Map<RunId, RoaringBitmap> files) {}

    /**
     * @param fields those of the reply that precede the tasks, each followed by a comma
     * @param lead precedes the files' own tasks and deletes
     * @param leftOut the planned files whose footers show that no row of theirs matches
     * @param deletes no data file has more than one
     */
    TaskFormat(
            String fields,
            HandleGuard.Lead lead,
            TableDefinition table,
            TableInfo newest,
            ImportedFiles imported,
            String residual,
            Reader reader,
            CheckedPage checked,
            Map<RunId, RoaringBitmap> leftOut,
            List<DeleteFile> deletes) {
        this.deletes = Stream.concat(lead.deletes().stream(), deletes.stream()).toList();
        this.reader = reader;
        this.checked = checked;
        this.leftOut = leftOut;
        this.mostPartitionBytes = RowSizes.of(table, false).mostPartitionBytes();
        List<JsonNode> entries = this.deletes.stream().map(DeleteFile::entry).toList();
        this.header = "{" + fields + (entries.isEmpty() ? "" : "\"delete-files\":" + entries + ",")
                + "\"file-scan-tasks\":[" + lead.task();
        this.partitionTypes = table.partitionColumns().stream().map(Field::type).toList();
        int specId = TableMetadata.specId(newest, reader == Reader.PYICEBERG);
        this.start = startOf(specId);
        this.startWithoutPartition = startOf(TableMetadata.unpartitionedSpecId(newest));
        this.ownFolder = folder(newest.location());
        this.importedFolder = folder(Objects.requireNonNullElse(table.root(), newest.location()));
        this.imported = imported;
        // Without a residual the Java client fails, and with "true" its generic reader would return rows unfiltered.
        this.end = literal(",\"residual-filter\":" + residual + "}");
    }

    @Override
    public ByteBuffer header() {
        return ByteBuffer.wrap(literal(header));
    }

    @Override
    public Encoder newEncoder() {
        return new TaskEncoder();
    }

    @Override
    public ByteBuffer trailer(long files) {
        return ByteBuffer.wrap(literal("]}"));
    }

    /** A long residual weighs as statistics would. */
    @Override
    public RowSizes sizes() {
        return new RowSizes(mostPartitionBytes, end.length < LONG_RESIDUAL_BYTES ? 0 : end.length, 0);
    }

    private static byte[] startOf(int specId) {
        return literal(",{\"data-file\":{\"spec-id\":" + specId
                + ",\"content\":\"data\",\"file-format\":\"parquet\",\"file-path\":");
    }

    private static byte[] folder(String location) {
        return withSlash(location).getBytes(StandardCharsets.UTF_8);
    }

    static String withSlash(String location) {
        return location.endsWith("/") ? location : location + "/";
    }

    private final class TaskEncoder implements Encoder {
        private final JsonBuffer out = new JsonBuffer(16 << 10);
        private final JsonBuffer fullPath = new JsonBuffer(256);
        private final FileValues values = new FileValues(partitionTypes);

        @Override
        public ByteBuffer encode(EntryBatch files) {
            out.clear();
            for (EntryBatch.Stretch some : files.stretches()) {
                for (int entry : files.inRowOrder(some)) {
                    write(some.run().ref().id(), files, entry, values.seek(some.run(), files.row(entry)));
                }
            }
            return out.view();
        }

        private boolean isNaN(int index) {
            for (int column = 0; column < partitionTypes.size(); column++) {
                if (values.partitionValues(column) instanceof DoubleVector numbers
                        && numbers.isPresent(index)
                        && Double.isNaN(numbers.get(index))) {
                    return true;
                }
            }
            return false;
        }

        private void write(RunId run, EntryBatch files, int entry, int index) {
            RoaringBitmap unmatched = leftOut.get(run);
            if (unmatched != null && unmatched.contains(files.row(entry))) {
                return;
            }
            LongVector counts = values.recordCounts();
            int[] offsets = files.pathOffsets();
            fullPath.clear();
            byte[] committed = (files.flags(entry) & RowBatch.EXTERNAL) == 0 ? ownFolder : importedFolder;
            fullPath.raw(files.isSpared(entry, imported) ? folder(imported.spareRoot()) : committed)
                    .raw(files.pathBytes(), offsets[entry], offsets[entry + 1] - offsets[entry]);
            // JSON has no number for NaN. Under the spec without fields, a client takes the values from the file.
            boolean fromFile =
                    reader != Reader.PYICEBERG && isNaN(index) && checked.holdsPartitionValues(run, files.row(entry));
            out.raw(fromFile ? startWithoutPartition : start).string(fullPath.array(), 0, fullPath.size());
            out.raw(SIZE).number(files.size(entry));
            out.raw(RECORDS)
                    .number(counts.isPresent(index) ? counts.get(index) : checked.recordCount(run, files.row(entry)));
            out.raw(PARTITION);
            for (int column = 0; !fromFile && column < partitionTypes.size(); column++) {
                if (column > 0) {
                    out.raw(',');
                }
                if (reader == Reader.PYICEBERG) {
                    PyIcebergPartitions.write(partitionTypes.get(column), values.partitionValues(column), index, out);
                } else {
                    IcebergValues.write(partitionTypes.get(column), values.partitionValues(column), index, out);
                }
            }
            out.raw(FILE_END);
            for (int i = 0; i < deletes.size(); i++) {
                RoaringBitmap rows = deletes.get(i).files.get(run);
                if (rows != null && rows.contains(files.row(entry))) {
                    out.raw(DELETES).number(i).raw(']');
                }
            }
            out.raw(end);
        }
    }
}
