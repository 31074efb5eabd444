package dev.ledgerline.trino;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.LedgerlineClient;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.AggregateFunction;
import io.trino.spi.connector.AggregationApplicationResult;
import io.trino.spi.connector.Assignment;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.RelationColumnsMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.expression.ConnectorExpression;
import io.trino.spi.expression.Variable;
import io.trino.spi.predicate.TupleDomain;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables as one transaction sees them: each at the version that it had when it was first named. */
final class LedgerlineMetadata implements ConnectorMetadata {
    private final LedgerlineClient client;
    private final ScannedTables tables;
    private final TrinoTypes types;
    private final Map<SchemaTableName, String> fullNames = new ConcurrentHashMap<>();
    private final Map<String, Optional<TableScan>> newest = new ConcurrentHashMap<>();
    private final Map<TableScan, Boolean> hasFiles = new ConcurrentHashMap<>();

    LedgerlineMetadata(LedgerlineClient client, ScannedTables tables, TrinoTypes types) {
        this.client = client;
        this.tables = tables;
        this.types = types;
    }

    @Override
    public List<String> listSchemaNames(ConnectorSession session) {
        return Namespaces.used(namesInLowerCase());
    }

    @Override
    public List<SchemaTableName> listTables(ConnectorSession session, Optional<String> schema) {
        return namesInLowerCase().stream()
                .filter(name -> Namespaces.isListed(name)
                        && schema.map(Namespaces.of(name)::equals).orElse(true))
                .map(name -> new SchemaTableName(Namespaces.of(name), Namespaces.shortName(name)))
                .toList();
    }

    /** Trino gives every name in lower case. */
    private List<String> namesInLowerCase() {
        return Failures.translating(client::tables).stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .distinct()
                .toList();
    }

    @Override
    public @Nullable ConnectorTableHandle getTableHandle(
            ConnectorSession session,
            SchemaTableName table,
            Optional<ConnectorTableVersion> start,
            Optional<ConnectorTableVersion> end) {
        if (start.isPresent()) {
            throw new TrinoException(StandardErrorCode.NOT_SUPPORTED, "A range of versions cannot be read. Name one.");
        }
        ZoneId zone = session.getTimeZoneKey().getZoneId();
        return Failures.translating(() -> end.isPresent()
                        ? find(fullName(table), TimeTravel.at(end.get(), zone))
                        : newest.computeIfAbsent(fullName(table), name -> find(name, At.newest())))
                .orElse(null);
    }

    private String fullName(SchemaTableName table) {
        return fullNames.computeIfAbsent(
                table,
                spelled -> Namespaces.resolve(
                        Namespaces.levelsOf(table.getSchemaName()),
                        table.getTableName(),
                        name -> !client.tablesNamed(name).isEmpty()));
    }

    private Optional<TableScan> find(String name, At at) {
        List<String> spellings = client.tablesNamed(name);
        if (spellings.size() > 1) {
            throw LedgerlineException.badRequest(
                    "Trino cannot tell the tables " + spellings + " apart. Drop all but one.");
        }
        return spellings.stream()
                .findFirst()
                .map(exact -> TableScan.of(exact, client.table(exact).describe(at)));
    }

    @Override
    public Iterator<RelationColumnsMetadata> streamRelationColumns(
            ConnectorSession session, Optional<String> schema, UnaryOperator<Set<SchemaTableName>> visible) {
        return visible.apply(Set.copyOf(listTables(session, schema))).stream()
                .flatMap(table -> Failures.translating(() -> unlessDropped(table)).stream())
                .map(scan -> getTableMetadata(session, scan))
                .map(table -> RelationColumnsMetadata.forTable(table.getTable(), table.getColumns()))
                .iterator();
    }

