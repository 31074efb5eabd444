package dev.ledgerline.core.disk;

import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Resources on a temporary directory. Closing them fails the test if memory or spill space is still held. */
public final class TestResources implements AutoCloseable {
    private static final long SPILL_CAP_BYTES = 4L << 30;

    private final Resources resources;

    private TestResources(Resources resources) {
        this.resources = resources;
    }

    /** With a pool of four threads. */
    public static TestResources create(long heapBytes) {
        return create(heapBytes, SPILL_CAP_BYTES);
    }

    public static TestResources create(long heapBytes, long spillCapBytes) {
        return create(heapBytes, spillCapBytes, Platform.system(), Cores.pool(4));
    }

    /** Without threads, so that store calls come in the same order in every run. */
    public static TestResources inline(long heapBytes) {
        return create(heapBytes, SPILL_CAP_BYTES, Platform.system(), Cores.inline());
    }

    public static TestResources create(long heapBytes, long spillCapBytes, Platform platform, Cores cores) {
        return new TestResources(Resources.of(platform, cores, heapBytes, LocalDisk.temporary(spillCapBytes)));
    }

    /** On a directory that outlasts them, as a coordinator's does. */
    public static TestResources in(Path directory, long heapBytes, Platform platform, Cores cores) {
        return new TestResources(Resources.of(platform, cores, heapBytes, LocalDisk.open(directory, SPILL_CAP_BYTES)));
    }

    public Resources resources() {
        return resources;
    }

    /** Flips a bit in each spill that is long enough, and says whether there was one. */
    public boolean damageSpills(long offset) {
        try (Stream<Path> files = Files.list(scratchFolder())) {
            List<Path> spills =
                    files.filter(file -> file.toFile().length() > offset).toList();
            for (Path spill : spills) {
                try (RandomAccessFile file = new RandomAccessFile(spill.toFile(), "rw")) {
                    file.seek(offset);
                    int sound = file.read();
                    file.seek(offset);
                    file.write(sound ^ 1);
                }
            }
            return !spills.isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Spoils all spills, and the caches that end with the process. */
    public void overwriteScratchFiles() {
        try (Stream<Path> files = Files.list(scratchFolder())) {
            for (Path file : files.toList()) {
                Files.writeString(file, "U".repeat((int) Files.size(file)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path scratchFolder() {
        return resources.disk().newFile(LocalFolder.SCRATCH).path().getParent();
    }

    @Override
    public void close() {
        resources.close();
        List<String> reservations = resources.memory().openReservations();
        long spillBytes = resources.disk().spillBytes();
        if (!reservations.isEmpty() || spillBytes != 0) {
            throw new AssertionError("Leaked " + spillBytes + " bytes of spills and the reservations " + reservations);
        }
    }
}
