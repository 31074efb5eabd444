package dev.ledgerline.parquet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Leaf;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Combines one column's statistics over a file's row groups. What one group does not state, the file does not. */
final class ColumnBounds {
    private final DataType type;
    private @Nullable JsonNode minimum;
    private @Nullable JsonNode maximum;
    private boolean hasValues;
    private long values;
    private long nulls;
    private boolean nullsKnown = true;

    ColumnBounds(DataType type) {
        this.type = type;
    }

    /** @param boundsShowNaN whether a NaN would be the chunk's maximum */
    void add(StoredChunk chunk, boolean boundsShowNaN) {
        long count = chunk.metadata().getNum_values();
        values += count;
        nullsKnown &= chunk.nulls() >= 0;
        nulls += Math.max(0, chunk.nulls());
        if (count > Math.max(0, chunk.nulls())) {
            boolean isFloating = type == Primitive.FLOAT || type == Primitive.DOUBLE;
            boolean hidesNaN = isFloating && (chunk.nans() < 0 ? !boundsShowNaN : chunk.nans() > 0);
            JsonNode lowest = StoredBound.of(chunk, false, type);
            JsonNode highest = hidesNaN ? null : StoredBound.of(chunk, true, type);
            minimum = hasValues ? outermost(minimum, lowest, -1) : lowest;
            maximum = hasValues ? outermost(maximum, highest, 1) : highest;
            hasValues = true;
        }
    }

    /** States nothing unless the chunks have described each of the file's rows. */
    void putInto(FileStatistics statistics, Leaf leaf, long rows) {
        if (values == rows) {
            statistics.put(leaf, withZone(minimum), withZone(maximum), nullsKnown ? LongNode.valueOf(nulls) : null);
        }
    }

    private @Nullable JsonNode withZone(@Nullable JsonNode bound) {
        return bound != null && type == Primitive.TIMESTAMP ? TextNode.valueOf(bound.textValue() + "Z") : bound;
    }

    private static @Nullable JsonNode outermost(@Nullable JsonNode one, @Nullable JsonNode other, int direction) {
        if (one == null || other == null) {
            return null;
        }
        return Integer.signum(compare(one, other)) == -direction ? other : one;
    }

    private static int compare(JsonNode one, JsonNode other) {
        if (one.isNumber()) {
            return one.decimalValue().compareTo(other.decimalValue());
        }
        return Arrays.compareUnsigned(
                one.asText().getBytes(StandardCharsets.UTF_8), other.asText().getBytes(StandardCharsets.UTF_8));
    }
}
