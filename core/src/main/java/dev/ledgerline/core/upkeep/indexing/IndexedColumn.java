package dev.ledgerline.core.upkeep.indexing;

import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Facet;
import dev.ledgerline.core.condition.Facet.Aspect;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.AdoptedColumn;
import dev.ledgerline.core.log.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A column of a table as an index sees it: by its bounds, its null count or its partition value.
 *
 * @param name for people
 */
public record IndexedColumn(String name, FacetStreams streams) {
    /** As in {@link AdoptedColumn#id}. It holds the key of the column's statistics, which no later column gets. */
    public String id() {
        return streams.toString();
    }

    /** Those that the table has declared, and then those that it has adopted and still has. */
    public static List<IndexedColumn> of(TableState state) {
        if (!state.exists()) {
            return List.of();
        }
        List<AdoptedColumn> adopted = state.upkeep().adopted();
        Map<String, IndexedColumn> known = adopted.isEmpty() ? Map.of() : byId(state.definition());
        return Stream.concat(
                        declaredIn(state.definition()).stream(),
                        adopted.stream().flatMap(column -> Stream.ofNullable(known.get(column.id()))))
                .distinct()
                .toList();
    }

    public static List<FacetStreams> streamsOf(TableState state) {
        return of(state).stream().map(IndexedColumn::streams).toList();
    }

    public static List<IndexedColumn> declaredIn(TableDefinition table) {
        return table.indexLeaves().stream()
                .flatMap(leaf -> viewsOf(leaf, table).limit(1))
                .toList();
    }

    /** All that a plan could ask for. */
    static Map<String, IndexedColumn> byId(TableDefinition table) {
        return table.leaves().stream()
                .flatMap(leaf -> viewsOf(leaf, table))
                .distinct()
                .collect(Collectors.toMap(IndexedColumn::id, column -> column));
    }

    /** The one that comparisons use comes first. */
    private static Stream<IndexedColumn> viewsOf(Leaf leaf, TableDefinition table) {
        int place = leaf.path().size() == 1 ? table.partitionBy().indexOf(leaf.name()) : -1;
        Stream<Aspect> aspects = place >= 0
                ? Stream.of(Aspect.PARTITION_VALUE, Aspect.NULL_PARTITION)
                : Stream.of(Aspect.VALUES, Aspect.NULL_COUNT, Aspect.NOT_ALL_NULL);
        return aspects.filter(aspect -> aspect != Aspect.VALUES || leaf.type().isScalar())
                .map(aspect -> new Facet(aspect, place >= 0 ? place : leaf.ordinal(), leaf.type(), leaf.name()))
                .flatMap(FacetStreams::variantsOf)
                .map(streams -> new IndexedColumn(leaf.name(), streams));
    }
}
