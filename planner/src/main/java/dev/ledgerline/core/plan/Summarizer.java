package dev.ledgerline.core.plan;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.WidenedDecimals;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads what a {@link Summary} needs of a plan's files, a block at a time. Thread-safe. */
public final class Summarizer {
    private static final long MOST_BYTES = 8 << 20;

    private final Totals totals;
    private final Set<String> excepted;
    private final List<StreamId> bounds = new ArrayList<>();

    private Summarizer(TableDefinition table, SummaryRequest request, Totals totals) {
        this.totals = totals;
        this.excepted = new HashSet<>(request.except());
        request.lowest().stream().distinct().forEach(column -> bounds.add(boundOf(table, column, StreamId.Role.MIN)));
        request.highest().stream().distinct().forEach(column -> bounds.add(boundOf(table, column, StreamId.Role.MAX)));
    }

    /** Adds up the files that {@code plan} hands to its visitor, from any threads. */
    public static Summary summarize(
            TableDefinition table,
            ImportedFiles imported,
            long version,
            SummaryRequest request,
            MemoryBudget budget,
            Consumer<Consumer<Selection>> plan) {
        long roomBytes = Math.min(MOST_BYTES, budget.shareBytes(MemoryBudget.Use.PLAN) / 8);
        try (Reservation memory = budget.reserve(MemoryBudget.Use.PLAN, "adding up a plan", roomBytes)) {
            Totals totals = new Totals(imported, request.byPartition(), memory.bytes());
            plan.accept(new Summarizer(table, request, totals)::add);
            return totals.finish(version);
        }
    }

    private static StreamId boundOf(TableDefinition table, @Nullable String column, StreamId.Role role) {
        return table.leaves().stream()
                .filter(leaf -> leaf.path().size() == 1
                        && leaf.name().equalsIgnoreCase(column)
                        && leaf.type().isScalar()
                        && !table.partitionBy().contains(leaf.name()))
                .map(leaf -> new StreamId(
                        role, leaf.ordinal(), ValueCodec.of(leaf.type()).kind()))
                .findFirst()
                .orElseThrow(() -> LedgerlineException.badRequest(
                        "lowest and highest take top-level scalar columns that are no partition columns, and '" + column
                                + "' is not one."));
    }

    void add(Selection files) {
        BlockReader reader = new BlockReader();
        Run run = files.run();
        EntryCursor entry = run.entries(files.rows());
        for (boolean more = entry.advance(); more; ) {
            more = new Block(run, run.part(run.partOf(entry.row())), entry.row(), reader).addFrom(entry);
        }
    }

    private final class Block {
        private final Run run;
        private final int firstRow;
        private final int endRow;
        private final LongVector records = new LongVector();
        private final LongVector deleted = new LongVector();
        private final Vector[] values = new Vector[bounds.size()];
        /** For each bound, the row of the block that has the outermost. */
        private final int[] outermost = new int[bounds.size()];

        Block(Run run, Part part, int row, BlockReader reader) {
            int block = part.blockOf(row);
            this.run = run;
            this.firstRow = part.blockFirstRow(block);
            this.endRow = firstRow + part.blockRows(block);
            reader.readRecordCounts(part, block, 0, part.blockRows(block), records);
            reader.read(part, StreamId.DELETED_ROWS, block, deleted);
            for (int i = 0; i < values.length; i++) {
                values[i] = bounds.get(i).kind().newVector();
                WidenedDecimals.read(reader, part, bounds.get(i), block, 0, part.blockRows(block), values[i]);
            }
            Arrays.fill(outermost, -1);
        }

        /** Adds the cursor's files in this block. Returns whether it has come to one in another. */
        boolean addFrom(EntryCursor entry) {
            BytesVector partitions = entry.partitionDictionary();
            long[] rowsByPartition = new long[partitions.size()];
            int files = 0;
            long bytes = 0;
            long largestBytes = 0;
            boolean more = true;
            for (; more && entry.row() < endRow; more = entry.advance()) {
                files++;
                bytes = Totals.sum(bytes, entry.size());
                largestBytes = Math.max(largestBytes, entry.size());
                long rows = rowsOf(entry);
                if (rows == Totals.UNCOUNTED) {
                    totals.addUncounted(run, entry);
                } else {
                    int partition = entry.partitionId();
                    rowsByPartition[partition] = Totals.sum(rowsByPartition[partition], rows);
                }
                noteBounds(entry.row() - firstRow);
            }
            totals.addFiles(files, bytes, largestBytes);
            totals.addRows(partitions, rowsByPartition);
            offerOutermost();
            return more;
        }

        /** Every count that comes from the log takes a file's rows from here. */
        private long rowsOf(EntryCursor entry) {
            int row = entry.row() - firstRow;
            return records.isPresent(row) && (excepted.isEmpty() || !excepted.contains(entry.path()))
                    ? records.get(row) - (deleted.isPresent(row) ? deleted.get(row) : 0)
                    : Totals.UNCOUNTED;
        }

        private void noteBounds(int row) {
            for (int i = 0; i < values.length; i++) {
                if (values[i].isPresent(row)
                        && (outermost[i] < 0
                                || Totals.isFurtherOut(
                                        bounds.get(i), values[i].compare(row, values[i], outermost[i])))) {
                    outermost[i] = row;
                }
            }
        }

        private void offerOutermost() {
            for (int i = 0; i < values.length; i++) {
                if (outermost[i] >= 0 && totals.isOutermost(bounds.get(i), values[i], outermost[i])) {
                    EntryCursor entry = run.entries(RoaringBitmap.bitmapOf(firstRow + outermost[i]));
                    entry.advance();
                    totals.offerOutermost(bounds.get(i), values[i], outermost[i], run, entry, rowsOf(entry));
                }
            }
        }
    }
}
