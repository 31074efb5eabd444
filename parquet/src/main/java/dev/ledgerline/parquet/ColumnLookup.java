package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether Iceberg finds the same columns in a file as Ledgerline does. Ledgerline goes by name, in any letter
 * case. Iceberg goes by field id if the file has even one, and otherwise by exact name; what it does not find is null.
 * Its readers that ignore the name mapping number the columns of a file without ids from 1. Immutable.
 */
public final class ColumnLookup {
    private final Set<Integer> ids = new HashSet<>();
    private final Expected row;
    private final List<Expected> columns;

    /**
     * A field of the table, or a member of a list or map.
     *
     * @param mustBeFound false where a miss need not stop every plan: a partition column's value comes with the task, and
     *     a member with another id is a hazard of its column alone
     */
    private record Expected(
            int id,
            String name,
            DataType type,
            boolean mustBeFound,
            Map<String, Expected> fields,
            List<Expected> members) {}

    /**
     * The positions in the table of the columns that some readers would get wrong in a file. Nobody changes the sets.
     *
     * @param misplaced those that a reader by position would
     * @param absent the partition columns that the file does not hold
     * @param narrowIds the ids of the long and double fields that it holds in 32 bits, and of the decimals that it
     *     holds with fewer digits
     * @param lackedIds those of the fields, at any depth, that it does not hold
     * @param hazards what readers would, although they find the column
     */
    public record Gaps(
            BitSet misplaced,
            BitSet absent,
            Set<Integer> narrowIds,
            Set<Integer> lackedIds,
            List<Hazard> hazards,
            boolean hasIds) {
        private static final int HAZARD_BYTES = 512;
        private static final int ID_BYTES = 24;

        public Gaps with(List<Hazard> others) {
            return new Gaps(misplaced, absent, narrowIds, lackedIds, others, hasIds);
        }

        public long bytes() {
            return ((long) misplaced.size() + absent.size()) / Byte.SIZE
                    + (long) ID_BYTES * (narrowIds.size() + lackedIds.size())
                    + (long) HAZARD_BYTES * hazards.size();
        }
    }

    public ColumnLookup(TableDefinition table) {
        Map<String, Expected> fields = fields(table.nodes(), table.partitionBy());
        row = new Expected(0, "", new DataType.Struct(table.schema()), false, fields, List.of());
        columns = table.schema().stream()
                .map(column -> fields.get(column.physicalName()))
                .toList();
    }

    /**
     * Gives a new file's fields their ids. A file that holds a field which the table lacks gets none at all: the table
     * may gain that field, and Iceberg would then not find it among others that have ids.
     */
    void assignIds(FileColumn file) {
        IdentityHashMap<FileColumn, Expected> byName = new IdentityHashMap<>();
        pair(file, row, byName);
        byName.remove(file);
        if (file.descendants().allMatch(part -> !part.children().isEmpty() || byName.containsKey(part))) {
            byName.forEach((part, expected) -> part.element().setField_id(expected.id));
        }
    }

    /** Whether Iceberg would get anything wrong by the file's ids. */
    public boolean hasForeignIds(FileColumn file) {
        List<Hazard> members = new ArrayList<>();
        findForeignMembers(file, members);
        return misreading(file).isPresent() || !members.isEmpty();
    }

    /** What Iceberg would get wrong by the file's ids, as the rest of a sentence that starts with the file's name. */
    public Optional<String> misreading(FileColumn file) {
        if (!file.hasIds()) {
            return Optional.empty();
        }
        IdentityHashMap<FileColumn, Expected> byName = new IdentityHashMap<>();
        pair(file, row, byName);
        return file.descendants()
                .map(column -> misreadById(column, byName.get(column)))
                .filter(Objects::nonNull)
                .findFirst();
    }

    public Gaps gaps(FileColumn file, List<Hazard> ofValues) {
        boolean byId = file.hasIds();
        List<Hazard> hazards = new ArrayList<>(ofValues);
        if (byId) {
            findForeignMembers(file, hazards);
        }
        BitSet absent = new BitSet();
        for (int i = 0; i < columns.size(); i++) {
            Expected column = columns.get(i);
            Predicate<FileColumn> isIt = stored -> byId
                    ? Objects.equals(stored.id(), column.id)
                    : stored.name().equals(column.name);
            absent.set(i, !column.mustBeFound && file.children().stream().noneMatch(isIt));
        }
        IdentityHashMap<FileColumn, Expected> byName = new IdentityHashMap<>();
        pair(file, row, byName);
        Set<Integer> lacked = new HashSet<>(ids);
        byName.values().forEach(found -> lacked.remove(found.id));
        return new Gaps(misplaced(file), absent, narrowIds(byName), Set.copyOf(lacked), hazards, byId);
    }

