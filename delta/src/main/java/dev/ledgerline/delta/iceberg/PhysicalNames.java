package dev.ledgerline.delta.iceberg;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.delta.iceberg.FileShape.Stored;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg finds a field by its id, and Ledgerline by one name that all files have for it. So each field gets the name
 * under which most bytes hold it, and a file that differs is copied with another footer. Immutable.
 */
final class PhysicalNames {
    private final Map<Integer, String> byId = new HashMap<>();
    private final Set<Place> ofFields = new HashSet<>();
    private final boolean isMapped;

    /** Readers ignore the letter case. */
    private record Place(int parent, String name) {
        Place {
            name = name.toLowerCase(Locale.ROOT);
        }
    }

    private record Claim(int parent, int id, String name) {}

    /**
     * Chooses the names.
     *
     * @param bytes of the files of each shape
     * @param earlier the table, if it has files that these do not include
     */
    PhysicalNames(List<FieldNode> columns, Map<FileShape, Long> bytes, @Nullable TableDefinition earlier) {
        Map<Claim, Long> claims = new HashMap<>();
        bytes.forEach((shape, size) -> shape.fields()
                .forEach(field -> claims.merge(new Claim(field.parent(), field.id(), field.name()), size, Long::sum)));
        Set<Place> taken = new HashSet<>();
        if (earlier != null) {
            forEachField(
                    earlier.nodes(),
                    0,
                    (parent, field) -> give(parent, field.id(), field.field().physicalName()));
            taken.addAll(ofFields);
        } else {
            claims.keySet().stream()
                    .sorted(Comparator.<Claim>comparingLong(claim -> -claims.getOrDefault(claim, 0L))
                            .thenComparing(Claim::id)
                            .thenComparing(Claim::name))
                    .forEach(claim -> {
                        if (!byId.containsKey(claim.id)
                                && taken.add(new Place(claim.parent, claim.name))
                                && claim.id != FileShape.STRANGER) {
                            give(claim.parent, claim.id, claim.name);
                        }
                    });
        }
        // The earlier files of a mapped table may hold a dropped field under any name.
        boolean avoidsOwnNames = earlier != null && earlier.cameWithMapping();
        Set<Integer> renamed = new HashSet<>();
        forEachField(columns, 0, (parent, field) -> {
            if (!byId.containsKey(field.id())) {
                String name =
                        avoidsOwnNames ? "col-" + field.id() : field.field().name();
                give(parent, field.id(), firstFree(name, free -> taken.add(new Place(parent, free))));
            }
            if (!field.field().name().equals(byId.get(field.id()))) {
                renamed.add(field.id());
            }
        });
        isMapped = earlier != null
                ? earlier.cameWithMapping()
                : !renamed.isEmpty() || claims.keySet().stream().anyMatch(claim -> claim.id == FileShape.STRANGER);
    }

    private void give(int parent, int id, String name) {
        byId.put(id, name);
        ofFields.add(new Place(parent, name));
    }

    /** Null if the table needs no mapping. With one, columns that are added later get names that no file has. */
    @Nullable
    String of(int id) {
        return isMapped ? byId.get(id) : null;
    }

    /** Those that such a file must change, by their paths in it. */
    Map<List<String>, String> changesTo(FileShape shape) {
        Set<Place> used = new HashSet<>(ofFields);
        shape.fields().forEach(field -> used.add(new Place(field.parent(), field.name())));
        Map<List<String>, String> changes = new HashMap<>();
        for (Stored field : shape.fields()) {
            String name = byId.get(field.id());
            if (name == null && (!isMapped || ofFields.contains(new Place(field.parent(), field.name())))) {
                name = firstFree("dropped-" + field.name(), free -> used.add(new Place(field.parent(), free)));
            }
            if (name != null && !name.equals(field.name())) {
                changes.put(field.path(), name);
            }
        }
        return changes;
    }

    private static String firstFree(String name, Predicate<String> tryTake) {
        return Stream.iterate(name, last -> last + "_")
                .filter(tryTake)
                .findFirst()
                .orElseThrow();
    }

    private interface FieldAction {
        void accept(int parent, FieldNode field);
    }

    /** The members of lists and maps go by their places, and not by names. */
    private static void forEachField(List<FieldNode> fields, int parent, FieldAction action) {
        for (FieldNode field : fields) {
            action.accept(parent, field);
            forEachInside(field, action);
        }
    }

    private static void forEachInside(FieldNode node, FieldAction action) {
        if (node.field().type() instanceof DataType.Struct) {
            forEachField(node.children(), node.id(), action);
        } else {
            node.children().forEach(member -> forEachInside(member, action));
        }
    }
}
