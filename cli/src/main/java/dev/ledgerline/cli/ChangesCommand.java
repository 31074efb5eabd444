package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.RowFeed;
import dev.ledgerline.command.StandardOutput;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "changes",
        description = "Print each commit after --from as JSON Lines: a line that describes it, and then its actions.")
final class ChangesCommand extends TableCommand {

    @Option(
            names = "--from",
            paramLabel = "N",
            description = "Start after this version. With --follow, the default is the newest.")
    private @Nullable Long from;

    @Option(names = "--to", paramLabel = "N", description = "End with this version, and not the newest.")
    private @Nullable Long to;

    @Option(
            names = {"-f", "--follow"},
            description = "Go on to print new commits as they come.")
    private boolean follow;

    @Option(
            names = "--rows",
            description = "Print the changed rows instead, with _change_type, _commit_version and _commit_timestamp.")
    private boolean rows;

    @Option(
            names = "--format",
            paramLabel = "json|csv",
            description = "How to print rows; json is JSON Lines, and the default.")
    private RowFeed.Format format = RowFeed.Format.JSON;

    @Mixin
    private VectorsOption vectors = new VectorsOption();

    @Override
    void run(TableClient named) throws IOException {
        if (follow && to != null) {
            throw LedgerlineException.badRequest("Give --to or --follow, not both.");
        }
        if (!follow && from == null) {
            throw LedgerlineException.badRequest("Say where to start with --from, or give --follow.");
        }
        if (!rows && format != RowFeed.Format.JSON) {
            throw LedgerlineException.badRequest("Actions are printed only as JSON. Give --rows too.");
        }
        TableInfo newest = named.describe();
        TableClient table = vectors.statedIn(named.withId(newest.id()));
        long start = from == null ? newest.version() : from;
        if (rows) {
            ServiceLoader.load(RowFeed.class)
                    .findFirst()
                    .orElseThrow()
                    .print(
                            table,
                            start,
                            follow || to != null ? to : Long.valueOf(newest.version()),
                            format,
                            new BufferedWriter(
                                    new OutputStreamWriter(new StandardOutput(), StandardCharsets.UTF_8), 1 << 16));
            return;
        }
        try (OutputStream lines = new BufferedOutputStream(new StandardOutput(), 1 << 16)) {
            if (follow) {
                table.followCopying(start, lines, () -> {
                    flush(lines);
                    return true;
                });
            } else {
                table.copyChanges(start, to, Duration.ZERO, lines);
            }
        }
    }

    private static void flush(OutputStream out) {
        try {
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
