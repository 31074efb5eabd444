package dev.ledgerline.api.schema;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import dev.ledgerline.api.schema.ColumnHistory.Dropped;
import dev.ledgerline.api.schema.DataType.Struct;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Applies {@link ColumnChanges} to one definition. Fields keep their ids, their keys and their names in data files. */
final class SchemaEdit {
    private final TableDefinition table;
    private final ColumnHistory before;
    private final List<FieldNode> columns;
    private final StoredNames storedNames;

    // By field id.
    private final Map<Integer, String> names;
    private final Map<Integer, DataType> types;
    private final Map<Integer, List<Field>> additions;
    private final Set<Integer> drops = new HashSet<>();

    private final List<Dropped> dropped;

    SchemaEdit(TableDefinition table, ColumnChanges changes, String tableId) {
        this.table = table;
        before = table.history();
        columns = table.nodes();
        storedNames = new StoredNames(table, tableId);
        dropped = new ArrayList<>(before.dropped());
        changes.drop().forEach(name -> drops.add(find(name).id()));
        names = byId(changes.rename());
        types = byId(changes.widen());
        additions = byId(changes.addFields());
    }

    TableDefinition result() {
        List<FieldNode> kept = edited(columns, ColumnHistory.TOP);

        FieldIds old = table.numbers();
        List<FieldNode> all = kept.stream().flatMap(FieldNode::all).toList();
        List<Integer> keys = all.stream()
                .map(FieldNode::statisticsKey)
                .filter(key -> key != FieldNode.NO_KEY)
                .toList();
        Map<Integer, String> leafNames = new HashMap<>();
        collectNames(kept, "", leafNames);
        ColumnHistory history = history(leafNames, List.of());
        List<Field> schema =
                kept.stream().map(node -> withAdditions(node, history)).toList();
        SchemaRules.check(schema, table.partitionBy());

        FieldIds remaining = new FieldIds(
                all.stream().map(FieldNode::id).toList(), keys, old.lastColumnId(), old.lastNestedId(), history);
        FieldIds grown = Numbering.grown(remaining, fieldsOf(kept), schema);
        List<Integer> late = grown.nodesOf(schema).stream()
                .flatMap(FieldNode::all)
                .filter(struct -> additions.containsKey(struct.id()))
                .flatMap(struct -> struct.children().stream().map(FieldNode::id))
                .filter(id -> !remaining.ids().contains(id))
                .toList();

        UnaryOperator<List<String>> followed = listed -> table.leavesNamed(listed).stream()
                .flatMap(leaf -> Stream.ofNullable(leafNames.get(leaf.ordinal())))
                .toList();
        return new TableDefinition(
                        schema,
                        table.partitionBy(),
                        table.checkpointInterval(),
                        table.retention(),
                        table.keyRetention(),
                        table.root(),
                        withClustering(followed),
                        grown.with(history(leafNames, late)),
                        followed.apply(table.indexColumns()),
                        followed.apply(table.keyColumns()))
                .requireSeparateStorage();
    }

    private Map<String, String> withClustering(UnaryOperator<List<String>> followed) {
        List<String> was = table.upkeep().clusterBy().stream().map(Field::name).toList();
        List<String> now = followed.apply(was);
        Map<String, String> properties = new HashMap<>(table.properties());
        if (!now.equals(was)) {
            properties.compute(UpkeepSettings.CLUSTER_BY, (key, old) -> now.isEmpty() ? null : String.join(",", now));
        }
        return properties;
    }

    /** @param leafNames by their keys, the new names of the leaves that stay */
    private ColumnHistory history(Map<Integer, String> leafNames, List<Integer> late) {
        Map<String, Integer> formerNames = new HashMap<>(before.formerNames());
        for (Leaf leaf : table.leaves()) {
            if (!leaf.name().equalsIgnoreCase(leafNames.get(leaf.ordinal()))) {
                formerNames.merge(
                        leaf.name().toLowerCase(Locale.ROOT),
                        leaf.ordinal(),
                        (one, other) -> one.equals(other) ? one : ColumnHistory.SEVERAL);
            }
        }
        Set<Integer> widened = new TreeSet<>(before.widenedIds());
        widened.addAll(types.keySet());
        return new ColumnHistory(
                before.revision() + 1,
                table.cameWithMapping(),
                table.keyCount() - leafNames.size(),
                dropped,
                formerNames,
                List.copyOf(widened),
                Stream.concat(before.lateIds().stream(), late.stream()).toList());
    }

