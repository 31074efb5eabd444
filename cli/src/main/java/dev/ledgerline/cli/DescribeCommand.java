package dev.ledgerline.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.IndexReport;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.KeyProgress;
import dev.ledgerline.api.Periods;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.AtOptions;
import dev.ledgerline.command.Counts;
import dev.ledgerline.command.TextTable;
import dev.ledgerline.core.memory.Sizes;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "describe")
final class DescribeCommand extends TableCommand {
    @Mixin
    private AtOptions at = new AtOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    void run(TableClient table) throws IOException {
        TableInfo info = table.describe(at.at());
        IndexReport report = at.at().isNewest() ? table.indexes() : new IndexReport(0, List.of());
        UpkeepStatus upkeep = at.at().isNewest() ? table.upkeep() : null;
        ObjectNode json = Json.mapper().valueToTree(info);
        if (upkeep != null) {
            json.putPOJO("upkeep", upkeep);
        }
        output.print(
                json.putPOJO("indexes", report.indexes()),
                () -> summary(info, upkeep) + keys(table, info) + packing(upkeep) + "\n" + columns(info)
                        + indexes(report));
    }

    private static String indexes(IndexReport report) {
        TextTable indexes = new TextTable().row("INDEX", "BUILT", "SIZE", "BECAUSE");
        for (IndexReport.Column index : report.indexes()) {
            long percent = index.pendingFiles() == 0
                    ? 100
                    : 100 * (report.liveFiles() - index.pendingFiles()) / report.liveFiles();
            indexes.row(
                    index.column(),
                    percent + "%",
                    Sizes.describe(index.storedBytes()),
                    index.declared() ? "declared" : "used " + index.lastUsed());
        }
        return report.indexes().isEmpty() ? "" : "\n" + indexes;
    }

    private static TextTable summary(TableInfo info, @Nullable UpkeepStatus upkeep) {
        TextTable summary = new TextTable()
                .row("Version", info.version() + ", committed " + info.time())
                .row("Live files", String.format(Locale.ROOT, "%,d", info.liveFiles()))
                .row("Removal records", String.format(Locale.ROOT, "%,d", info.removalRecords()))
                .row("Last checkpoint", info.lastCheckpoint() + ", every " + info.checkpointInterval() + " commits")
                .row("Retention", Periods.text(info.retention()))
                .row("Location", info.location())
                .row("Sequencer", info.sequencer());
        if (upkeep != null && upkeep.uncountedFiles() > 0) {
            summary.row("Size", "being counted; " + Counts.count(upkeep.uncountedFiles(), "file") + " to go");
        } else if (upkeep != null) {
            summary.row("Size", Sizes.describe(upkeep.bytes()))
                    .row("Small files", String.format(Locale.ROOT, "%,d", upkeep.smallFiles()));
            if (info.definition().hasAutomaticUpkeep()) {
                summary.row("Backlog", Counts.count(upkeep.backlogFiles(), "file") + " to pack");
            }
        }
        if (!info.indexColumns().isEmpty()) {
            summary.row("Index columns", String.join(", ", info.indexColumns()));
        }
        if (!info.keyColumns().isEmpty()) {
            summary.row("Key columns", String.join(", ", info.keyColumns()));
        }
        info.properties().forEach((name, value) -> {
            if (name.equals(Comments.KEY)) {
                summary.row("Comment", value);
            } else {
                summary.row("Property", name + "=" + value);
            }
        });
        return info.root() == null ? summary : summary.row("Imported from", info.root());
    }

    private static String packing(@Nullable UpkeepStatus upkeep) {
        if (upkeep == null) {
            return "";
        } else if (upkeep.backlogFiles() > 0 && !upkeep.hasWorkers()) {
            return "\nNo worker is running to pack the backlog. Start one with 'ledgerline worker'.\n";
        }
        return upkeep.problem() == null
                ? ""
                : "\nSome files could not be packed, and will be tried again: " + upkeep.problem() + "\n";
    }

    private String keys(TableClient table, TableInfo info) {
        if (info.keyColumns().isEmpty() || !at.at().isNewest()) {
            return "";
        }
        KeyProgress progress = table.keyProgress();
        StringJoiner lines = new StringJoiner("\n", "\n", "\n");
        lines.add(String.format(
                Locale.ROOT,
                "Keys are known for %,d of %s.",
                Math.max(0, info.liveFiles() - progress.filesWithoutKeys()),
                Counts.count(info.liveFiles(), "file")));
        if (progress.filesWithoutKeys() > progress.unreadableFiles()) {
            lines.add(
                    progress.hasWorkers()
                            ? "Workers are filling the others in."
                            : "No worker is running to fill the others in. Start one with 'ledgerline worker'.");
        }
        if (progress.unreadableFiles() > 0) {
            lines.add(Counts.count(progress.unreadableFiles(), "file") + " could not be read, and will be tried again: "
                    + progress.problem());
        }
        if (progress.awaitsCommit()) {
            lines.add("The keys that were filled in at this version count from the next commit on.");
        }
        return lines.toString();
    }

    private static TextTable columns(TableInfo info) {
        boolean hasComments = info.schema().stream().anyMatch(field -> Comments.of(field) != null);
        TextTable columns = new TextTable().row("COLUMN", "TYPE", "", hasComments ? "COMMENT" : "");
        for (Field field : info.schema()) {
            JsonNode type = Json.mapper().valueToTree(field.type());
            columns.row(
                    field.name(),
                    type.isTextual() ? type.asText() : type.path("type").asText(),
                    info.partitionBy().contains(field.name())
                            ? "partition"
                            : field.physicalName().equals(field.name()) ? "" : "stored as " + field.physicalName(),
                    Comments.of(field));
        }
        return columns;
    }
}
