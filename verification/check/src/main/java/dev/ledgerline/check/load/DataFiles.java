package dev.ledgerline.check.load;

import dev.ledgerline.check.history.DataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Makes new entries, and an empty data file for each where the store can be reached. Thread-safe. */
final class DataFiles {
    /** Days below this belong to merges and packing. Writers append there, but remove nothing. */
    static final int MERGED_DAYS = 4;

    private static final int MOST_WITH_DATA_FILES = 10_000;

    private final AtomicLong serial = new AtomicLong(1);
    private final Queue<String> written = new ConcurrentLinkedQueue<>();
    private final Optional<Path> folder;

    DataFiles(Target target) {
        folder = target.store().map(store -> store.resolve(target.table()));
    }

    List<DataFile> create(int count, int day) {
        List<DataFile> files = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            long size = nextSize(day);
            String name = Long.toHexString(Long.reverse(size)) + ".parquet";
            String path = count > MOST_WITH_DATA_FILES
                    ? DataFile.BULK_FOLDER + Integer.toHexString(name.hashCode() & 0xff) + "/" + name
                    : "event_date=" + DataFile.date(day) + "/" + name;
            folder.filter(root -> DataFile.hasDataFile(path)).ifPresent(root -> write(root, path));
            files.add(new DataFile(path, size));
        }
        return files;
    }

    /** Another entry under a path that has had one. */
    DataFile again(String path, int day) {
        return new DataFile(path, nextSize(day));
    }

    /** Has the bounds of some entry that was made so far. */
    DataFile sample(Random random) {
        return new DataFile("", random.nextLong(serial.get() * DataFile.DAYS));
    }

    Optional<List<String>> missing() {
        return folder.map(root -> written.stream()
                .filter(path -> !Files.exists(root.resolve(path)))
                .toList());
    }

    private long nextSize(int day) {
        return serial.getAndIncrement() * DataFile.DAYS + day;
    }

    private void write(Path root, String path) {
        Path file = root.resolve(path);
        try {
            try {
                Files.createFile(file);
            } catch (NoSuchFileException noFolder) {
                Files.createDirectories(file.getParent());
                Files.createFile(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        written.add(path);
    }
}
