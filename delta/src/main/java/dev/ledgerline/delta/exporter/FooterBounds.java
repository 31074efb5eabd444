package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.parquet.StoredChunk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Tells by one file's footer whether its committed bounds are values of the file, where Spark would take them for that. */
final class FooterBounds implements Consumer<StoredChunk> {
    /** Spark answers MIN and MAX from the log for these, outside structs. */
    private static final Set<Primitive> ANSWERED = Set.of(
            Primitive.BYTE,
            Primitive.SHORT,
            Primitive.INTEGER,
            Primitive.LONG,
            Primitive.FLOAT,
            Primitive.DOUBLE,
            Primitive.DATE);

    private final Map<String, Bounds> committed = new HashMap<>();
    private final Set<String> minimumsMet = new HashSet<>();
    private final Set<String> maximumsMet = new HashSet<>();
    private final int row;

    private record Bounds(Vector minimums, Vector maximums) {}

    /** @param answered from {@link #answeredLeaves} */
    FooterBounds(Map<String, Leaf> answered, RowBatch files, int row) {
        this.row = row;
        answered.forEach((name, leaf) -> {
            Kind kind = ValueCodec.of(leaf.type()).kind();
            Bounds bounds = new Bounds(
                    files.vector(StreamId.min(leaf.ordinal(), kind)), files.vector(StreamId.max(leaf.ordinal(), kind)));
            if (bounds.minimums.isPresent(row) && bounds.maximums.isPresent(row)) {
                committed.put(name, bounds);
            }
        });
    }

    /** By their names in files. */
    static Map<String, Leaf> answeredLeaves(TableDefinition table) {
        Map<String, Leaf> answered = new HashMap<>();
        for (Leaf leaf : table.leaves()) {
            Field column = table.column(leaf.path().get(0)).orElseThrow();
            if (column.type() instanceof Primitive type
                    && ANSWERED.contains(type)
                    && !table.partitionBy().contains(column.name())) {
                answered.put(column.physicalName(), leaf);
            }
        }
        return answered;
    }

    @Override
    public void accept(StoredChunk chunk) {
        Bounds bounds = committed.get(chunk.column());
        if (bounds != null && chunk.compareMinimum(bounds.minimums, row).orElse(1) == 0) {
            minimumsMet.add(chunk.column());
        }
        if (bounds != null && chunk.compareMaximum(bounds.maximums, row).orElse(1) == 0) {
            maximumsMet.add(chunk.column());
        }
    }

    boolean areTight() {
        return minimumsMet.size() == committed.size() && maximumsMet.size() == committed.size();
    }
}
