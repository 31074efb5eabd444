package dev.ledgerline.trino;

import dev.ledgerline.client.LedgerlineClient;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.transaction.IsolationLevel;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** One catalog on one node of Trino. */
final class LedgerlineConnector implements Connector {
    private enum Transaction implements ConnectorTransactionHandle {
        READ_ONLY
    }

    private final LedgerlineClient client;
    private final ScannedTables tables;
    private final ConnectorContext context;
    private final TrinoTypes types;
    private final ExecutorService background = Executors.newThreadPerTaskExecutor(task -> {
        Thread thread = Thread.ofVirtual().name("ledgerline-read").unstarted(task);
        thread.setContextClassLoader(LedgerlineConnector.class.getClassLoader());
        return thread;
    });

    LedgerlineConnector(LedgerlineClient client, ConnectorContext context) {
        this.client = client;
        this.tables = new ScannedTables(client);
        this.context = context;
        this.types = new TrinoTypes(context.getTypeManager().getTypeOperators());
    }

    @Override
    public ConnectorTransactionHandle beginTransaction(IsolationLevel isolation, boolean readOnly, boolean autoCommit) {
        IsolationLevel.checkConnectorSupports(IsolationLevel.REPEATABLE_READ, isolation);
        return Transaction.READ_ONLY;
    }

    /** Trino calls this once for each transaction. */
    @Override
    public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
        return new LedgerlineMetadata(client, tables, types);
    }

    @Override
    public ConnectorSplitManager getSplitManager() {
        return (transaction, session, table, dynamicColumns, constraint) -> new SplitSource(
                tables,
                ((TableScan) table).narrowedTo(KeptFilter.bounds(constraint)),
                MissedZero.byFilter(constraint),
                dynamicColumns.stream().anyMatch(column -> ((TableColumn) column).isTestedByScan()),
                context.getNodeManager().getWorkerNodes().size(),
                background);
    }

    @Override
    public ConnectorPageSourceProvider getPageSourceProvider() {
        return new PageSources(tables, types, background);
    }

    @Override
    public void shutdown() {
        background.shutdownNow();
        client.close();
    }
}
