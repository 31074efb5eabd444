package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.PlanFormat;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.StandardOutput;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "files",
        description = "List the files that a condition cannot rule out. The status is 0 only if the list is whole.")
final class FilesCommand extends TableCommand {
    private static final int BUFFER_BYTES = 256 << 10;

    enum Format {
        JSON,
        PATHS,
        COUNT,
        ARROW
    }

    @Mixin
    private PlanOptions plan = new PlanOptions();

    @Option(names = "--stats", description = "Include each file's statistics.")
    private boolean stats;

    @Option(
            names = "--stats-columns",
            paramLabel = "COLUMN",
            split = ",",
            description = "Include numRecords and the statistics of only these columns.")
    private List<String> statsColumns = new ArrayList<>();

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "json (the plan's lines, and the default), paths, count or arrow.")
    private Format format = Format.JSON;

    @Mixin
    private VectorsOption vectors = new VectorsOption();

    @Override
    void run(TableClient table) throws IOException {
        PlanRequest request = statsColumns.isEmpty()
                ? plan.request().withStats(stats)
                : plan.request().withStatsColumns(statsColumns);
        switch (format) {
            case JSON -> copy(vectors.statedIn(table), request, PlanFormat.JSON_LINES);
            case ARROW -> copy(vectors.statedIn(table), request, PlanFormat.ARROW);
            case PATHS -> printPaths(table, request);
            case COUNT ->
                StandardOutput.print(table.splits(request, Integer.MAX_VALUE).files() + "\n");
        }
    }

    private static void copy(TableClient table, PlanRequest request, PlanFormat encoding) throws IOException {
        OutputStream out = new StandardOutput();
        byte[] buffer = new byte[BUFFER_BYTES];
        try (InputStream in = table.planBytes(request, encoding)) {
            for (int count = fill(buffer, in); count > 0; count = fill(buffer, in)) {
                out.write(buffer, 0, count);
            }
        } catch (UncheckedIOException cut) {
            requireNoDamage(table, request, encoding);
            throw new LedgerlineException(
                    ErrorCode.BUSY, "The plan was cut off (" + cut.getMessage() + "). Ask for it again.", cut);
        }
    }

    private static int fill(byte[] buffer, InputStream plan) {
        try {
            return plan.readNBytes(buffer, 0, buffer.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** A coordinator that broke a plan off at lasting damage refuses its repeat, and names the object. */
    private static void requireNoDamage(TableClient table, PlanRequest request, PlanFormat encoding)
            throws IOException {
        try {
            table.planBytes(request, encoding).close();
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.CORRUPT) {
                throw e;
            }
        }
    }

    private static void printPaths(TableClient table, PlanRequest request) throws IOException {
        try (Plan files = table.plan(request);
                OutputStream out = new BufferedOutputStream(new StandardOutput(), BUFFER_BYTES)) {
            for (DataFile file : files) {
                out.write(file.path().getBytes(UTF_8));
                out.write('\n');
            }
        }
    }
}
