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
    private final boolean keepsSpares;
    private final boolean reusesNames;
    private volatile @Nullable FolderLook spares;
    private @Nullable FolderLook originals;
    private @Nullable FolderLook unspared;
    private @Nullable Boolean prefersSpares;

    private ImportedFiles(@Nullable String root, @Nullable String location, boolean keepsSpares, boolean reusesNames) {
        this.keepsSpares = keepsSpares;
        this.reusesNames = reusesNames;
        this.root = root;
        this.location = location;
        this.spares = location == null ? FolderLook.EMPTY : null;
    }

    /** For the table whose folder is {@code location}, and whose newest state says whether it keeps spares. */
    public static ImportedFiles of(TableDefinition table, String location, boolean keepsSpares) {
        String root = table.root();
        return root != null && SpareRoot.isLocation(root) && SpareRoot.isLocation(location)
                ? new ImportedFiles(root, location, keepsSpares, SpareRoot.reusesNames(table))
                : asCommitted(table);
    }

    /** For entries by which nobody opens a file. */
    public static ImportedFiles asCommitted(TableDefinition table) {
        return new ImportedFiles(table.root(), null, false, false);
    }

    /** Whether its spare is to be read. Where names are used again, the original may be replaced before anybody opens it. */
    public boolean isSpared(String path) {
        if (hasNoSpares()) {
            return false;
        } else if (reusesNames) {
            return hasSpare(path);
        }
        Presence original = originals().of(path);
        return original != Presence.THERE
                && spares().of(path) != Presence.ABSENT
                && (original == Presence.ABSENT || (prefersSpares() && hasSpare(path)));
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

    /** For a reference that must outlast Delta's vacuum: the spares' folder, if the file is sure to be there. */
    public String lastingRootOf(String path) {
        return hasSpare(path) ? spareRoot() : rootOf(path);
    }

    private boolean hasSpare(String path) {
        Presence spare = spares().of(path);
        return spare == Presence.THERE
                || (spare == Presence.UNKNOWN && unspared().of(path) == Presence.ABSENT);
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

    /** The files that lack a spare. */
    private synchronized FolderLook unspared() {
        if (unspared == null) {
            SpareFolder folder = new SpareFolder(tableFolder(), root());
            unspared = keepsSpares
                    ? FolderLook.EMPTY
                    : folder.wasFilledEarlier() ? folder.earlierExceptions() : FolderLook.BLIND;
        }
        return unspared;
    }

    private synchronized boolean prefersSpares() {
        if (prefersSpares == null) {
            prefersSpares = originals() == FolderLook.BLIND
                    || !new IntactNotes(tableFolder()).isStillIntact(Stores.open(root()));
        }
        return prefersSpares;
    }

    private Store tableFolder() {
        return Stores.open(Objects.requireNonNull(location));
    }
}
