package dev.ledgerline.peers;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.Workload;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.rig.CpuSet;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/** PostgreSQL as a catalog that was tuned for the main job's small plans. */
final class PostgresSteps implements Contestant, ServedPlans.Server {
    private static final int ROWS_PER_COPY = 50_000;

    private interface Work<T> {
        T on(PostgresTable table) throws SQLException;
    }

    private interface Action {
        void on(PostgresTable table) throws SQLException;
    }

    private final Scenario scenario;
    private final Path data;
    private final Workload workload;
    private final BlockingDeque<PostgresTable> idle = new LinkedBlockingDeque<>();

    PostgresSteps(Scenario scenario) {
        this.scenario = scenario;
        this.data = scenario.folder().resolve("data");
        this.workload = new Workload(scenario.table(), ServedPlans.header(scenario.table()));
    }

    @Override
    public List<Figure> run(Step step) {
        if (step == Step.BUILD) {
            PostgresServer.initialize(data);
        } else if (step != Step.SERVED_PLANS) {
            return List.of();
        }
        try (PostgresServer server =
                new PostgresServer(data, step == Step.BUILD ? CpuSet.UNPINNED : scenario.cores())) {
            for (int client = 0; client <= ServedPlans.CLIENTS; client++) {
                PostgresTable table = new PostgresTable(scenario.table(), server.connect());
                table.execute("SET plan_cache_mode = force_generic_plan; SET enable_bitmapscan = off");
                idle.add(table);
            }
            if (step == Step.BUILD) {
                build();
                return List.of();
            }
            scenario.cores().others().pinThisProcess();
            return new ServedPlans(scenario.table(), this).measure(this::commit);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private void build() {
        perform(table -> table.create(ServedPlans.header(scenario.table()).baseVersion()));
        int copies = (int) (scenario.spec().rows() / ROWS_PER_COPY + 1);
        Threads.forEach(
                "copy",
                ServedPlans.CLIENTS,
                copies,
                copy -> perform(
                        table -> table.add(scenario.live((long) copy * ROWS_PER_COPY, (copy + 1L) * ROWS_PER_COPY))));
        perform(table -> table.execute("VACUUM (FREEZE, ANALYZE)"));
        List<String> indexes = PostgresTable.INDEXES;
        Threads.forEach(
                "index",
                indexes.size(),
                indexes.size(),
                index -> perform(table -> table.execute("CREATE INDEX ON files " + indexes.get(index))));
        perform(table -> table.execute("CHECKPOINT"));
    }

    @Override
    public ServedPlans.Planned plan(Query query) {
        return ask(table -> table.plan(query));
    }

    private long commit(long number) {
        return ask(table -> table.commit(workload.added(number), workload.removed(number)));
    }

    private void perform(Action action) {
        var unused = ask(table -> {
            action.on(table);
            return true;
        });
    }

    private <T> T ask(Work<T> work) {
        try {
            PostgresTable table = idle.take();
            try {
                return work.on(table);
            } finally {
                idle.push(table);
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        } catch (InterruptedException e) {
            throw Threads.interrupted(e);
        }
    }
}
