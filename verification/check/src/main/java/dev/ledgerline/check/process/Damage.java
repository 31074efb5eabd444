package dev.ledgerline.check.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** What a power cut or a bad disk can do to the files of a stopped process. Names stay as they are. */
enum Damage {
    FLIPPED_BIT,
    ZEROED_BLOCK,
    /** Only the end is intact, where a file tends to describe itself. */
    ZEROED_START,
    CUT_SHORT,
    ANOTHER_FILES_BLOCK,
    ANOTHER_FILE;

    private static final int BLOCK_BYTES = 4096;

    /** Damages every file under {@code root} in one of these ways, and returns their paths. */
    static List<Path> spread(Path root, Random random) throws IOException {
        List<Path> files;
        try (Stream<Path> tree = Files.walk(root)) {
            files = tree.map(Path::toFile)
                    .filter(file -> file.isFile() && file.length() > 0)
                    .map(File::toPath)
                    .sorted()
                    .toList();
        }
        for (Path file : files) {
            byte[] other = Files.readAllBytes(files.get(random.nextInt(files.size())));
            Damage damage = values()[random.nextInt(values().length)];
            Files.write(file, damage.doneTo(Files.readAllBytes(file), other, random));
        }
        return files;
    }

    private byte[] doneTo(byte[] bytes, byte[] other, Random random) {
        int at = random.nextInt(bytes.length);
        int block = at / BLOCK_BYTES * BLOCK_BYTES;
        int blockEnd = Math.min(bytes.length, block + BLOCK_BYTES);
        switch (this) {
            case FLIPPED_BIT -> bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case ZEROED_BLOCK -> Arrays.fill(bytes, block, blockEnd, (byte) 0);
            case ZEROED_START -> Arrays.fill(bytes, 0, at, (byte) 0);
            case ANOTHER_FILES_BLOCK ->
                System.arraycopy(Arrays.copyOf(other, blockEnd), block, bytes, block, blockEnd - block);
            case CUT_SHORT -> {
                return Arrays.copyOf(bytes, at);
            }
            case ANOTHER_FILE -> {
                // A longer one would put the directory over its cap.
                return Arrays.copyOf(other, Math.min(other.length, bytes.length));
            }
        }
        return bytes;
    }
}