    private Optional<TableScan> unlessDropped(SchemaTableName table) {
        try {
            return find(
                    Namespaces.fullName(Namespaces.levelsOf(table.getSchemaName()), table.getTableName()), At.newest());
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                return Optional.empty();
            }
            throw e;
        }
    }

    @Override
    public SchemaTableName getTableName(ConnectorSession session, ConnectorTableHandle table) {
        String name = ((TableScan) table).name();
        return Namespaces.isListed(name.toLowerCase(Locale.ROOT))
                ? new SchemaTableName(Namespaces.of(name), Namespaces.shortName(name))
                : new SchemaTableName(Namespaces.DEFAULT, name);
    }

    @Override
    public ConnectorTableMetadata getTableMetadata(ConnectorSession session, ConnectorTableHandle table) {
        TableDefinition definition = ((TableScan) table).definition();
        List<ColumnMetadata> columns = columnsOf(table)
                .map(column -> ColumnMetadata.builderFrom(column.metadata())
                        .setComment(definition.column(column.name()).map(Comments::of))
                        .build())
                .toList();
        return new ConnectorTableMetadata(
                getTableName(session, table), columns, Map.of(), Optional.ofNullable(Comments.of(definition)));
    }

    @Override
    public Map<String, ColumnHandle> getColumnHandles(ConnectorSession session, ConnectorTableHandle table) {
        return columnsOf(table)
                .collect(Collectors.toMap(column -> column.metadata().getName(), column -> column));
    }

    private Stream<TableColumn> columnsOf(ConnectorTableHandle table) {
        TableDefinition definition = ((TableScan) table).definition();
        List<Field> partitions = definition.partitionColumns();
        return definition.schema().stream()
                .map(field -> new TableColumn(field.name(), types.of(field.type()), partitions.contains(field)));
    }

    @Override
    public ColumnMetadata getColumnMetadata(ConnectorSession session, ConnectorTableHandle table, ColumnHandle column) {
        return ((TableColumn) column).metadata();
    }

    @Override
    public Optional<ConstraintApplicationResult<ConnectorTableHandle>> applyFilter(
            ConnectorSession session, ConnectorTableHandle table, Constraint constraint) {
        TableScan scan = (TableScan) table;
        TableScan narrowed = scan.narrowedTo(constraint.getSummary());
        ConnectorExpression rest = RealLists.withoutZeros(constraint.getExpression());
        if (scan.counts().isPresent()
                || (rest.equals(constraint.getExpression())
                        && (narrowed.equals(scan) || mayMissAnInfinity(scan, constraint)))) {
            return Optional.empty();
        }
        TupleDomain<ColumnHandle> left = constraint
                .getSummary()
                .filter((column, domain) ->
                        column instanceof TableColumn own && !own.isSettledByLog() && !own.isTestedByScan());
        return Optional.of(new ConstraintApplicationResult<>(narrowed, left, rest, false));
    }

    /** Trino keeps a filter as it was typed only if the connector takes no part of it. */
    private boolean mayMissAnInfinity(TableScan scan, Constraint filter) {
        return RealLists.droppedInfinities(filter.getSummary()).stream()
                .anyMatch(rows -> hasFiles.computeIfAbsent(scan.narrowedTo(rows), this::plansAnyFile));
    }

    private boolean plansAnyFile(TableScan scan) {
        SummaryRequest request = SummaryRequest.of(scan.request());
        return Failures.translating(() -> tables.ask(scan, found -> found.summary(request)))
                        .files()
                > 0;
    }

    /** Takes {@code count(*)} and {@code DISTINCT} if only partition columns filter and group them. */
    @Override
    public Optional<AggregationApplicationResult<ConnectorTableHandle>> applyAggregation(
            ConnectorSession session,
            ConnectorTableHandle table,
            List<AggregateFunction> aggregates,
            Map<String, ColumnHandle> assignments,
            List<List<ColumnHandle>> groupingSets) {
        TableScan scan = (TableScan) table;
        List<TableColumn> groups =
                groupingSets.getFirst().stream().map(TableColumn.class::cast).toList();
        List<TableColumn> used = new ArrayList<>(groups);
        scan.filter().getDomains().ifPresent(domains -> used.addAll(domains.keySet()));
        if (scan.counts().isPresent()
                || groupingSets.size() > 1
                || !aggregates.stream().allMatch(LedgerlineMetadata::countsAllRows)
                || !used.stream().allMatch(TableColumn::isSettledByLog)) {
            return Optional.empty();
        }
        SummaryRequest request = SummaryRequest.of(scan.request(), !used.isEmpty(), List.of(), List.of());
        Summary summary = Failures.translating(() -> tables.ask(scan, found -> found.summary(request)));
        if (!summary.complete()) {
            return Optional.empty();
        }
        Variable count = new Variable("count", TableColumn.COUNT.type());
        return Optional.of(new AggregationApplicationResult<>(
                scan.counting(groups, summary),
                Collections.nCopies(aggregates.size(), count),
                List.of(new Assignment(count.getName(), TableColumn.COUNT, count.getType())),
                Map.of(),
                false));
    }

    private static boolean countsAllRows(AggregateFunction function) {
        return function.getFunctionName().equals("count")
                && function.getArguments().isEmpty()
                && function.getFilter().isEmpty();
    }
}