    private static Set<Integer> narrowIds(IdentityHashMap<FileColumn, Expected> byName) {
        Set<Integer> narrow = new HashSet<>();
        byName.forEach((part, expected) -> {
            Type stored = part.element().getType();
            if ((expected.type == DataType.Primitive.LONG || expected.type == DataType.Primitive.DOUBLE)
                    && (stored == Type.INT32 || stored == Type.FLOAT)) {
                narrow.add(expected.id);
            } else if (expected.type instanceof DataType.Decimal decimal
                    && part.element().isSetPrecision()
                    && part.element().getPrecision() < decimal.precision()) {
                narrow.add(expected.id);
            }
        });
        return Set.copyOf(narrow);
    }

    /** Partition columns count, since the Arrow reader takes them from the file. */
    private BitSet misplaced(FileColumn file) {
        BitSet misplaced = new BitSet();
        if (file.hasIds()) {
            return misplaced;
        }
        List<String> stored = file.children().stream().map(FileColumn::name).toList();
        Set<String> present = new HashSet<>(stored);
        for (int i = 0; i < columns.size(); i++) {
            Expected column = columns.get(i);
            boolean right = column.id <= stored.size()
                    ? stored.get(column.id - 1).equals(column.name) && !holdsStruct(column)
                    : !present.contains(column.name);
            misplaced.set(i, !right);
        }
        return misplaced;
    }

    /** Only whole columns are numbered by position, so no field of a struct is found. */
    private static boolean holdsStruct(Expected column) {
        return column.type instanceof DataType.Struct || column.members.stream().anyMatch(ColumnLookup::holdsStruct);
    }

    private @Nullable String misreadById(FileColumn column, @Nullable Expected expected) {
        if (expected != null && Objects.equals(column.id(), expected.id)) {
            return null;
        }
        if (expected != null && expected.mustBeFound) {
            return "has the Parquet field ids of another table ('%s' has %s there, and %d here)"
                    .formatted(column.name(), column.id() == null ? "none" : column.id(), expected.id);
        }
        return ids.contains(column.id())
                ? "has the Parquet field ids of another table ('%s' has %d there, which is another column's here)"
                        .formatted(column.name(), column.id())
                : null;
    }

    /** PyIceberg reads an array or a map as null if it has such a member. */
    private void findForeignMembers(FileColumn file, List<Hazard> found) {
        IdentityHashMap<FileColumn, Expected> byName = new IdentityHashMap<>();
        pair(file, row, byName);
        for (FileColumn column : file.children()) {
            for (FileColumn part : column.descendants().toList()) {
                Expected expected = byName.get(part);
                if (expected != null && part.id() != null && part.id() != expected.id) {
                    String problem =
                            "has the Parquet field ids of another table ('%s' in '%s' has %d there, and %d here)"
                                    .formatted(part.name(), column.name(), part.id(), expected.id);
                    found.add(new Hazard(columns.indexOf(byName.get(column)), false, Hazard.Cause.MEMBER_IDS, problem));
                    break;
                }
            }
        }
    }

    private static void pair(FileColumn column, Expected expected, IdentityHashMap<FileColumn, Expected> pairs) {
        pairs.put(column, expected);
        if (expected.type instanceof DataType.Struct) {
            for (FileColumn child : column.children()) {
                Expected field = expected.fields.get(child.name());
                if (field != null) {
                    pair(child, field, pairs);
                }
            }
            return;
        }
        List<FileColumn> members = expected.type instanceof DataType.Array ? column.listMembers() : column.mapMembers();
        for (int i = 0; i < Math.min(members.size(), expected.members.size()); i++) {
            pair(members.get(i), expected.members.get(i), pairs);
        }
    }

    private Map<String, Expected> fields(List<FieldNode> nodes, List<String> partitionBy) {
        Map<String, Expected> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (FieldNode node : nodes) {
            byName.put(
                    node.field().physicalName(),
                    expected(node, !partitionBy.contains(node.field().name())));
        }
        return byName;
    }

    private Expected expected(FieldNode node, boolean mustBeFound) {
        ids.add(node.id());
        DataType type = node.field().type();
        boolean isStruct = type instanceof DataType.Struct;
        return new Expected(
                node.id(),
                node.field().physicalName(),
                type,
                mustBeFound,
                isStruct ? fields(node.children(), List.of()) : Map.of(),
                isStruct
                        ? List.of()
                        : node.children().stream()
                                .map(member -> expected(member, false))
                                .toList());
    }
}
