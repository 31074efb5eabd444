package dev.ledgerline.core.state;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.snapshot.LiveRun;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** About how much heap a state takes. */
public final class StateSize {
    /** A field and its name's string, or one value of its metadata. */
    private static final int NODE_BYTES = 96;

    /** A run's reference and its dead rows, a merge, or an entry of a map. */
    private static final int ITEM_BYTES = 256;

    private StateSize() {}

    /** All but its definition, which its later states share. */
    public static long ofChangingParts(TableState state) {
        Layout layout = state.layout();
        long items = (long) layout.files().runs().size()
                + layout.removals().size()
                + layout.keys().size()
                + layout.claims().size()
                + state.merges().size()
                + (state.identity() == null ? 0 : state.identity().keys().size());
        long bytes = layout.tailBytes() + ITEM_BYTES * items;
        for (LiveRun run : layout.files().runs()) {
            bytes += run.dead().recent().getLongSizeInBytes();
        }
        for (String app : state.epochs().keySet()) {
            bytes += NODE_BYTES + app.length();
        }
        return bytes;
    }

    /** Visits every field. */
    public static long of(TableDefinition definition) {
        return ofFields(definition.schema());
    }

    private static long ofFields(List<Field> fields) {
        long bytes = 0;
        for (Field field : fields) {
            bytes += ofValue(field.name())
                    + ofType(field.type())
                    + (field.metadata().isEmpty() ? 0 : ofValue(field.metadata()));
        }
        return bytes;
    }

    private static long ofType(DataType type) {
        if (type instanceof DataType.Struct struct) {
            return NODE_BYTES + ofFields(struct.fields());
        } else if (type instanceof DataType.Array array) {
            return NODE_BYTES + ofType(array.elementType());
        } else if (type instanceof DataType.Map map) {
            return NODE_BYTES + ofType(map.keyType()) + ofType(map.valueType());
        }
        return 0;
    }

    private static long ofValue(@Nullable Object value) {
        if (value instanceof Map<?, ?> map) {
            return NODE_BYTES + ofValue(map.keySet()) + ofValue(map.values());
        } else if (value instanceof Collection<?> items) {
            return NODE_BYTES + items.stream().mapToLong(StateSize::ofValue).sum();
        }
        return NODE_BYTES + (value instanceof String text ? 2L * text.length() : 0);
    }
}
