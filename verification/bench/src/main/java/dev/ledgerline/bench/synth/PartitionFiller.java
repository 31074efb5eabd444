package dev.ledgerline.bench.synth;

import dev.ledgerline.api.Json;
import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Shape;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Copies partition values from the model into a batch, both typed and as the text that plans give back. */
final class PartitionFiller {
    private final RowBatch batch;
    private final List<Column> columns;
    private final Vector[] vectors;
    private final Map<Long, byte[]> texts = new HashMap<>();
    private final byte[] spelled = new byte[Shape.MAX_STRING_BYTES];

    PartitionFiller(Shipments table, RowBatch batch) {
        this.batch = batch;
        this.columns = table.partitionColumns();
        this.vectors = new Vector[columns.size()];
        Arrays.setAll(vectors, at -> batch.vector(StreamId.partition(at, ColumnFiller.kindOf(columns.get(at)))));
    }

    void fill(int row, FileEntry entry) {
        long partition = 0;
        for (int at = 0; at < vectors.length; at++) {
            long value = entry.partitionValue(columns.get(at));
            ColumnFiller.set(columns.get(at), vectors[at], row, value, spelled);
            partition = partition << Integer.SIZE | value;
        }
        byte[] text = texts.computeIfAbsent(partition, unknown -> Json.toBytes(entry.partitionValues()));
        batch.setPartitionValues(row, text, 0, text.length);
    }
}
