package dev.ledgerline.peers;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.rig.Directories;
import dev.ledgerline.bench.rows.Shipments;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.FooterStatistics;
import dev.ledgerline.parquet.HiveFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Stores the small files of a table of shipments, and a Delta log that lists them. */
final class ShipmentFiles {
    private ShipmentFiles() {}

    /** Returns their entries, with statistics and without keys. */
    static List<DataFile> write(Shipments shipments, TableDefinition table, Path scratch, Store folder) {
        shipments.write(scratch);
        FooterStatistics footers = FooterStatistics.of(table);
        List<DataFile> files;
        try (Stream<Path> written = Files.walk(scratch)) {
            files = written.filter(Files::isRegularFile).sorted().toList().parallelStream()
                    .map(local -> {
                        String path = scratch.relativize(local).toString();
                        folder.putFile(path, local);
                        return DataFile.of(path, local.toFile().length())
                                .withModificationTime(local.toFile().lastModified())
                                .withPartitionValues(HiveFolders.valuesIn(path))
                                .withStats(
                                        footers.read(local, path).statistics().toJson());
                    })
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Path log = scratch.resolve("log");
        Lines.toFile(log, out -> {
            BiConsumer<String, Map<String, ?>> action = (kind, fields) ->
                    out.println(Json.mapper().valueToTree(Map.of(kind, fields)).toString());
            action.accept("protocol", Map.of("minReaderVersion", 1, "minWriterVersion", 2));
            action.accept(
                    "metaData",
                    Map.of(
                            "id", UUID.randomUUID(),
                            "format", Map.of("provider", "parquet", "options", Map.of()),
                            "schemaString", deltaSchema(table),
                            "partitionColumns", table.partitionBy(),
                            "configuration", Map.of()));
            files.forEach(file -> action.accept(
                    "add",
                    Map.of(
                            "path", file.path(),
                            "size", file.size(),
                            "modificationTime", file.modificationTime(),
                            "partitionValues", file.partitionValues(),
                            "dataChange", true,
                            "stats", Objects.requireNonNull(file.stats()))));
        });
        folder.putFile("_delta_log/%020d.json".formatted(0), log);
        Directories.delete(scratch);
        return files;
    }

    private static String deltaSchema(TableDefinition table) {
        List<?> fields = table.schema().stream()
                .map(field -> Map.of(
                        "name", field.name(), "type", field.type().toString(), "nullable", true, "metadata", Map.of()))
                .toList();
        return Json.mapper()
                .valueToTree(Map.of("type", "struct", "fields", fields))
                .toString();
    }
}
