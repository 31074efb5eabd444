package dev.ledgerline.core.store;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.schema.TableDefinition;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells where a table's imported files can be read: under its root, or under its {@link SpareRoot} once the root's owner
 * has deleted them. Make one for each request. Thread-safe.
 */
public final class ImportedFiles {
    private final @Nullable String root;
    private final @Nullable String spareRoot;

    private ImportedFiles(@Nullable String root, @Nullable String spareRoot) {
        this.root = root;
        this.spareRoot = spareRoot;
    }

    /** For the table whose folder is {@code location}. */
    public static ImportedFiles of(TableDefinition table, String location) {
        String root = table.root();
        if (root == null || !root.startsWith("/") || !location.startsWith("/")) {
            return asCommitted(table);
        }
        String spareRoot = location + "/" + SpareRoot.folderFor(root);
        return new ImportedFiles(root, new File(spareRoot).isDirectory() ? spareRoot : null);
    }

    /** For entries by which nobody opens a file. */
    public static ImportedFiles asCommitted(TableDefinition table) {
        return new ImportedFiles(table.root(), null);
    }

    public boolean hasSpare(String path) {
        return spareRoot != null && new File(spareRoot, path).isFile();
    }

    /** Whether only its spare is left. */
    public boolean isSpared(String path) {
        return spareRoot != null && !new File(root, path).exists() && hasSpare(path);
    }

    /** The same for a path in UTF-8. */
    public boolean isSpared(byte[] paths, int from, int to) {
        return spareRoot != null && isSpared(new String(paths, from, to - from, StandardCharsets.UTF_8));
    }

    /** Only for a table that has a spare. */
    public String spareRoot() {
        return Objects.requireNonNull(spareRoot);
    }

    public String rootOf(String path) {
        return isSpared(path) ? spareRoot() : Objects.requireNonNull(root);
    }
}
