package dev.ledgerline.bench.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/** Whole directory trees. Files may come and go while a tree is walked. */
public final class Directories {
    private interface FileAction {
        void apply(Path file, BasicFileAttributes attributes) throws IOException;
    }

    private Directories() {}

    public static long sizeBytes(Path root) {
        long[] bytes = {0};
        walk(root, (file, attributes) -> bytes[0] += attributes.size(), false);
        return bytes[0];
    }

    static Path create(Path folder) {
        try {
            return Files.createDirectories(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Stored objects never change, so a tree of hard links is a copy that takes no time and no space. */
    static void link(Path from, Path to) {
        walk(
                from,
                (file, attributes) -> {
                    Path link = to.resolve(from.relativize(file));
                    Files.createDirectories(link.getParent());
                    Files.createLink(link, file);
                },
                false);
    }

    /** Asks the kernel to drop the files from the page cache, which needs no privileges. */
    public static void evict(Path root) {
        List<Path> files = new ArrayList<>();
        walk(root, (file, attributes) -> files.add(file), false);
        files.parallelStream().forEach(file -> Programs.run(List.of("dd", "if=" + file, "iflag=nocache", "count=0")));
    }

    public static void delete(Path root) {
        walk(root, (file, attributes) -> Files.deleteIfExists(file), true);
    }

    private static void walk(Path root, FileAction action, boolean deleteFolders) {
        try {
            Files.walkFileTree(root, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                    action.apply(file, attributes);
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                    if (failure instanceof NoSuchFileException) {
                        return FileVisitResult.CONTINUE;
                    }
                    throw failure;
                }

                @Override
                public FileVisitResult postVisitDirectory(Path folder, IOException failure) throws IOException {
                    if (deleteFolders) {
                        Files.deleteIfExists(folder);
                    }
                    return FileVisitResult.CONTINUE;
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
