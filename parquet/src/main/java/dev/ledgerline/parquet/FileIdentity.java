package dev.ledgerline.parquet;

import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Ties a data file to the entry that its writer committed, by the UUID in its name. That holds the file's sum, and a seal
 * of the entry's size and time. An entry with another size or time is a later one, and may have any file.
 */
public final class FileIdentity {
    /** Version 8 is for such layouts, so no random UUID is taken for one. */
    private static final long VERSION = 0x8000;

    private static final long VERSION_BITS = 0xF000;
    private static final Pattern NAME =
            Pattern.compile("part-([0-9a-f]{8}-[0-9a-f]{4}-8[0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12})\\.parquet\\z");

    private FileIdentity() {}

    /** For a file that is {@linkplain WrittenFile#finish finished}, and will be committed with this time. */
    public static UUID of(Path path, long modificationTime) {
        long random = (UUID.randomUUID().getMostSignificantBits() & ~VERSION_BITS) | VERSION;
        return FileBytes.reading(path, path.toString(), file -> {
            Checksums checksums = checksumsOf(file).orElseThrow();
            long seal = seal(random, file.size(), modificationTime);
            return new UUID(random, (seal << Integer.SIZE) | Integer.toUnsignedLong(checksums.storedSum()));
        });
    }

    /** Reads the file's tail only if the entry is its writer's. */
    public static void require(Store folder, String path, long committedBytes, long modificationTime) {
        FileBytes file = FileBytes.of(folder, path, committedBytes);
        try {
            require(file.name(), committedBytes, modificationTime, () -> checksumsOf(file));
        } finally {
            folder.distrust(path);
        }
    }

    static void require(String name, long committedBytes, long modificationTime, Supplier<Optional<Checksums>> found) {
        Matcher named = NAME.matcher(name);
        if (!named.find()) {
            return;
        }
        UUID id = UUID.fromString(named.group(1));
        long stated = id.getLeastSignificantBits();
        boolean isWritersEntry =
                stated >>> Integer.SIZE == seal(id.getMostSignificantBits(), committedBytes, modificationTime);
        if (isWritersEntry
                && found.get().filter(sums -> sums.storedSum() == (int) stated).isEmpty()) {
            throw Checksums.damaged(name, "it is not the file that was committed");
        }
    }

    private static Optional<Checksums> checksumsOf(FileBytes file) {
        return Optional.ofNullable(Checksums.of(file, file.tail(Checksums.FIRST_READ_BYTES)));
    }

    /** Its two highest bits are a UUID's variant. */
    private static long seal(long random, long size, long modificationTime) {
        CRC32C sum = new CRC32C();
        sum.update(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(random)
                .putLong(size)
                .putLong(modificationTime)
                .array());
        return 0x8000_0000L | (sum.getValue() >>> 2);
    }
}
