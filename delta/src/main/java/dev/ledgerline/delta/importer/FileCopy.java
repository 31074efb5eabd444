package dev.ledgerline.delta.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.backup.Copier;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import dev.ledgerline.delta.importer.FileSource.File;
import dev.ledgerline.delta.importer.Survey.Found;
import dev.ledgerline.delta.log.Workers;
import dev.ledgerline.parquet.FileBytes;
import dev.ledgerline.parquet.FileChecksum;
import dev.ledgerline.parquet.ForeignFooter;
import dev.ledgerline.parquet.RenamedCopy;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Gives a table its own copies of files, with the table's names for their fields and without their deleted rows. A copy's name
 * stands for all that decides its rows. So imports that overlap never replace each other's, and one that is found is used.
 */
final class FileCopy {
    /** With what a copy's name adds, that stays within a file system's 255 bytes. */
    private static final int LONGEST_STEM_BYTES = 200;

    private final FileSource source;
    private final SourceFiles files;
    private final Store folder;
    private final String tableId;
    private final Resources resources;
    private final WaitingThreads threads;
    private final Map<List<String>, Leaf> leaves = new HashMap<>();

    /** @param stats as JSON */
    record Made(String path, long size, long crc32c, String stats) {}

    FileCopy(
            FileSource source,
            Store folder,
            String tableId,
            TableDefinition table,
            Resources resources,
            WaitingThreads threads) {
        this.source = source;
        files = new SourceFiles(source);
        this.folder = folder;
        this.tableId = tableId;
        this.resources = resources;
        this.threads = threads;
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

    /** @param newNames as in {@link FileSource#newNames} */
    static String nameOf(File file, Map<List<String>, String> newNames, String tableId) {
        List<String> renames = newNames.entrySet().stream()
                .map(rename -> new String(Json.toBytes(List.of(rename.getKey(), rename.getValue())), UTF_8))
                .sorted()
                .toList();
        UUID content = UUID.nameUUIDFromBytes(Json.toBytes(List.of(
                tableId,
                file.path(),
                file.size(),
                file.modificationTime(),
                String.valueOf(file.tag()),
                file.partitionValues(),
                file.deletes(),
                renames)));
        int start = file.path().lastIndexOf('/') + 1;
        String stem = file.path().substring(start).replaceFirst("\\.parquet$", "");
        while (stem.getBytes(UTF_8).length > LONGEST_STEM_BYTES) {
            stem = stem.substring(0, stem.offsetByCodePoints(stem.length(), -1));
        }
        return file.path().substring(0, start) + stem + "." + content + ".parquet";
    }

    String nameOf(Found found) {
        return nameOf(found.file(), namesIn(found), tableId);
    }

    /** Whether the table cannot read the file as it is. */
    boolean isNeededBy(Found found) {
        return hasDeletes(found) || !namesIn(found).isEmpty();
    }

    /** All that {@link #make} may store. */
    List<String> namesFor(Found found) {
        return hasDeletes(found) && !namesIn(found).isEmpty()
                ? List.of(nameOf(found), halfwayOf(found))
                : List.of(nameOf(found));
    }

    /** Durably, and in their order. */
    List<Made> make(List<Found> batch) {
        Map<Found, Made> made = new ConcurrentHashMap<>();
        threads.forEach(batch.size(), i -> {
            Found found = batch.get(i);
            if (isStored(found) || isCopiedByServer(found)) {
                made.put(found, describe(found));
            }
        });
        List<Found> whole = batch.stream()
                .filter(found -> !made.containsKey(found) && !hasDeletes(found))
                .toList();
        Copier.forEach(
                whole, found -> found.file().size(), resources, i -> made.put(whole.get(i), copyWhole(whole.get(i))));
        List<Found> rest =
                batch.stream().filter(found -> !made.containsKey(found)).toList();
        Workers workers = new Workers(resources);
        workers.run(rest.size(), draw -> {
            for (int i = draw.getAsInt(); i >= 0; i = draw.getAsInt()) {
                made.put(rest.get(i), copyLiveRows(rest.get(i), workers.bytesEach() / 2));
            }
        });
        return batch.stream().map(made::get).toList();
    }

    /** The copy, and the footer that was read, are of this file only if it is still the same now. */
    private boolean isStored(Found found) {
        if (folder.size(nameOf(found)) < 0) {
            return false;
        }
        files.requireUnchanged(found.file());
        folder.makeDurable(nameOf(found));
        return true;
    }

    private boolean isCopiedByServer(Found found) {
        File file = found.file();
        if (isNeededBy(found) || !source.root().isRemote() || file.tag() == null) {
            return false;
        }
        Store.Dated original = new Store.Dated(file.path(), OptionalLong.empty(), file.tag(), file.size());
        return switch (folder.copyFrom(source.root().location(), original, nameOf(found), false)) {
            case MADE -> true;
            case UNABLE -> false;
            case GONE -> throw files.changed(file);
        };
    }

    private Made copyWhole(Found found) {
        Made made = unlessTaken(nameOf(found), () -> rename(found, nameOf(found)));
        files.requireUnchanged(found.file());
        return made == null ? describe(found) : made;
    }

    private Made copyLiveRows(Found found, long rowGroupBytes) {
        File file = found.file();
        String name = nameOf(found);
        boolean renames = !namesIn(found).isEmpty();
        Store from = renames ? folder : source.root();
        String path = renames ? halfwayOf(found) : file.path();
        if (renames) {
            unlessTaken(path, () -> rename(found, path));
        }
        unlessTaken(
                name, () -> DataFiles.copyWithout(from, path, source.deletedRows(file), folder, name, rowGroupBytes));
        if (renames) {
            folder.delete(List.of(path));
        }
        files.requireUnchanged(file);
        return describe(found);
    }

    /** Null if another import has stored it first, and may then have deleted the halfway copy. */
    private <T> @Nullable T unlessTaken(String name, Supplier<T> store) {
        try {
            return store.get();
        } catch (LedgerlineException failure) {
            if (folder.size(name) < 0) {
                throw failure;
            }
            folder.makeDurable(name);
            return null;
        }
    }

    private Made rename(Found found, String name) {
        try (Summed copy = new Summed(folder.upload(name), new CRC32C())) {
            long size = files.reading(found.file(), bytes -> RenamedCopy.write(bytes, namesIn(found), copy));
            copy.finish();
            return new Made(name, size, copy.sum.getValue(), found.stats());
        }
    }

    private Made describe(Found found) {
        String name = nameOf(found);
        long size = isNeededBy(found) ? folder.size(name) : found.file().size();
        String stats = hasDeletes(found)
                ? new ForeignFooter(FileBytes.of(folder, name, size), column -> false)
                        .statistics((path, type) -> leaves.get(path))
                        .toJson()
                : found.stats();
        return new Made(name, size, FileChecksum.of(folder, name, size), stats);
    }

    private Map<List<String>, String> namesIn(Found found) {
        return source.newNames(found.shape());
    }

    private static boolean hasDeletes(Found found) {
        return !found.file().deletes().isEmpty();
    }

    private String halfwayOf(Found found) {
        return nameOf(found) + ".renamed";
    }

    private record Summed(Upload upload, CRC32C sum) implements Upload {
        @Override
        public void write(ByteBuffer bytes) {
            sum.update(bytes.duplicate());
            upload.write(bytes);
        }

        @Override
        public void finish() {
            upload.finish();
        }

        @Override
        public void close() {
            upload.close();
        }
    }
}
