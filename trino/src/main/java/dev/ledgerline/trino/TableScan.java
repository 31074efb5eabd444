package dev.ledgerline.trino;

import dev.ledgerline.api.At;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Summary;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.predicate.TupleDomain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A read of one version of one table, as Trino sends it between its nodes.
 *
 * @param id tells the table from a later one of the same name
 * @param definitionJson text, since Trino's Jackson does not see the plugin's serializers
 * @param filter is enforced on the columns that the log settles or the scan tests, and only prunes on the others
 * @param counts present if the scan gives a row for each group, in place of the table's rows
 */
public record TableScan(
        String name,
        String id,
        String location,
        long version,
        String definitionJson,
        TupleDomain<TableColumn> filter,
        Optional<Counts> counts)
        implements ConnectorTableHandle {

    /** A complete summary of the scan's files, and the partition columns to group it by. */
    public record Counts(List<TableColumn> groups, Summary summary) {}

    static TableScan of(String name, TableInfo table) {
        String definition = new String(Json.toBytes(table.definition()), StandardCharsets.UTF_8);
        return new TableScan(
                name, table.id(), table.location(), table.version(), definition, TupleDomain.all(), Optional.empty());
    }

    /** Parsed on each call. */
    TableDefinition definition() {
        try {
            return Json.mapper().readValue(definitionJson, TableDefinition.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    TableScan narrowedTo(TupleDomain<ColumnHandle> more) {
        TupleDomain<TableColumn> both = filter.intersect(more.transformKeys(TableColumn.class::cast));
        return new TableScan(name, id, location, version, definitionJson, both, counts);
    }

    TableScan counting(List<TableColumn> groups, Summary summary) {
        return new TableScan(
                name, id, location, version, definitionJson, filter, Optional.of(new Counts(groups, summary)));
    }

    PlanRequest request() {
        return PlanRequest.where(Conditions.toSql(filter)).at(At.version(version));
    }

    /** Enforces the filter, of which a plan's condition may say only a part. */
    boolean keepsPartition(Map<String, @Nullable String> values, TableDefinition table) {
        return !filter.isNone()
                && filter.getDomains().orElseThrow().entrySet().stream()
                        .filter(term -> term.getKey().isSettledByLog())
                        .allMatch(term -> term.getValue()
                                .includesNullableValue(term.getKey().valueIn(values, table)));
    }

    /** What {@code EXPLAIN} shows. */
    @Override
    public String toString() {
        String where = Conditions.toSql(filter);
        return name + "@" + version + (where == null ? "" : " where " + where)
                + (counts.isPresent() ? ", counted by the log" : "");
    }
}
