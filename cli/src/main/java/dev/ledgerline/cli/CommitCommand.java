package dev.ledgerline.cli;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "commit")
final class CommitCommand extends TableCommand {
    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "FILE",
            description = "One action a line. Without it, or with -, standard input.")
    private Path file = Path.of("-");

    @Option(
            names = "--version",
            paramLabel = "N",
            description = "Become exactly this version, or fail with a conflict.")
    private @Nullable Long version;

    @Option(
            names = "--read-version",
            paramLabel = "N",
            description = "The version that these actions were worked out from.")
    private @Nullable Long readVersion;

    @Option(
            names = "--schema-version",
            paramLabel = "N",
            description = "The version by whose columns the actions and their files were written.")
    private @Nullable Long schemaVersion;

    @Option(names = "--where", paramLabel = "SQL", description = "The rows that were read at --read-version.")
    private @Nullable String where;

    @Option(names = "--serializable", description = "Let appends after --read-version conflict too.")
    private boolean serializable;

    @Option(names = "--operation", paramLabel = "NAME", description = "What history calls this commit.")
    private @Nullable String operation;

    @Mixin
    private WriteOptions write = new WriteOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Mixin
    private VectorsOption vectors = new VectorsOption();

    @Override
    void run(TableClient table) throws IOException {
        long committed;
        try (InputFile input = InputFile.open(file);
                Progress progress = Progress.start("Committing", Files.size(input.path()), "bytes")) {
            committed = vectors.statedIn(table).commit(Actions.jsonLines(input.path(), progress::set), options());
        }
        output.printVersion("Committed", committed);
    }

    private CommitOptions options() {
        CommitOptions options =
                write.options().withWhere(where).withSerializable(serializable).withOperation(operation);
        options = version == null ? options : options.withVersion(version);
        options = schemaVersion == null ? options : options.withSchemaVersion(schemaVersion);
        return readVersion == null ? options : options.withReadVersion(readVersion);
    }
}