    private static void collectNames(List<FieldNode> nodes, String prefix, Map<Integer, String> byKey) {
        for (FieldNode node : nodes) {
            if (node.field().type() instanceof Struct) {
                collectNames(node.children(), prefix + node.field().name() + ".", byKey);
            } else {
                byKey.put(node.statisticsKey(), prefix + node.field().name());
            }
        }
    }

    private List<FieldNode> edited(List<FieldNode> siblings, int parentId) {
        List<FieldNode> kept = new ArrayList<>();
        for (FieldNode node : siblings) {
            if (drops.contains(node.id())) {
                drop(node, parentId);
            } else {
                kept.add(edited(node));
            }
        }
        return kept;
    }

    private void drop(FieldNode node, int parentId) {
        if (Stream.of(names, types, additions).anyMatch(changes -> changes.containsKey(node.id()))) {
            throw badRequest("'" + node.field().name() + "' cannot be both dropped and changed. Leave one out.");
        }
        dropped.add(new Dropped(parentId, node.id(), node.field().physicalName()));
        node.children().forEach(child -> drop(child, node.id()));
    }

    private FieldNode edited(FieldNode node) {
        Field field = node.field();
        List<FieldNode> children = node.children();
        DataType wider = types.get(node.id());
        if (wider != null && !field.type().widensTo(wider)) {
            throw badRequest(
                    ("'%s' cannot change from %s to %s. A whole number can become a longer one, a float a double,"
                                    + " and a decimal one of more digits and the same scale. For another type, add a new column.")
                            .formatted(field.name(), field.type(), wider));
        } else if (wider != null) {
            field = field.withType(wider);
        } else if (field.type() instanceof Struct) {
            children = edited(children, node.id());
            // Engines that find none of a struct's fields in a file take the struct itself for null.
            if (children.stream().map(FieldNode::id).allMatch(before.lateIds()::contains)) {
                throw badRequest("The struct '" + field.name()
                        + "' must keep one of the fields that it began with. Keep one, or drop the struct.");
            }
            field = field.withType(new Struct(fieldsOf(children)));
        }
        String name = names.get(node.id());
        return new FieldNode(
                name == null ? field : storedNames.renamed(field, name), node.id(), node.statisticsKey(), children);
    }

    private Field withAdditions(FieldNode node, ColumnHistory history) {
        List<Field> added = additions.get(node.id());
        if (node.field().type() instanceof Struct) {
            List<Field> fields = new ArrayList<>();
            node.children().forEach(child -> fields.add(withAdditions(child, history)));
            fields.addAll(storedNames.fresh(Objects.requireNonNullElse(added, List.of()), fields, node.id(), history));
            return node.field().withType(new Struct(fields));
        } else if (added != null) {
            throw badRequest("'%s' is a %s, and only a struct can gain a field."
                    .formatted(node.field().name(), node.field().type()));
        }
        return node.field();
    }

    private static List<Field> fieldsOf(List<FieldNode> nodes) {
        return nodes.stream().map(FieldNode::field).toList();
    }

    private <T> Map<Integer, T> byId(Map<String, T> byName) {
        Map<Integer, T> byId = new HashMap<>();
        byName.forEach((name, change) -> {
            if (byId.put(find(name).id(), change) != null) {
                throw badRequest("The change names the column " + name + " twice.");
            }
        });
        return byId;
    }

    /** The one column or field that has this name. */
    static FieldNode only(String name, List<FieldNode> columns) {
        List<FieldNode> found = new ArrayList<>();
        find(name, columns, found);
        if (found.isEmpty()) {
            throw badRequest("The table has no column " + name + ". Name it as the schema does before this change, and"
                    + " a struct's field as STRUCT.FIELD. What lies inside an array or a map cannot be changed.");
        } else if (found.size() > 1) {
            throw badRequest(name + " can mean several fields. Put each step of its name in double quotes.");
        }
        return found.get(0);
    }

    private FieldNode find(String name) {
        FieldNode node = only(name, columns);
        if (table.partitionBy().contains(node.field().name()) && columns.contains(node)) {
            throw badRequest("The column " + name + " partitions the table, and so cannot be renamed, dropped or"
                    + " widened. Copy the rows into a new table instead.");
        }
        return node;
    }

    private static void find(String name, List<FieldNode> siblings, List<FieldNode> found) {
        for (FieldNode node : siblings) {
            for (String step : List.of(
                    node.field().name(), ColumnChanges.quoted(node.field().name()))) {
                if (name.equalsIgnoreCase(step)) {
                    found.add(node);
                } else if (node.field().type() instanceof Struct
                        && name.regionMatches(true, 0, step + ".", 0, step.length() + 1)) {
                    find(name.substring(step.length() + 1), node.children(), found);
                }
            }
        }
    }
}
