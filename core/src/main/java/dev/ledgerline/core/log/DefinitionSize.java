package dev.ledgerline.core.log;

import dev.ledgerline.api.schema.ColumnHistory;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** About how much heap a definition takes, which can be twenty times its stored size. */
public final class DefinitionSize {
    /** A field and its name's string, or one value of its metadata. */
    private static final int NODE_BYTES = 96;

    private DefinitionSize() {}

    /** Of the definitions in a slot. */
    static long in(Slot slot) {
        long bytes = 0;
        for (Entry entry : slot.entries()) {
            if (entry instanceof Entry.Created created) {
                bytes += of(created.definition());
            } else if (entry instanceof Entry.Commit commit && commit.definition() != null) {
                bytes += of(commit.definition());
            }
        }
        return bytes;
    }

    /** Visits every field. */
    public static long of(TableDefinition definition) {
        ColumnHistory history = definition.history();
        return ofFields(definition.schema())
                + (history.revision() == 0 ? 0 : ofValue(history.formerNames()) + 2 * ofValue(history.dropped()));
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
            return NODE_BYTES
                    + items.stream().mapToLong(DefinitionSize::ofValue).sum();
        }
        return NODE_BYTES + (value instanceof String text ? 2L * text.length() : 0);
    }
}
