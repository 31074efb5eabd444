package dev.ledgerline.rows.verify;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.action.ActionParser;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.run.Contradictions;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.parquet.Hazard;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the files that the Iceberg catalog or an export would keep from some engine. */
final class EngineCheck {
    private final TableDefinition table;
    private final Hazards hazards;

    EngineCheck(TableDefinition table) {
        this.table = table;
        hazards = new Hazards(table);
    }

    void inspect(List<LocalFile> files, ParquetGroup group, Consumer<String> notices) {
        List<Hazard> possible =
                hazards.of(group.schema(), group.files().get(0).layout().origin());
        if (possible.isEmpty()) {
            return;
        }
        for (int position : group.positions()) {
            LocalFile file = files.get(position);
            for (Hazard hazard : hazards.standing(ofFile(file, possible), entryOf(file.entry()), 0)) {
                String engines = Stream.of(Hazard.Engine.values())
                        .filter(hazard::harms)
                        .map(Hazard.Engine::title)
                        .collect(Collectors.joining(", "));
                notices.accept("%s %s, so it is not fit for %s. %s"
                        .formatted(file.location(), hazard.problem(), engines, Hazards.REMEDY));
            }
        }
    }

    /** A file's own bounds may show that its integers fit a narrower column. */
    private List<Hazard> ofFile(LocalFile file, List<Hazard> ofGroup) {
        if (ofGroup.stream().noneMatch(hazard -> hazard.cause() == Hazard.Cause.TYPE)) {
            return ofGroup;
        }
        return hazards.of(StoredFooter.of(file.path(), file.location()));
    }

    private RowBatch entryOf(DataFile file) {
        byte[] line = Json.toBytes(Map.of(
                "add",
                Map.of(
                        "path", file.path(),
                        "size", file.size(),
                        "partitionValues", file.partitionValues(),
                        "stats", Objects.requireNonNullElse(file.stats(), "{}"))));
        ActionParser parser = new ActionParser(ActionSchema.of(table));
        parser.parseLine(line, 0, line.length, 1);
        RowBatch entry = parser.adds().batch();
        Contradictions.removeFrom(entry);
        return entry;
    }
}
