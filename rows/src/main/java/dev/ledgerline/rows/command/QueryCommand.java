package dev.ledgerline.rows.command;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.AtOptions;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.ExplanationText;
import dev.ledgerline.command.StandardOutput;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.query.OutputFormat;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.query.TablePlan;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "query")
final class QueryCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "SQL",
            description = "One SELECT in DuckDB's SQL. A table may be followed by AT (VERSION => 3) or "
                    + "AT (TIMESTAMP => '2026-12-01 08:00:00').")
    private String sql = "";

    @Option(names = "--format", paramLabel = "table|csv|json", description = "How to print rows; json is JSON Lines.")
    private OutputFormat format = OutputFormat.TABLE;

    @Option(names = "--explain", description = "Show each table's condition and what it prunes, and read no rows.")
    private boolean explain;

    @Mixin
    private AtOptions at = new AtOptions();

    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions();

    @Override
    public Integer call() throws IOException {
        try (LedgerlineClient client = coordinators.connect();
                Query query = new Rows(client).query(sql, at.at())) {
            if (explain) {
                explain(query, client);
                return 0;
            }
            Writer out =
                    new BufferedWriter(new OutputStreamWriter(new StandardOutput(), StandardCharsets.UTF_8), 1 << 16);
            // On standard error, so that standard output holds nothing but rows.
            for (Query.FilesRead read : query.print(format, out)) {
                long live = read.plan().info().liveFiles();
                System.err.printf(
                        Locale.ROOT,
                        "%s: read %,d of %s, skipped %,d.%n",
                        title(read.plan()),
                        read.files(),
                        count(live, "file"),
                        live - read.files());
            }
        }
        return 0;
    }

    private static void explain(Query query, LedgerlineClient client) throws IOException {
        query.check();
        for (TablePlan plan : query.plans()) {
            String levels = ExplanationText.of(plan.in(client).explain(plan.request()));
            StandardOutput.print(title(plan) + ", where " + plan.condition() + "\n" + levels + "\n");
        }
    }

    private static String title(TablePlan plan) {
        return plan.table() + " at version " + plan.info().version();
    }
}
