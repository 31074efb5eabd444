package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.delta.parquet.ParquetInput;
import dev.ledgerline.parquet.StoredChunk;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/** Finds a NaN that one file's footer leaves out of its bounds, as pyarrow's do. Delta's readers would skip its row. */
final class HiddenNans implements Consumer<StoredChunk> {
    private final Map<List<String>, Leaf> floating;
    private final RowBatch files;
    private final int row;
    private final Map<List<String>, Integer> chunksSeen = new HashMap<>();
    private final Map<Chunk, Leaf> doubted = new LinkedHashMap<>();

    private record Chunk(List<String> path, int rowGroup) {}

    /** @param floating from {@link #floatingLeaves} */
    HiddenNans(Map<List<String>, Leaf> floating, RowBatch files, int row) {
        this.floating = floating;
        this.files = files;
        this.row = row;
    }

    /** By their paths in files. */
    static Map<List<String>, Leaf> floatingLeaves(TableDefinition table) {
        Map<List<String>, Leaf> floating = new HashMap<>();
        for (Leaf leaf : table.leaves()) {
            if ((leaf.type() == Primitive.FLOAT || leaf.type() == Primitive.DOUBLE)
                    && !table.partitionBy().contains(leaf.path().get(0))) {
                floating.put(
                        Fields.along(table.schema(), leaf).stream()
                                .map(Field::physicalName)
                                .toList(),
                        leaf);
            }
        }
        return floating;
    }

    /** A committed maximum rules a NaN out. */
    @Override
    public void accept(StoredChunk chunk) {
        List<String> path = List.copyOf(chunk.metadata().getPath_in_schema());
        Leaf leaf = floating.get(path);
        if (leaf != null
                && !files.vector(StreamId.max(leaf.ordinal(), Kind.DOUBLE)).isPresent(row)) {
            int rowGroup = chunksSeen.merge(path, 1, Integer::sum) - 1;
            if (chunk.mayHideNan()) {
                doubted.put(new Chunk(path, rowGroup), leaf);
            }
        }
    }

    /** The first leaf that has one. Opens the file only if its footer has left a doubt. */
    Optional<Leaf> find(Supplier<ParquetInput> opened) {
        if (doubted.isEmpty()) {
            return Optional.empty();
        }
        ParquetInput file = opened.get();
        return doubted.entrySet().stream()
                .filter(chunk -> holdsNan(file, chunk.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    private static boolean holdsNan(ParquetInput file, Chunk chunk) {
        MessageType wanted =
                new MessageType(file.schema().getName(), file.schema().getType(chunk.path.get(0)));
        boolean[] found = {false};
        file.read(
                chunk.rowGroup, wanted, new GroupRecordConverter(wanted), each -> found[0] |= isNan(each, chunk.path));
        return found[0];
    }

    private static boolean isNan(Group group, List<String> path) {
        String name = path.get(0);
        Type type = group.getType().getType(name);
        if (group.getFieldRepetitionCount(name) == 0) {
            return false;
        } else if (!type.isPrimitive()) {
            return isNan(group.getGroup(name, 0), path.subList(1, path.size()));
        }
        return type.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.FLOAT
                ? Float.isNaN(group.getFloat(name, 0))
                : Double.isNaN(group.getDouble(name, 0));
    }
}
