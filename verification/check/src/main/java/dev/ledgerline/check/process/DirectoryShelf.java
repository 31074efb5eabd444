package dev.ledgerline.check.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;

final class DirectoryShelf implements Shelf {
    @Override
    public boolean put(String file, byte[] bytes) throws IOException {
        try {
            Files.createDirectories(Path.of(file).getParent());
            Files.write(Path.of(file), bytes);
            return true;
        } catch (NoSuchFileException | FileAlreadyExistsException removed) {
            return false;
        }
    }

    @Override
    public boolean create(String file, byte[] bytes) throws IOException {
        Files.createDirectories(Path.of(file).getParent());
        try {
            Files.write(Path.of(file), bytes, StandardOpenOption.CREATE_NEW);
            return true;
        } catch (FileAlreadyExistsException taken) {
            return false;
        }
    }

    @Override
    public void delete(String file) throws IOException {
        Files.delete(Path.of(file));
    }

    @Override
    public Optional<byte[]> get(String file) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(Path.of(file)));
        } catch (NoSuchFileException missing) {
            return Optional.empty();
        }
    }

    @Override
    public void remove(String folder) {
        File root = new File(folder);
        while (!deleteTree(root) && root.exists()) {
            Thread.onSpinWait();
        }
    }

    /** Fails if somebody writes into it meanwhile. */
    private static boolean deleteTree(File root) {
        for (File child : Objects.requireNonNullElse(root.listFiles(), new File[0])) {
            deleteTree(child);
        }
        return root.delete();
    }
}
