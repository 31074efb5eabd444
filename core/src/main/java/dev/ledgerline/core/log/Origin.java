package dev.ledgerline.core.log;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells one log from the others that have had its folder, by the term of slot 0, a fence that is never deleted. Slots,
 * roots and floors name it, since a write that was held up can land after its folder was removed. Copies
 * of a table share that term, so in a directory a log is also bound to the folder in which it was found. Thread-safe.
 */
public final class Origin {
    private final Store store;
    private final AtomicReference<@Nullable Long> known = new AtomicReference<>();
    private final AtomicReference<@Nullable Object> folder = new AtomicReference<>();
    private volatile boolean isGone;
    private volatile OptionalLong arrivedMillis = OptionalLong.empty();

    Origin(Store store) {
        this.store = store;
    }

    /** For what is written. It asks nothing of the store, which might name the next log by now. */
    public @Nullable Long known() {
        return known.get();
    }

    /** Must come before the log is first read. Does nothing once it has found slot 0. */
    public void learn() {
        if (known.get() == null) {
            Long found = read();
            if (found != null) {
                folder.compareAndSet(null, store.folderIdentity());
                arrivedMillis = readArrival();
                known.compareAndSet(null, found);
            }
        }
    }

    /** When slot 0 reached this store, as of {@link #learn}. A copy of the table has a date of its own. */
    public OptionalLong arrivedMillis() {
        return arrivedMillis;
    }

    /** Whether slot 0 has another date by now, as in another copy of the table, but also after a change of its owner. */
    public boolean hasArrivedAgain() {
        OptionalLong found = arrivedMillis.isEmpty() ? OptionalLong.empty() : readArrival();
        return found.isPresent() && !found.equals(arrivedMillis);
    }

    private OptionalLong readArrival() {
        return Objects.requireNonNullElse(
                readFirst(store, () -> store.arrivedMillis(Log.nameOf(0))), OptionalLong.empty());
    }

    /** Reads slot 0 again, to see whether another log has begun. Returns false if it is lost. */
    public boolean check() {
        Long own = known.get();
        Long found = read();
        checkFolder();
        if (own != null && found != null && !own.equals(found)) {
            abandon();
        }
        return found != null;
    }

    /** Gives the log up if its folder is no longer in its place. */
    public void checkFolder() {
        Object own = folder.get();
        if (own != null && !own.equals(store.folderIdentity())) {
            abandon();
        }
    }

    /**
     * Like {@link Store#create}, but never in a folder that has replaced this log's.
     *
     * @param look may give the log up on other evidence
     * @throws LedgerlineException {@code busy} if the log has been given up, in a directory
     */
    public boolean create(String name, byte[] sealed, Runnable look) {
        if (folder.get() == null) {
            return store.create(name, ByteBuffer.wrap(sealed));
        }
        // A create makes the folders that it lacks, which would be in the way of a backup that is about to be renamed.
        checkFolder();
        requireNotGone();
        return store.createGuarded(name, ByteBuffer.wrap(sealed), () -> {
            checkFolder();
            look.run();
            requireNotGone();
        });
    }

    /** The same, and an object that was there already is made durable. */
    public boolean publish(String name, byte[] sealed, Runnable look) {
        boolean created = create(name, sealed, look);
        if (!created) {
            store.makeDurable(name);
        }
        return created;
    }

    public void abandon() {
        isGone = true;
    }

    /** Whether the table's folder was removed, so that nothing which this process knows of it holds. That never ends. */
    public boolean isGone() {
        return isGone;
    }

    public void requireNotGone() {
        if (isGone) {
            throw LedgerlineException.busy("The table's folder was removed. Nothing was written. Ask for it again.");
        }
    }

    /** Asks the store, and refuses if another log has begun. */
    public void requireSame() {
        check();
        requireNotGone();
    }

    /**
     * Whether an object that has been opened is a stray one of an earlier log.
     *
     * @throws LedgerlineException {@code busy} if it is this log that has been replaced
     */
    public boolean disowns(byte[] sealed) {
        Long named = Envelope.originIn(sealed);
        if (named == null) {
            return false;
        }
        learn();
        Long own = known.get();
        if (own == null || own.equals(named)) {
            return false;
        }
        requireSame();
        return true;
    }

    /** Whether slot 0 can be read from a log's folder, sound or not. */
    public static boolean isIn(Store store) {
        return readFirst(store, () -> store.read(Log.nameOf(0))) != null;
    }

    private @Nullable Long read() {
        try {
            Slot first = readFirst(store, () -> Envelope.SLOT.read(store, Log.nameOf(0), Slot.class));
            return first == null ? null : first.term();
        } catch (CorruptException e) {
            return null;
        }
    }

    /** A file that fails twice, in a store that answers otherwise, counts as lost: a table can do without slot 0. */
    private static <T> @Nullable T readFirst(Store store, Supplier<@Nullable T> read) {
        try {
            return read.get();
        } catch (StoreException e) {
            if (e.isUnanswered() || !answersOtherwise(store)) {
                throw e;
            }
        }
        try {
            return read.get();
        } catch (StoreException again) {
            return null;
        }
    }

    private static boolean answersOtherwise(Store store) {
        return store.isRemote()
                ? store.list(Log.SLOTS, Log.nameOf(0), 1).stream().anyMatch(name -> store.size(name) >= 0)
                : !store.list(Log.SLOTS, "", 1).isEmpty();
    }
}
