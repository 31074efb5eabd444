package dev.ledgerline.rows.command;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.api.LedgerlineException;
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
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "query")
final class QueryCommand implements Callable<Integer> {
    private static final long NOTEWORTHY_BYTES = 1 << 20;

    @Parameters(
            paramLabel = "SQL",
            description = "One SELECT in DuckDB's SQL. A table may be followed by AT (VERSION => 3) or "
                    + "AT (TIMESTAMP => '2026-12-01 08:00:00').")
    private String sql = "";

    @Option(
            names = "--format",
            paramLabel = "table|csv|json|parquet",
            description = "How to write rows; json is JSON Lines. By default, as --output's name ends, or else table.")
    private @Nullable Format format;

    @Option(names = "--output", paramLabel = "FILE", description = "Write the rows to this file, whole or not at all.")
    private @Nullable Path output;

    @Option(names = "--stats", description = "Tell the bytes and times also of a query that reads under 1 MiB.")
    private boolean stats;

    @Option(
            names = "--explain",
            description = "Show each table's condition and what it prunes, and do not run the query.")
    private boolean explain;

    @Mixin
    private AtOptions at = new AtOptions();

    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions();

    private enum Format {
        TABLE,
        CSV,
        JSON,
        PARQUET
    }

    @Override
    public Integer call() throws IOException {
        long startNanos = System.nanoTime();
        try (LedgerlineClient client = coordinators.connect();
                Query query = new Rows(client).query(sql, at.at())) {
            if (explain) {
                explain(query, client);
                return 0;
            }
            long preparedNanos = System.nanoTime();
            List<Query.FilesRead> reads = output == null ? write(query, new StandardOutput()) : save(query, output);
            // On standard error, so that standard output holds nothing but rows.
            reads.forEach(read -> System.err.print(filesOf(read) + idleTermsOf(read.plan())));
            long bytes = reads.stream().mapToLong(Query.FilesRead::bytes).sum();
            if (stats || bytes >= NOTEWORTHY_BYTES) {
                System.err.printf(
                        Locale.ROOT,
                        "Read %,d bytes. Preparing took %.2f s, and running %.2f s.%n",
                        bytes,
                        (preparedNanos - startNanos) / 1e9,
                        (System.nanoTime() - preparedNanos) / 1e9);
            }
        }
        return 0;
    }

    private List<Query.FilesRead> save(Query query, Path file) {
        Path unfinished = file.resolveSibling("." + UUID.randomUUID() + ".part");
        try {
            if (Files.exists(file) && !Files.isRegularFile(file)) {
                throw new IOException("It is not a plain file");
            }
            List<Query.FilesRead> reads;
            try (OutputStream out = Files.newOutputStream(unfinished)) {
                unfinished.toFile().deleteOnExit();
                reads = write(query, out);
            }
            Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
            return reads;
        } catch (IOException e) {
            String cause = e instanceof NoSuchFileException ? "Its folder does not exist" : e.toString();
            throw LedgerlineException.badRequest("Cannot write " + file + ". " + cause + ".");
        }
    }

    private List<Query.FilesRead> write(Query query, OutputStream out) throws IOException {
        Format chosen = format == null ? formatOf(String.valueOf(output)) : format;
        if (chosen == Format.PARQUET) {
            return query.writeParquet(out);
        }
        Writer text = new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8), 1 << 16);
        return query.print(OutputFormat.valueOf(chosen.name()), text);
    }

    private static Format formatOf(String file) {
        return switch (file.substring(file.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT)) {
            case "parquet" -> Format.PARQUET;
            case "csv" -> Format.CSV;
            case "json", "jsonl", "ndjson" -> Format.JSON;
            default -> Format.TABLE;
        };
    }

    private static void explain(Query query, LedgerlineClient client) throws IOException {
        query.check();
        for (TablePlan plan : query.plans()) {
            String levels = ExplanationText.of(plan.in(client).explain(plan.request()));
            StandardOutput.print(
                    title(plan) + ", where " + plan.condition() + "\n" + idleTermsOf(plan) + levels + "\n");
        }
    }

    private static String filesOf(Query.FilesRead read) {
        long live = read.plan().info().liveFiles();
        return String.format(
                Locale.ROOT,
                "%s: read %,d of %s, skipped %,d.%n",
                title(read.plan()),
                read.files(),
                count(live, "file"),
                live - read.files());
    }

    private static String idleTermsOf(TablePlan plan) {
        return plan.idleTerms().isEmpty() ? "" : "  Could not prune by: " + String.join("; ", plan.idleTerms()) + "\n";
    }

    private static String title(TablePlan plan) {
        return plan.table() + " at version " + plan.info().version();
    }
}
