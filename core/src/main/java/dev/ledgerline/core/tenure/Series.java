package dev.ledgerline.core.tenure;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.io.SharedRead;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this process knows of one series of a {@link Tenure}'s records. They are numbered, each is created if absent and never
 * deleted, and the newest says all. So a term was in force when a look began that found no further record. Thread-safe.
 */
final class Series {
    private static final Pattern NUMBER = Pattern.compile("\\d{12}");

    /** People and tools may leave other things among the records. */
    private static final int LISTED = 8;

    /** Whoever finds this many new records may be far behind, and lists them. */
    private static final int READ_IN_TURN = 2;

    private static final int FAILED_WRITES = 3;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration MENDS_APART = Duration.ofSeconds(2);

    /**
     * The newest record that this process has seen.
     *
     * @param ending null if it is damaged. It then proves neither that a term lasts nor that it has ended
     */
    private record Newest(long number, @Nullable Ending ending, Set<Long> revoked, long seenNanos) {
        boolean endsAll() {
            return ending != null && ending.endsAll();
        }

        boolean isOpen() {
            return ending != null && !ending.endsAll();
        }
    }

    private final Store records;
    private final Platform platform;
    private final SharedRead<Series> looks;
    private final Lock writing;
    private final Set<Long> doomed = new ConcurrentSkipListSet<>();
    private final AtomicReference<Newest> newest = new AtomicReference<>(new Newest(-1, Ending.NONE, Set.of(), 0));
    private volatile boolean isListed;
    private volatile long mendedNanos;

    /** @param isNew whether this process has just drawn the tenure's number */
    Series(boolean isNew, Store records, Platform platform, IoScheduler io) {
        this.isListed = isNew;
        this.records = records;
        this.platform = platform;
        this.looks = io.share(Series::lookForAll, Objects::equals);
        this.writing = platform.newLock();
        this.mendedNanos = platform.nanoTime();
    }

    /** Whether the term was in force at the last look. Reads nothing. */
    boolean holds(long term) {
        Newest known = newest();
        return known.isOpen() && !known.revoked.contains(term);
    }

    /** Whether a durable record is known to have ended the term. Reads nothing. */
    boolean hasEnded(long term) {
        Newest known = newest();
        return known.endsAll() || known.revoked.contains(term);
    }

    /** The newest record that is known, or null if that is damaged. Reads nothing. */
    @Nullable
    Ending known() {
        return newest().ending;
    }

    /** When this process learned of that record. */
    long knownSinceNanos() {
        return newest().seenNanos;
    }

    /** Whether it is worth beginning a term in. Reads nothing. */
    boolean isOpen() {
        return newest().isOpen();
    }

    /** For how long this process has known that none of its terms can be proven. Zero while it is open. */
    Duration sinceEnd() {
        Newest known = newest();
        return Duration.ofNanos(known.isOpen() ? 0 : platform.nanoTime() - known.seenNanos);
    }

    /** Learns of all records that were stored before this call. As a rule it takes one small request. */
    void look() {
        IoClass.LOG.run(() -> {
            int found = 0;
            while (isListed && found < READ_IN_TURN && readNext()) {
                found++;
            }
            if (!isListed || found == READ_IN_TURN) {
                readListed();
            }
        });
    }

    /** Has {@code wait} require a {@link #look} which all tables share. */
    void lookIn(SharedRead.Wait wait) {
        wait.require(looks, this);
    }

    private boolean lookForAll() {
        look();
        return true;
    }

    /** Returns whether there may be more. */
    private boolean readNext() {
        Newest known = newest();
        return !known.endsAll() && read(known.number + 1);
    }

    private void readListed() {
        records.list("", "", LISTED).stream()
                .filter(NUMBER.asMatchPredicate())
                .map(Ordinals::parseDescending)
                .findFirst()
                .filter(number -> number > newest().number)
                .ifPresent(this::read);
        isListed = true;
    }

    private boolean read(long number) {
        Ending found;
        try {
            found = Envelope.TENURE.read(records, Ordinals.descending(number), Ending.class);
            if (found == null) {
                return false;
            }
        } catch (CorruptException damaged) {
            found = null;
        }
        records.makeDurable(Ordinals.descending(number));
        learn(number, found);
        return true;
    }

