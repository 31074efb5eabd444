package dev.ledgerline.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.verify.StoredText;
import dev.ledgerline.rows.duck.Engine;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Searches every name and byte of a store or a local directory for a text, also inside Parquet files and runs. */
public final class Traces {
    private Traces() {}

    /** The names of the objects that hold it. One that goes during the search does not. */
    public static List<String> in(String location, String text) {
        if (!Stores.isRemote(location)) {
            return inDirectory(Path.of(location), text);
        }
        Store store = Stores.open(location);
        return Listing.of(store, "")
                .filter(name -> holds(store, name, store.read(name), text))
                .toList();
    }

    /** A store's listing would leave out empty folders and half-written files. */
    private static List<String> inDirectory(Path top, String text) {
        Store store = Stores.open(top.toString());
        List<String> found = new ArrayList<>();
        Deque<File> left = new ArrayDeque<>(List.of(top.toFile()));
        while (!left.isEmpty()) {
            File file = left.pop();
            left.addAll(List.of(Objects.requireNonNullElse(file.listFiles(), new File[0])));
            String name = top.relativize(file.toPath()).toString();
            if (holds(store, name, bytesOf(file), text)) {
                found.add(name);
            }
        }
        return found;
    }

    private static byte @Nullable [] bytesOf(File file) {
        try {
            return file.isFile() ? Files.readAllBytes(file.toPath()) : null;
        } catch (NoSuchFileException gone) {
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean holds(Store store, String name, byte @Nullable [] bytes, String text) {
        String raw = bytes == null ? "" : new String(bytes, ISO_8859_1);
        return StoredText.of(store, name, bytes).contains(text)
                || (bytes != null
                        && raw.startsWith("PAR1")
                        && raw.endsWith("PAR1")
                        && rowsOf(bytes).contains(text));
    }

    private static String rowsOf(byte[] parquet) {
        try (Engine engine = Engine.openSmall()) {
            Path file = Files.write(engine.scratch().newPath(), parquet);
            return String.join(
                    " ",
                    engine.list(
                            "SELECT stored::VARCHAR FROM read_parquet('" + file + "') stored",
                            row -> row.getString(1)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
