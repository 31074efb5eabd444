package dev.ledgerline.check.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/** Whole directory trees. */
final class Folders {
    private Folders() {}

    /** Files that vanish meanwhile count as empty. */
    static long size(Path path) {
        File[] children = path.toFile().listFiles();
        return children == null
                ? path.toFile().length()
                : Stream.of(children).mapToLong(child -> size(child.toPath())).sum();
    }

    /** Files that vanish meanwhile are left out. */
    static void copy(Path from, Path to) throws IOException {
        try {
            Files.copy(from, to);
        } catch (NoSuchFileException vanished) {
            return;
        }
        for (String child : Objects.requireNonNullElse(from.toFile().list(), new String[0])) {
            copy(from.resolve(child), to.resolve(child));
        }
    }

    static void delete(Path root) throws IOException {
        if (!Files.exists(root)) {
            return;
        }
        try (Stream<Path> tree = Files.walk(root)) {
            for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
