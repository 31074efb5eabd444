package dev.ledgerline.cli;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.ColumnNames;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.Period;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "create")
final class CreateCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TABLE", description = "The new table's name.")
    private String name = "";

    @Option(names = "--schema", paramLabel = "COLUMNS", description = Columns.HELP)
    private @Nullable String schema;

    @Option(
            names = "--definition",
            paramLabel = "FILE",
            description = "The table as JSON, in place of --schema. Nested types need it.")
    private @Nullable Path definitionFile;

    @Option(names = "--partition-by", paramLabel = "COLUMNS", description = "The partition columns.")
    private @Nullable List<String> partitionBy;

    @Option(names = "--checkpoint-interval", paramLabel = "N", description = "Commits between checkpoints (100).")
    private @Nullable Integer checkpointInterval;

    @Option(
            names = "--retention",
            paramLabel = "PERIOD",
            converter = Period.class,
            description = "How long old versions stay readable (7d).")
    private @Nullable Duration retention;

    @Option(
            names = "--property",
            paramLabel = "NAME=VALUE",
            description = "A property, such as isolation=serializable.")
    private Map<String, String> properties = new LinkedHashMap<>();

    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions();

    @Mixin
    private IndexOptions indexes = new IndexOptions();

    @Mixin
    private PackingOptions packing = new PackingOptions();

    @Mixin
    private CommentOptions comments = new CommentOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    public Integer call() throws IOException {
        TableDefinition definition = Comments.changing(definition(), comments.ofColumns());
        try (LedgerlineClient client = coordinators.connect()) {
            client.create(name, definition);
        }
        output.printVersion("Created " + name + " at", 0);
        return 0;
    }

    private TableDefinition definition() throws IOException {
        TableDefinition base = base();
        return new TableDefinition(
                base.schema(),
                partitionBy == null ? base.partitionBy() : ColumnNames.of(partitionBy),
                Objects.requireNonNullElse(checkpointInterval, base.checkpointInterval()),
                Objects.requireNonNullElse(retention, base.retention()),
                base.keyRetention(),
                base.root(),
                base.withProperties(properties)
                        .withProperties(packing.properties())
                        .withProperties(comments.properties())
                        .properties(),
                base.fieldIds(),
                Objects.requireNonNullElse(indexes.indexColumns(), base.indexColumns()),
                Objects.requireNonNullElse(indexes.keyColumns(), base.keyColumns()));
    }

    private TableDefinition base() throws IOException {
        if (schema != null && definitionFile == null) {
            return TableDefinition.of(Columns.parse(schema), List.of());
        }
        if (definitionFile != null && schema == null) {
            return Json.readRequest(Files.readAllBytes(InputFile.existing(definitionFile)), TableDefinition.class);
        }
        throw LedgerlineException.badRequest("Give the columns with either --schema or --definition.");
    }
}
