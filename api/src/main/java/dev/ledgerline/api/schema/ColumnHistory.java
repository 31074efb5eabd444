package dev.ledgerline.api.schema;

import dev.ledgerline.api.LedgerlineException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a table must remember of its {@link ColumnChanges}, since its files and clients still have the earlier columns.
 *
 * @param revision how many there have been
 * @param cameWithMapping whether the table had physical names before the first
 * @param droppedKeys how many keys of statistics have gone with their leaves. None is given out again
 * @param formerNames the key of the leaf that has given up each dotted name in lower case, or {@link #SEVERAL}
 * @param widenedIds the fields that files may hold in a narrower type
 * @param lateIds the fields that came after their struct
 */
public record ColumnHistory(
        int revision,
        boolean cameWithMapping,
        int droppedKeys,
        List<Dropped> dropped,
        Map<String, Integer> formerNames,
        List<Integer> widenedIds,
        List<Integer> lateIds) {

    /** The parent of a column. */
    public static final int TOP = 0;

    public static final int SEVERAL = -1;
    static final ColumnHistory NONE = new ColumnHistory(0, false, 0, List.of(), Map.of(), List.of(), List.of());

    /** A dropped field, or anything inside one. */
    public record Dropped(int parentId, int id, String physicalName) {}

    public ColumnHistory {
        if (Objects.isNull(formerNames)
                || Stream.<Collection<?>>of(dropped, formerNames.values(), widenedIds, lateIds)
                        .anyMatch(list -> Objects.isNull(list) || list.stream().anyMatch(Objects::isNull))
                || dropped.stream().map(Dropped::physicalName).anyMatch(Objects::isNull)
                || revision < 0
                || droppedKeys < 0
                || droppedKeys > dropped.size()) {
            throw LedgerlineException.badRequest(
                    "The \"history\" of \"fieldIds\" is not whole. Leave it out, or send it as a table gave it.");
        }
        dropped = List.copyOf(dropped);
        formerNames = Collections.unmodifiableMap(new TreeMap<>(formerNames));
        widenedIds = List.copyOf(widenedIds);
        lateIds = List.copyOf(lateIds);
    }

    public List<Dropped> droppedFrom(int parentId) {
        return dropped.stream().filter(field -> field.parentId == parentId).toList();
    }
}