    private void learn(long number, @Nullable Ending ending) {
        Newest next = new Newest(
                number, ending, ending == null ? Set.of() : Set.copyOf(ending.revoked()), platform.nanoTime());
        newest.updateAndGet(known -> known.number < number && !known.endsAll() ? next : known);
    }

    /** Ends all its terms. Of the threads that ask for that, one writes. */
    void end() {
        appendUntil(() -> newest().endsAll(), () -> Objects.requireNonNullElse(known(), Ending.NONE)
                .endingAll());
    }

    /** Ends one term. Those that wait together share a record. */
    void revoke(long term) {
        doomed.add(term);
        try {
            appendUntil(() -> hasEnded(term), () -> revoking(term));
        } finally {
            doomed.remove(term);
        }
    }

    private Ending revoking(long term) {
        Ending last = newest().ending;
        return last == null
                ? Ending.NONE.endingAll()
                : new Ending(
                        false,
                        Stream.concat(Stream.concat(last.revoked().stream(), Stream.of(term)), doomed.stream())
                                .distinct()
                                .toList(),
                        last.witnesses());
    }

    /**
     * Names these witnesses, unless the tenure has ended. It always takes a new record, whose number is then not free for an
     * earlier call's that lands late.
     */
    void name(List<Witness> witnesses) {
        long before = newest().number;
        appendUntil(
                () -> {
                    Newest known = newest();
                    return known.endsAll()
                            || (known.number > before
                                    && known.ending != null
                                    && known.ending.witnesses().equals(witnesses));
                },
                () -> {
                    Ending last = known();
                    return last == null ? Ending.NONE.endingAll() : new Ending(false, last.revoked(), witnesses);
                });
    }

    private void appendUntil(BooleanSupplier isDone, Supplier<Ending> next) {
        if (isDone.getAsBoolean()) {
            return;
        }
        awaitTurn();
        try {
            IoClass.LOG.run(() -> {
                for (int failures = 0; !isDone.getAsBoolean(); ) {
                    try {
                        append(next);
                    } catch (StoreException e) {
                        if (++failures == FAILED_WRITES) {
                            throw e;
                        }
                    }
                }
            });
        } finally {
            writing.unlock();
        }
    }

    /** The number is taken first: if a later record is learned meanwhile, that number is no longer free. */
    private void append(Supplier<Ending> next) {
        if (!isListed) {
            readListed();
            return;
        }
        Newest last = newest();
        if (last.endsAll()) {
            return;
        }
        long number = last.number + 1;
        Ending ending = next.get();
        if (Envelope.TENURE.create(records, Ordinals.descending(number), ending)) {
            learn(number, ending);
        } else if (!read(number)) {
            throw StoreException.vanished(records.location() + "/" + Ordinals.descending(number));
        } else if (!newest().endsAll()) {
            look();
        }
    }

    /**
     * For its own process, every few seconds. That looks only behind the newest record, and so would miss a rival's which took
     * the number of a lost one. Returns false if it has found that, or damage.
     */
    boolean mend() {
        Newest known = newest();
        if (known.number < 0 || known.ending == null || platform.nanoTime() - mendedNanos < MENDS_APART.toNanos()) {
            return true;
        }
        mendedNanos = platform.nanoTime();
        return isStored(known.number, known.ending);
    }

    private boolean isStored(long number, Ending ending) {
        String name = Ordinals.descending(number);
        try {
            Ending stored = Envelope.TENURE.read(records, name, Ending.class);
            return stored == null ? Envelope.TENURE.create(records, name, ending) : stored.equals(ending);
        } catch (CorruptException damaged) {
            return false;
        }
    }

    private void awaitTurn() {
        try {
            if (writing.tryLock(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        throw LedgerlineException.busy("The coordinator has been ending a term for " + PATIENCE.toSeconds()
                + " s; the store may be slow. Try again.");
    }

    private Newest newest() {
        return Objects.requireNonNull(newest.get());
    }
}
