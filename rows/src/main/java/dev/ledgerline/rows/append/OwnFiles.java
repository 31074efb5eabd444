package dev.ledgerline.rows.append;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.Split;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.ColumnHistory;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.parquet.HiveFolders;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.source.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the table's own files among an append's input. Those have physical column names, and their partition values are
 * in the log, so they must be read as the table reads them.
 */
final class OwnFiles {
    private final TableClient table;
    private final TableInfo info;
    private final List<Field> fields;

    OwnFiles(TableClient table, TableInfo info) {
        this.table = table.withId(info.id());
        this.info = info;
        fields = Fields.all(info.schema());
    }

    /** The live file that lies at this path or URL. */
    Optional<DataFile> entryOf(Path file) {
        return entryUnder(null, file).or(() -> roots().flatMap(root -> entryUnder(root, file).stream())
                .findFirst());
    }

    private Stream<String> roots() {
        return Stream.ofNullable(info.root())
                .flatMap(root -> Stream.of(root, info.location() + "/" + SpareRoot.folderFor(root)));
    }

    /** Refuses input that seems to be a removed or copied file of the table, if its names would then mislead. */
    void requireForeign(Engine engine, List<Path> files) {
        List<Field> renamed = fields.stream()
                .filter(field -> !field.name().equalsIgnoreCase(field.physicalName()))
                .toList();
        if (renamed.isEmpty()) {
            return;
        }
        Set<String> physical = setOf(Stream.concat(
                fields.stream().map(Field::physicalName),
                info.definition().history().dropped().stream().map(ColumnHistory.Dropped::physicalName)));
        Map<String, Path> doubtful = new HashMap<>();
        for (Path file : files) {
            Set<String> names = setOf(
                    Fields.all(Source.storedColumns(engine, file)).stream().map(Field::name));
            if (!names.isEmpty()) {
                HiveFolders.valuesIn(file.toAbsolutePath().toString()).keySet().stream()
                        .filter(physical::contains)
                        .forEach(names::add);
            }
            if (renamed.stream().noneMatch(field -> names.contains(field.name()))
                    || names.stream().noneMatch(physical::contains)) {
                continue;
            }
            // An imported file may have a column that was dropped before the table knew it.
            if (roots().anyMatch(root -> !pathsUnder(root, file).isEmpty())
                    || (physical.containsAll(names)
                            && !pathsUnder(info.location(), file).isEmpty())) {
                throw LedgerlineException.badRequest(file + " lies among the table's files but is not one of them now,"
                        + " and the table stores its columns under other names than it shows. To copy the rows of a"
                        + " removed file, first restore a version that lists it. If the file has the names that the"
                        + " table shows, move it out of that folder.");
            }
            String likeness = likeness(file, file.toFile().length());
            // A name that is not physical can be the table's own only as a dropped column's, or as an extra one's.
            if (physical.containsAll(names) || hasDroppedColumn()) {
                doubtful.put(likeness, file);
            } else {
                requireNoCopy(Map.of(likeness, file), planOf(String.valueOf(file.getFileName())));
            }
        }
        if (!doubtful.isEmpty()) {
            String where = Originals.of(engine, info.definition(), doubtful.values());
            requireNoCopy(doubtful, PlanRequest.where(where).at(At.version(info.version())));
        }
    }

    /** Delta numbers fields from 1 and uses no number twice, so a column that was dropped and added again leaves a gap. */
    private boolean hasDroppedColumn() {
        return fields.stream().anyMatch(field -> field.mappingId() < 1 || field.mappingId() > fields.size());
    }

    private PlanRequest planOf(String path) {
        return PlanRequest.ALL.at(At.version(info.version())).within(new Split(path, path + "!"));
    }

    private void requireNoCopy(Map<String, Path> byLikeness, PlanRequest among) {
        try (Plan plan = table.plan(among)) {
            for (DataFile live : plan) {
                Path copy = byLikeness.get(likeness(live.path(), live.size()));
                if (copy != null) {
                    throw LedgerlineException.badRequest(("%s seems to be a copy of the table's file %s, whose columns"
                                    + " have other names than the table shows. Append that file instead. If this one"
                                    + " has the names that the table shows, rename the file.")
                            .formatted(copy, live.location(info.location())));
                }
            }
        }
    }

    private static String likeness(Object path, long size) {
        String text = path.toString();
        return size + "/" + text.substring(text.lastIndexOf('/') + 1);
    }

    private Optional<DataFile> entryUnder(@Nullable String root, Path file) {
        for (String path : pathsUnder(root == null ? info.location() : root, file)) {
            try (Plan plan = table.plan(planOf(path))) {
                Optional<DataFile> found = plan.toList().stream()
                        .filter(live -> live.path().equals(path) && Objects.equals(live.root(), root))
                        .findAny();
                if (found.isPresent()) {
                    return found;
                }
            }
        }
        return Optional.empty();
    }

    /** The names that the file has under a folder, as it was given and with links followed. */
    private static List<String> pathsUnder(String folder, Path file) {
        // A path drops one slash of a URL's scheme, in the folder and in the file alike.
        Path base = Path.of(folder);
        Stream<Optional<String>> names = TableFolder.isRemote(folder)
                ? Stream.of(under(base, file))
                : Stream.of(under(base, file.toAbsolutePath().normalize()), under(real(base), real(file)));
        return names.flatMap(Optional::stream).distinct().toList();
    }

    private static Optional<String> under(Path folder, Path file) {
        return file.startsWith(folder) && !file.equals(folder)
                ? Optional.of(folder.relativize(file).toString())
                : Optional.empty();
    }

    private static Path real(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException missing) {
            return path;
        }
    }

    private static Set<String> setOf(Stream<String> names) {
        Set<String> set = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        names.forEach(set::add);
        return set;
    }
}
