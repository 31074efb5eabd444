package dev.ledgerline.delta.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import dev.ledgerline.parquet.FileBytes;
import dev.ledgerline.parquet.ForeignFooter;
import dev.ledgerline.parquet.RenamedCopy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Gives a table its own copy of a file that it cannot read as it is: with the table's names for its fields, without its
 * deleted rows, or under a name that no earlier version has. A copy's name determines its content, so one that an earlier import left is used. Thread-safe.
 */
final class FileCopy {
    private final FileSource source;
    private final SourceFiles files;
    private final Store folder;
    private final String tableId;
    private final long rowGroupBytes;
    private final Map<List<String>, Leaf> leaves = new HashMap<>();

    /** @param stats as JSON */
    record Made(String path, long size, String stats) {}

    FileCopy(FileSource source, Store folder, String tableId, TableDefinition table, long rowGroupBytes) {
        this.source = source;
        files = new SourceFiles(source);
        this.folder = folder;
        this.tableId = tableId;
        this.rowGroupBytes = rowGroupBytes;
        for (Leaf leaf : table.leaves()) {
            if (!table.partitionBy().contains(leaf.path().get(0))) {
                leaves.put(
                        Fields.along(table.schema(), leaf).stream()
                                .map(Field::physicalName)
                                .toList(),
                        leaf);
            }
        }
    }

    /** A table's names for the fields of one file never change, so its id stands for them. */
    static String nameOf(FileSource.File file, String tableId) {
        String facts =
                String.join(" ", tableId, file.size() + "@" + file.modificationTime(), file.tag(), file.deletes());
        UUID content = UUID.nameUUIDFromBytes(facts.getBytes(UTF_8));
        return file.path().replaceFirst("\\.parquet$", "") + "." + content + ".parquet";
    }

    boolean isNeededBy(Survey.Found found) {
        return !found.file().deletes().isEmpty()
                || !source.newNames(found.shape()).isEmpty();
    }

    /** All that {@link #make} may store. */
    List<String> namesFor(Survey.Found found) {
        String name = nameOf(found.file(), tableId);
        return List.of(name, halfway(name));
    }

    Made make(Survey.Found found) {
        FileSource.File file = found.file();
        String name = nameOf(file, tableId);
        Map<List<String>, String> names = source.newNames(found.shape());
        if (folder.size(name) >= 0) {
            folder.makeDurable(name);
        } else if (file.deletes().isEmpty()) {
            rename(file, names, name);
        } else if (names.isEmpty()) {
            DataFiles.copyWithout(source.root(), file.path(), source.deletedRows(file), folder, name, rowGroupBytes);
        } else {
            if (folder.size(halfway(name)) < 0) {
                rename(file, names, halfway(name));
            }
            DataFiles.copyWithout(folder, halfway(name), source.deletedRows(file), folder, name, rowGroupBytes);
        }
        if (file.deletes().isEmpty()) {
            return new Made(name, folder.size(name), found.stats());
        } else if (!names.isEmpty()) {
            folder.delete(List.of(halfway(name)));
        }
        long size = folder.size(name);
        ForeignFooter footer = new ForeignFooter(FileBytes.of(folder, name, size), column -> false);
        return new Made(
                name, size, footer.statistics((path, type) -> leaves.get(path)).toJson());
    }

    private void rename(FileSource.File file, Map<List<String>, String> names, String name) {
        try (Upload copy = folder.upload(name)) {
            var unused = files.reading(file, bytes -> RenamedCopy.write(bytes, names, copy));
            files.requireUnchanged(file);
            copy.finish();
        }
    }

    private static String halfway(String name) {
        return name + ".renamed";
    }
}
