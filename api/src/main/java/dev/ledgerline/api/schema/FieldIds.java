package dev.ledgerline.api.schema;

import dev.ledgerline.api.LedgerlineException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The numbers by which data files and statistics know a table's fields. They stand beside the schema, so that a schema
 * which is read back equals the one that was sent.
 *
 * @param ids of each {@link FieldNode}, depth first
 * @param statisticsKeys of each {@link Leaf}, depth first
 * @param lastColumnId the last id that went to a column by position, or 0 under column mapping
 * @param lastNestedId the last id that was made up for anything else
 */
public record FieldIds(List<Integer> ids, List<Integer> statisticsKeys, int lastColumnId, int lastNestedId) {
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
        Set<Integer> keys = Set.copyOf(statisticsKeys);
        if (Set.copyOf(ids).size() < ids.size()
                || ids.stream().anyMatch(id -> id < 1)
                || !IntStream.range(0, statisticsKeys.size()).allMatch(keys::contains)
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
