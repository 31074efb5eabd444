package dev.ledgerline.peers;

import dev.ledgerline.bench.parts.Figure;
import java.util.List;

/** One system's way through the steps. */
interface Contestant {
    /** Returns no figures for a step that the system does not have. Throws if an answer is wrong. */
    List<Figure> run(Step step);

    enum Name {
        LEDGERLINE("Ledgerline"),
        KERNEL("Delta Kernel"),
        SPARK("Delta Spark"),
        ICEBERG("Iceberg"),
        DUCKDB("DuckDB"),
        POSTGRESQL("PostgreSQL");

        final String title;

        Name(String title) {
            this.title = title;
        }

        Contestant in(Scenario scenario) {
            return switch (this) {
                case LEDGERLINE -> new LedgerlineSteps(scenario);
                case KERNEL -> new FormatSteps(scenario, new KernelTable(scenario));
                case SPARK -> new FormatSteps(scenario, new SparkTable(scenario));
                case ICEBERG -> new FormatSteps(scenario, new IcebergTable(scenario));
                case DUCKDB -> new DuckDbSteps(scenario);
                case POSTGRESQL -> new PostgresSteps(scenario);
            };
        }

        /** Iceberg gathers a commit's files on the heap, at about 12 kB each. Spark caches the whole state. */
        long heapMebibytes(Step step, Scenario scenario) {
            if (step == Step.BUILD || step == Step.SERVED_PLANS || this == LEDGERLINE) {
                return 8_000;
            }
            if (this == SPARK) {
                return 12_000 + scenario.spec().files() / 250;
            }
            return this == ICEBERG && step == Step.MERGE ? 2_000 + scenario.mergeFiles() / 45 : 800;
        }
    }
}
