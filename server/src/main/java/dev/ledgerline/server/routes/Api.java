package dev.ledgerline.server.routes;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.upkeep.job.StatementBoard;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.readiness.PlanSamples;
import java.util.List;
import java.util.stream.Stream;

/** All routes under /v1. */
public final class Api {
    private Api() {}

    public static List<Route> routes(
            Ledger ledger,
            Resources resources,
            Admission lanes,
            VersionWatch watch,
            PlanSamples samples,
            StatementBoard statements) {
        Tables tables = new Tables(ledger, resources);
        ChangeReceiver receiver = new ChangeReceiver(tables, resources.cores(), lanes);
        return Stream.of(
                        new CommitRoutes(tables, receiver, lanes).routes(),
                        new PlanRoutes(tables, lanes, samples).routes(),
                        new SummaryRoutes(tables, lanes).routes(),
                        new TableRoutes(tables, lanes).routes(),
                        new MergeRoutes(tables, receiver, lanes).routes(),
                        new StatementRoutes(tables, statements, lanes).routes(),
                        new HistoryRoutes(tables, watch, lanes).routes(),
                        new UpkeepRoutes(tables, lanes).routes(),
                        new BackupRoutes(tables, lanes).routes())
                .flatMap(List::stream)
                .toList();
    }
}
