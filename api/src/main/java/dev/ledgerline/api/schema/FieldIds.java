package dev.ledgerline.api.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.LedgerlineException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The numbers by which data files and statistics know a table's fields. They stand beside the schema, so that a schema
 * which is read back equals the one that was sent.
 *
 * @param ids of each {@link FieldNode}, depth first
 * @param statisticsKeys of each {@link Leaf}, depth first
 * @param lastColumnId the last id that went to a column by position, or 0 under column mapping
 * @param lastNestedId the last id that was made up for anything else
 * @param history null until an existing column has been changed
 */
public record FieldIds(
        List<Integer> ids,
        List<Integer> statisticsKeys,
        int lastColumnId,
        int lastNestedId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ColumnHistory history) {
    /** Runs hold a key in 16 bits. */
    private static final int MAX_KEYS = 1 << 16;

    public FieldIds {
        if (Objects.isNull(ids) || Objects.isNull(statisticsKeys) || holdsNull(ids) || holdsNull(statisticsKeys)) {
            throw misfit();
        }
        ids = List.copyOf(ids);
        statisticsKeys = List.copyOf(statisticsKeys);
    }

    private static boolean holdsNull(List<Integer> numbers) {
        return numbers.stream().anyMatch(Objects::isNull);
    }

    FieldIds with(ColumnHistory other) {
        return new FieldIds(ids, statisticsKeys, lastColumnId, lastNestedId, other);
    }

    /** How many keys have been given out. */
    int keyCount() {
        return statisticsKeys.size() + (history == null ? 0 : history.droppedKeys());
    }

    /** The ids, and then those of the dropped fields. */
    public List<Integer> idsEverUsed() {
        List<Integer> all = new ArrayList<>(ids);
        if (history != null) {
            history.dropped().forEach(field -> all.add(field.id()));
        }
        return all;
    }

    /** The columns of the schema that these numbers belong to. */
    List<FieldNode> nodesOf(List<Field> schema) {
        Iterator<Integer> id = ids.iterator();
        Iterator<Integer> key = statisticsKeys.iterator();
        List<FieldNode> columns = nodes(schema, true, id, key);
        if (id.hasNext() || key.hasNext()) {
            throw misfit();
        }
        return columns;
    }

    void requireFit(List<Field> schema) {
        nodesOf(schema);
        if (keyCount() > MAX_KEYS) {
            throw LedgerlineException.tooLarge(
                    "A table can have " + MAX_KEYS + " columns in its life, counting the dropped ones.");
        }
        List<Integer> used = idsEverUsed();
        if (Set.copyOf(used).size() < used.size()
                || used.stream().anyMatch(id -> id < 1)
                || Set.copyOf(statisticsKeys).size() < statisticsKeys.size()
                || statisticsKeys.stream().anyMatch(key -> key < 0 || key >= keyCount())
                || lastColumnId < 0
                || lastNestedId < Numbering.MADE_UP_IDS) {
            throw misfit();
        }
    }

    private static List<FieldNode> nodes(
            List<Field> fields, boolean hasStatistics, Iterator<Integer> ids, Iterator<Integer> keys) {
        List<FieldNode> nodes = new ArrayList<>();
        for (Field field : fields) {
            boolean isStruct = field.type() instanceof DataType.Struct;
            nodes.add(new FieldNode(
                    field,
                    next(ids),
                    hasStatistics && !isStruct ? next(keys) : FieldNode.NO_KEY,
                    nodes(FieldNode.fieldsIn(field.type()), hasStatistics && isStruct, ids, keys)));
        }
        return nodes;
    }

    private static int next(Iterator<Integer> numbers) {
        if (!numbers.hasNext()) {
            throw misfit();
        }
        return numbers.next();
    }

    private static LedgerlineException misfit() {
        return LedgerlineException.badRequest(
                "\"fieldIds\" does not fit the schema. Leave it out, or send it as a table of this schema gave it.");
    }
}
