package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.AtOptions;
import dev.ledgerline.command.TextTable;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "tag")
final class TagCommand extends TableCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "NAME", description = "The tag. Without one, all are listed.")
    private @Nullable String name;

    @Option(names = "--drop", description = "Drops the tag, so that its version can expire.")
    private boolean drop;

    @Mixin
    private AtOptions at = new AtOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    void run(TableClient table) throws IOException {
        if (name == null ? drop || !at.at().isNewest() : drop && !at.at().isNewest()) {
            throw LedgerlineException.badRequest(
                    "Give NAME to tag a version, NAME --drop to drop a tag, or neither to list them.");
        } else if (name == null) {
            Map<String, Long> tags = table.tags();
            TextTable lines = new TextTable().row("TAG", "VERSION");
            tags.forEach(lines::row);
            output.print(Map.of("tags", tags), () -> lines);
        } else if (drop) {
            table.alter(TableChange.ofTag(name, null));
            output.printOutcome(Map.of("dropped", name), "Dropped the tag " + name + ".\n");
        } else {
            TableInfo chosen = table.describe(at.at());
            table.withId(chosen.id()).alter(TableChange.ofTag(name, chosen.version()));
            output.printOutcome(
                    Map.of("tags", Map.of(name, chosen.version())),
                    "Tagged version " + chosen.version() + " as " + name
                            + ". It and all later versions are kept until the tag is dropped.\n");
        }
    }
}
