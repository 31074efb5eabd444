package dev.ledgerline.api.schema;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives ids and keys to the fields of a schema that have none yet. A definition without {@link FieldIds} is numbered by
 * this class whenever it is read, so the rules are part of the stored format.
 *
 * <p>An id from Delta Lake's column mapping is kept. Without any, columns count from 1, which is what Iceberg's generic
 * reader assumes of a file without ids. All else is numbered depth first, far above. Keys count from 0.
 */
final class Numbering {
    /** Past every position, and past the ids under which imported files still hold columns that Delta dropped. */
    static final int MADE_UP_IDS = 1 << 30;

    private static final FieldIds NONE = new FieldIds(List.of(), List.of(), 0, MADE_UP_IDS, null);

    private final FieldIds before;
    private final boolean byPosition;
    private final Set<Integer> taken;
    private final List<Integer> ids = new ArrayList<>();
    private final List<Integer> keys = new ArrayList<>();
    private int lastColumnId;
    private int lastNestedId;
    private int nextKey;

    private Numbering(FieldIds before, List<Field> schema) {
        int greatestKept = Fields.greatestMappingId(schema);
        this.before = before;
        byPosition = before.ids().isEmpty() ? greatestKept == 0 : before.lastColumnId() > 0;
        taken = new HashSet<>(before.idsEverUsed());
        lastColumnId = before.lastColumnId();
        lastNestedId = Math.max(before.lastNestedId(), greatestKept);
        nextKey = before.keyCount();
    }

    /** Those of a table that is created with this schema. */
    static FieldIds of(List<Field> schema) {
        return grown(NONE, List.of(), schema);
    }

    /** Those of a table whose schema becomes {@code wider}. Its fields are found there by name. */
    static FieldIds grown(FieldIds before, List<Field> schema, List<Field> wider) {
        Numbering numbering = new Numbering(before, wider);
        numbering.fields(wider, before.nodesOf(schema), true, true);
        return new FieldIds(
                numbering.ids, numbering.keys, numbering.lastColumnId, numbering.lastNestedId, before.history());
    }

    private void fields(List<Field> fields, List<FieldNode> known, boolean areColumns, boolean hasStatistics) {
        Map<String, FieldNode> byName = new HashMap<>();
        known.forEach(node -> byName.put(node.field().name(), node));
        for (Field field : fields) {
            FieldNode old = byName.get(field.name());
            ids.add(old != null ? old.id() : newId(field, areColumns));
            if (hasStatistics && !(field.type() instanceof DataType.Struct)) {
                keys.add(old != null ? old.statisticsKey() : nextKey++);
            }
            Map<?, ?> kept = field.metadata().get(Field.MEMBER_IDS_KEY) instanceof Map<?, ?> map ? map : Map.of();
            inside(field.type(), old, hasStatistics, path -> kept.get(field.physicalName() + path));
        }
    }

    /** @param kept gives Delta's id, if any, of the member at a path such as {@code .element.key} */
    private void inside(
            DataType type, @Nullable FieldNode old, boolean hasStatistics, Function<String, @Nullable Object> kept) {
        List<FieldNode> known = old == null ? List.of() : old.children();
        if (type instanceof DataType.Struct struct) {
            fields(struct.fields(), known, false, hasStatistics);
            return;
        }
        List<Field> members = FieldNode.fieldsIn(type);
        for (int i = 0; i < members.size(); i++) {
            String step = "." + members.get(i).name();
            FieldNode member = i < known.size() ? known.get(i) : null;
            ids.add(member != null ? member.id() : newMemberId(kept.apply(step)));
            inside(members.get(i).type(), member, false, path -> kept.apply(step + path));
        }
    }

    private int newId(Field field, boolean isColumn) {
        if (tryKeep(field.mappingId())) {
            return field.mappingId();
        } else if (!isColumn || !byPosition) {
            return madeUp();
        }
        do {
            lastColumnId++;
        } while (!taken.add(lastColumnId));
        return lastColumnId;
    }

    /** A member uses up a number even if it keeps its own. */
    private int newMemberId(@Nullable Object kept) {
        if (kept instanceof Number id && tryKeep(id.intValue())) {
            lastNestedId++;
            return id.intValue();
        }
        return madeUp();
    }

    private boolean tryKeep(int id) {
        boolean wasGivenOut = id <= before.lastColumnId() || (id > MADE_UP_IDS && id <= before.lastNestedId());
        return !wasGivenOut && taken.add(id);
    }

    private int madeUp() {
        do {
            lastNestedId++;
        } while (!taken.add(lastNestedId));
        return lastNestedId;
    }
}
