package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.FileCopies;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second copy of tombstones and lasting claims. Every add is checked against them, and no log could rebuild
 * one. A copy is named after its run, so cleanup treats it as it does that. Thread-safe.
 */
public record ClaimCopies(Storage storage) {
    private static final Logger LOG = LoggerFactory.getLogger(ClaimCopies.class);
    private static final String SUFFIX = "-copy";

    /**
     * Copies what has no copy of its size, and returns the tombstones that are lost. The next vacuum makes up for a failure.
     *
     * @throws CorruptException for the caller to {@link #mend}
     */
    public List<Claim> keep(TableState state) {
        List<Claim> lost = new ArrayList<>();
        for (Claim claim : state.layout().claims()) {
            List<String> lacking = claim.status() == Claim.Status.OWNED ? List.of() : withoutCopy(claim.ref());
            try {
                for (String name : lacking) {
                    storage.runs().verifyObject(claim.ref(), name, name);
                    if (hasDamagedCopy(claim, name)) {
                        storage.store().delete(List.of(name + SUFFIX));
                    }
                    if (storage.store().size(name + SUFFIX) < 0) {
                        copy(name, name + SUFFIX);
                    }
                }
            } catch (CorruptException e) {
                if (!isLostTombstone(claim, e)) {
                    throw e;
                }
                LOG.warn(
                        "{} Vacuum drops this tombstone, and commits look for the files that it may have named.",
                        e.detail());
                lost.add(claim);
            } catch (StoreException e) {
                LOG.warn("A claim has no second copy yet: {}", e.detail());
            }
        }
        return lost;
    }

    private List<String> withoutCopy(RunRef run) {
        List<String> names = run.objectNames();
        Set<String> lacking = ConcurrentHashMap.newKeySet();
        storage.resources().cores().forEachBlocking(names.size(), i -> {
            long size = storage.store().size(names.get(i) + SUFFIX);
            if (size < 0 || size != storage.store().size(names.get(i))) {
                lacking.add(names.get(i));
            }
        });
        return names.stream().filter(lacking::contains).toList();
    }

    /** Reads the second copies of {@code claim}, and describes the damaged ones of sound objects. One may not be made yet. */
    public List<String> problems(Claim claim) {
        return claim.ref().objectNames().stream()
                .filter(name -> hasDamagedCopy(claim, name) && isSound(claim, name, name))
                .map(name -> "The second copy " + name + SUFFIX
                        + " is damaged, and the first is sound. Delete the second and run vacuum, which makes it anew.")
                .toList();
    }

    /** It looks twice, since cleanup may take the copy while it is read. */
    private boolean hasDamagedCopy(Claim claim, String name) {
        String copy = name + SUFFIX;
        return storage.store().size(copy) >= 0
                && !isSound(claim, name, copy)
                && storage.store().size(copy) >= 0;
    }

    /** Whether {@code damage} is to {@code claim}, and that is a tombstone which no copy can mend. */
    public boolean isLostTombstone(Claim claim, CorruptException damage) {
        return claim.isTombstone()
                && holds(claim, damage.objectName())
                && storage.store().size(damage.objectName() + SUFFIX) < 0;
    }

    /**
     * Puts the object of {@code damage} back, and returns whether the work that met it should be tried again. Any number
     * of processes may do this at once: the object goes only if its copy was read and is sound, and the copy only if it
     * was read and is not.
     */
    public boolean mend(CorruptException damage, TableState state) {
        String name = damage.objectName();
        Store store = storage.store();
        Claim claim = state.layout().claims().stream()
                .filter(one -> holds(one, name))
                .findAny()
                .orElse(null);
        if (claim == null || store.size(name + SUFFIX) < 0) {
            return false;
        }
        try {
            boolean isThere = store.size(name) >= 0;
            if (isSound(claim, name, name)) {
                return true;
            } else if (!isSound(claim, name, name + SUFFIX)) {
                if (claim.isTombstone()) {
                    // Commits do without a tombstone only once its copy is gone.
                    store.delete(List.of(name + SUFFIX));
                }
                return claim.isTombstone();
            }
            LOG.warn("{} Putting its copy back.", damage.detail());
            if (isThere) {
                store.delete(List.of(name));
            }
            putBack(name);
            return true;
        } catch (CorruptException other) {
            return holds(claim, other.objectName()) && mend(other, state);
        }
    }

    private void putBack(String name) {
        try {
            copy(name + SUFFIX, name);
        } catch (StoreException failure) {
            // Somebody else may have been quicker.
            if (storage.store().size(name) < 0) {
                throw failure;
            }
        }
    }

    /** @throws CorruptException if damage to the run's manifest keeps it from telling */
    private boolean isSound(Claim claim, String object, String storedAs) {
        try {
            storage.runs().verifyObject(claim.ref(), object, storedAs);
            return true;
        } catch (CorruptException damage) {
            if (!damage.objectName().equals(storedAs)) {
                throw damage;
            }
            return false;
        }
    }

    private static boolean holds(Claim claim, String object) {
        return !claim.ref().isInline() && claim.ref().objectNames().contains(object);
    }

    private void copy(String from, String to) {
        FileCopies.copy(storage.store(), from, storage.store(), to);
    }
}
