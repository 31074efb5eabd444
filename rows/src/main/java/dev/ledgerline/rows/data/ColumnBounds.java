package dev.ledgerline.rows.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.parquet.RawFooter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Combines one column's statistics over a file's row groups. What one group does not state, the file does not. */
final class ColumnBounds {
    private final DataType type;
    private final SchemaElement stored;
    private @Nullable JsonNode minimum;
    private @Nullable JsonNode maximum;
    private boolean hasValues;
    private long nulls;
    private boolean nullsKnown = true;

    ColumnBounds(DataType type, SchemaElement stored) {
        this.type = type;
        this.stored = stored;
    }

    void add(long rows, RawFooter.Chunk chunk) {
        long nullCount = chunk.nulls == null ? 0 : chunk.nulls;
        nullsKnown &= chunk.nulls != null;
        nulls += nullCount;
        if (rows > nullCount) {
            boolean mayHoldNaN = Types.isFloating(type) && !Objects.equals(chunk.nans, 0L);
            JsonNode lowest = StoredBound.of(chunk.minimum, stored, type);
            JsonNode highest = mayHoldNaN ? null : StoredBound.of(chunk.maximum, stored, type);
            minimum = hasValues ? outermost(minimum, lowest, -1) : lowest;
            maximum = hasValues ? outermost(maximum, highest, 1) : highest;
            hasValues = true;
        }
    }

    @Nullable
    JsonNode minimum() {
        return withZone(minimum);
    }

    @Nullable
    JsonNode maximum() {
        return withZone(maximum);
    }

    @Nullable
    JsonNode nullCount() {
        return nullsKnown ? LongNode.valueOf(nulls) : null;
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
