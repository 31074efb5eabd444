package dev.ledgerline.trino;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Plan;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.FixedPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** On a worker, turns a split into pages. */
final class PageSources implements ConnectorPageSourceProvider {
    private final ScannedTables tables;
    private final TrinoTypes types;
    private final Executor background;

    PageSources(ScannedTables tables, TrinoTypes types, Executor background) {
        this.tables = tables;
        this.types = types;
        this.background = background;
    }

    @Override
    public ConnectorPageSource createPageSource(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorSplit split,
            ConnectorTableHandle table,
            Optional<ConnectorTableCredentials> credentials,
            List<ColumnHandle> handles,
            DynamicFilter joins,
            MemoryContext memory) {
        TableScan scan = (TableScan) table;
        List<TableColumn> columns =
                handles.stream().map(TableColumn.class::cast).toList();
        return Failures.translating(() -> scan.counts().isPresent()
                ? new FixedPageSource(List.of(new GroupCounts(scan, background).page(columns)))
                : rows(scan.narrowedTo(joins.getCurrentPredicate()), (RangeSplit) split, columns, joins, memory));
    }

    private ConnectorPageSource rows(
            TableScan scan, RangeSplit split, List<TableColumn> columns, DynamicFilter joins, MemoryContext memory) {
        TableDefinition table = scan.definition();
        try (Plan plan = tables.ask(
                scan, found -> found.plan(PlanRequest.where(split.where()), scan.version(), split.paths()))) {
            List<FilePiece> pieces = StreamSupport.stream(plan.spliterator(), false)
                    .flatMap(split::piecesOf)
                    .filter(piece -> scan.keepsPartition(piece.file().partitionValues(), table))
                    .toList();
            return new SplitPages(
                    new ReadAhead(scan.location(), pieces, background),
                    new FileReaders(table, columns, scan.filter(), types),
                    page -> Failures.translating(() -> requireNoMissedZero(page, columns, split, joins)),
                    memory);
        }
    }

    private static SourcePage requireNoMissedZero(
            SourcePage page, List<TableColumn> columns, RangeSplit split, DynamicFilter joins) {
        Stream.concat(split.missed().stream(), MissedZero.byJoins(joins).stream())
                .forEach(zero -> zero.requireAbsentFrom(page.getBlock(columns.indexOf(zero.column()))));
        return page;
    }
}
