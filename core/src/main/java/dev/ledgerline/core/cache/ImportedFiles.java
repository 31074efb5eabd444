package dev.ledgerline.core.cache;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.FolderLook.Presence;
import dev.ledgerline.core.store.Store;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells where a table's imported files can be read: under its root, or under its {@link SpareRoot} once the root's owner
 * has deleted them. Where only a request for each file could tell that, the spares serve as soon as the owner may have.
 * Make one for each request. It does no I/O until it is asked. Thread-safe.
 */
public final class ImportedFiles {
    private final @Nullable String root;
    private final @Nullable String location;
    private volatile @Nullable FolderLook spares;
    private @Nullable FolderLook originals;
    private @Nullable FolderLook lacking;
    private @Nullable Boolean prefersSpares;

    private ImportedFiles(@Nullable String root, @Nullable String location) {
        this.root = root;
        this.location = location;
        this.spares = location == null ? FolderLook.EMPTY : null;
    }

    /** For the table whose folder is {@code location}. */
    public static ImportedFiles of(TableDefinition table, String location) {
        String root = table.root();
        return root != null && SpareRoot.isLocation(root) && SpareRoot.isLocation(location)
                ? new ImportedFiles(root, location)
                : asCommitted(table);
    }

    /** For entries by which nobody opens a file. */
    public static ImportedFiles asCommitted(TableDefinition table) {
        return new ImportedFiles(table.root(), null);
    }

    /** Whether its spare is to be read. */
    public boolean isSpared(String path) {
        if (hasNoSpares()) {
            return false;
        }
        Presence original = originals().of(path);
        return original != Presence.THERE
                && spares().of(path) != Presence.ABSENT
                && (original == Presence.ABSENT || (prefersSpares() && lacking().of(path) == Presence.ABSENT));
    }

    /** The same for a path in UTF-8. */
    public boolean isSpared(byte[] paths, int from, int to) {
        return !hasNoSpares() && isSpared(new String(paths, from, to - from, StandardCharsets.UTF_8));
    }

    public boolean hasNoSpares() {
        return spares() == FolderLook.EMPTY;
    }

    /** Only for a table that has a spare. */
    public String spareRoot() {
        return Objects.requireNonNull(location) + "/" + SpareRoot.folderFor(root());
    }

    public String rootOf(String path) {
        return isSpared(path) ? spareRoot() : root();
    }

    private String root() {
        return Objects.requireNonNull(root);
    }

    private FolderLook spares() {
        FolderLook known = spares;
        return known != null ? known : lookAtSpares();
    }

    private synchronized FolderLook lookAtSpares() {
        if (spares == null) {
            spares = FolderLook.at(spareRoot());
        }
        return spares;
    }

    private synchronized FolderLook originals() {
        if (originals == null) {
            try {
                originals = FolderLook.at(root());
            } catch (LedgerlineException goneOrForbidden) {
                originals = FolderLook.BLIND;
            }
        }
        return originals;
    }

    private synchronized FolderLook lacking() {
        if (lacking == null) {
            lacking = FolderLook.at(new SpareNotes(Stores.open(Objects.requireNonNull(location))).lacking());
        }
        return lacking;
    }

    private synchronized boolean prefersSpares() {
        if (prefersSpares == null) {
            Store folder = Stores.open(Objects.requireNonNull(location));
            SpareNotes notes = new SpareNotes(folder);
            prefersSpares = (originals() == FolderLook.BLIND || !notes.isStillIntact(Stores.open(root())))
                    && notes.areSparesComplete();
        }
        return prefersSpares;
    }
}
