package dev.ledgerline.core.tenure;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.io.SharedRead;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this process knows of one series of a {@link Tenure}'s records. They are numbered, each is created if absent and never
 * deleted, and the newest says all. A store can still lose them, or be set back, so memory alone proves nothing:
 *
 * <ul>
 *   <li>A term was in force when a look began that found the last known record unchanged, and no further one.
 *   <li>It has ended once a listing shows no gap, and the newest record says so.
 * </ul>
 *
 * Thread-safe.
 */
final class Series {
    private static final Pattern NUMBER = Pattern.compile("\\d{12}");

    /** People and tools may leave other things among the records. */
    private static final int LISTED = 8;

    /** Whoever finds this many new records may be far behind, and lists them. */
    private static final int READ_IN_TURN = 2;

    private static final int FAILED_WRITES = 3;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /**
     * A record, as this process found it.
     *
     * @param ending null if it is damaged. It then proves neither that a term lasts nor that it has ended
     */
    private record Found(long number, @Nullable Ending ending, Set<Long> revoked, long seenNanos) {
        static final Found NONE = new Found(-1, Ending.NONE, Set.of(), 0);

        boolean endsAll() {
            return ending != null && ending.endsAll();
        }

        boolean ends(long term) {
            return endsAll() || revoked.contains(term);
        }

        boolean isOpen() {
            return ending != null && !ending.endsAll();
        }

        boolean isSame(@Nullable Found other) {
            return other != null && number == other.number && Objects.equals(ending, other.ending);
        }

        /** Whether a series that has that record can go on to this one. */
        boolean mayFollow(Found earlier) {
            return number > earlier.number
                    && (!isOpen() || (!earlier.endsAll() && revoked.containsAll(earlier.revoked)));
        }
    }

    /**
     * The whole series, as the store had it. They are numbered as they begin.
     *
     * @param gaps the first absent number of each, at which a process that is behind would look for ever
     */
    private record Survey(long number, Found newest, List<Long> gaps) {
        boolean shows(Predicate<Found> wanted) {
            return gaps.isEmpty() && wanted.test(newest);
        }
    }

    private final Store records;
    private final Platform platform;
    private final SharedRead<Series> looks;
    private final Lock surveying;
    private final Set<Long> doomed = new ConcurrentSkipListSet<>();
    private final AtomicReference<Found> newest = new AtomicReference<>(Found.NONE);
    private final AtomicLong surveys = new AtomicLong();
    private final AtomicLong losses = new AtomicLong();
    private volatile boolean isListed;

    /** Guarded by {@link #surveying}. */
    private Survey lastSurvey = new Survey(0, Found.NONE, List.of());

    /** @param isNew whether this process has just drawn the tenure's number */
    Series(boolean isNew, Store records, Platform platform, IoScheduler io) {
        this.isListed = isNew;
        this.records = records;
        this.platform = platform;
        this.looks = io.share(Series::lookForAll, Objects::equals);
        this.surveying = platform.newLock();
    }

    /** Whether the term was in force at the last look. Reads nothing. */
    boolean holds(long term) {
        Found known = newest();
        return known.isOpen() && !known.ends(term) && losses() == 0;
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

    /** How often the store has lacked a known record. From the first time on, this series proves no term. Reads nothing. */
    long losses() {
        return losses.get();
    }

    /** Whether it is worth beginning a term in. Reads nothing. */
    boolean isOpen() {
        return newest().isOpen() && losses() == 0;
    }

    /** For how long this process has known that none of its terms can be proven. Zero while it is open. */
    Duration sinceEnd() {
        Found known = newest();
        return Duration.ofNanos(known.isOpen() ? 0 : platform.nanoTime() - known.seenNanos);
    }

    /** Learns of all records that were stored before this call. As a rule it takes one round of small requests. */
    void look() {
        IoClass.LOG.run(() -> {
            boolean isBehind = true;
            for (int found = isListed ? 0 : READ_IN_TURN; isBehind && found < READ_IN_TURN; found++) {
                isBehind = readNext();
            }
            if (isBehind) {
                readNewest(newest(), list(LISTED));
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
        Found known = newest();
        if (known.endsAll() || losses() > 0) {
            return false;
        }
        AtomicReference<@Nullable Found> next = new AtomicReference<>();
        Runnable reading = () -> next.set(read(known.number + 1));
        boolean isSideBySide = known.number >= 0 && records.isRemote();
        if (isSideBySide) {
            SideBySide.run(platform, List.of(reading, () -> IoClass.LOG.run(() -> noteIfLost(known))));
        } else {
            reading.run();
        }
        Found found = next.get();
        // The next may be a late write into a store that has just been set back.
        if (found != null || !isSideBySide) {
            noteIfLost(known);
        }
        if (found != null) {
            learn(known, found);
        }
        return found != null;
    }

    private void noteIfLost(Found known) {
        if (known.number >= 0 && !known.isSame(fetch(known.number))) {
            losses.incrementAndGet();
        }
    }

    private NavigableSet<Long> list(int limit) {
        return records.list("", "", limit).stream()
                .filter(NUMBER.asMatchPredicate())
                .map(Ordinals::parseDescending)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** @param known the newest before the listing began */
    private Found readNewest(Found known, NavigableSet<Long> listed) {
        Found found = listed.isEmpty() ? Found.NONE : require(listed.last());
        learn(known, found);
        isListed = true;
        return found;
    }

    private Found require(long number) {
        Found found = read(number);
        if (found == null) {
            throw StoreException.vanished(records.location() + "/" + Ordinals.descending(number));
        }
        return found;
    }

    /** Null if it is absent. Otherwise it is durable. */
    private @Nullable Found read(long number) {
        Found found = fetch(number);
        if (found != null && !found.isSame(newest())) {
            records.makeDurable(Ordinals.descending(number));
        }
        return found;
    }

    private @Nullable Found fetch(long number) {
        try {
            Ending ending = Envelope.TENURE.read(records, Ordinals.descending(number), Ending.class);
            return ending == null ? null : found(number, ending);
        } catch (CorruptException damaged) {
            return new Found(number, null, Set.of(), platform.nanoTime());
        }
    }

    private Found found(long number, Ending ending) {
        return new Found(number, ending, Set.copyOf(ending.revoked()), platform.nanoTime());
    }

    /** @param before a record that was known before {@code found} was asked for */
    private void learn(Found before, Found found) {
        if (found.isSame(before) || found.mayFollow(before)) {
            newest.updateAndGet(known -> known.number < found.number ? found : known);
        } else {
            losses.incrementAndGet();
            newest.set(found);
        }
    }

    /** Whether the store shows every process that the term has ended. */
    boolean hasEnded(long term) {
        long begunBefore = surveys.get();
        return inTurn(() -> surveyAfter(begunBefore).shows(found -> found.ends(term)));
    }

    /** Ends all its terms. Of the threads that ask for that, one writes. */
    void end() {
        appendUntil(Found::endsAll, Ending::endingAll);
    }

    /** Ends one term. Those that wait together share a record. */
    void revoke(long term) {
        doomed.add(term);
        try {
            appendUntil(
                    found -> found.ends(term),
                    last -> new Ending(
                            false,
                            Stream.concat(last.revoked().stream(), Stream.concat(Stream.of(term), doomed.stream()))
                                    .distinct()
                                    .toList(),
                            last.witnesses()));
        } finally {
            doomed.remove(term);
        }
    }

    /**
     * Names these witnesses, unless the tenure has ended. It always takes a new record, whose number is then not free for an
     * earlier call's that lands late.
     */
    void name(List<Witness> witnesses) {
        long before = newest().number;
        appendUntil(
                found -> found.endsAll()
                        || (found.number > before
                                && found.ending != null
                                && found.ending.witnesses().equals(witnesses)),
                last -> new Ending(false, last.revoked(), witnesses));
    }

    private void appendUntil(Predicate<Found> isDone, UnaryOperator<Ending> change) {
        long begunBefore = surveys.get();
        inTurn(() -> {
            long stale = begunBefore;
            for (int failures = 0; ; stale = surveys.get()) {
                try {
                    Survey survey = surveyAfter(stale);
                    if (survey.shows(isDone) || append(survey, change).shows(isDone)) {
                        return true;
                    }
                } catch (StoreException e) {
                    if (++failures == FAILED_WRITES || StoreException.tellsOfFullStore(e)) {
                        throw e;
                    }
                }
            }
        });
    }

    /** Threads that have waited together share one. */
    private Survey surveyAfter(long stale) {
        if (lastSurvey.number <= stale) {
            long number = surveys.incrementAndGet();
            Found known = newest();
            NavigableSet<Long> listed = list(Integer.MAX_VALUE);
            List<Long> gaps = listed.stream()
                    .filter(stored -> stored > 0 && !listed.contains(stored - 1))
                    .map(stored -> Objects.requireNonNullElse(listed.lower(stored), -1L) + 1)
                    .filter(gap -> !isEndOfAll(gap - 1))
                    .toList();
            lastSurvey = new Survey(number, readNewest(known, listed), gaps);
        }
        return lastSurvey;
    }

    /** Nobody looks behind such a record. */
    private boolean isEndOfAll(long number) {
        Found found = number < 0 ? null : read(number);
        return found != null && found.endsAll();
    }

    /** Fills the gaps, or else writes the next record. What is lost or damaged is unknown, so it takes the end of all terms. */
    private Survey append(Survey survey, UnaryOperator<Ending> change) {
        Found last = survey.newest;
        Ending end = Objects.requireNonNullElse(last.ending, Ending.NONE).endingAll();
        if (!survey.gaps.isEmpty()) {
            survey.gaps.forEach(gap -> create(gap, end));
            return survey;
        }
        Found found = create(last.number + 1, last.ending == null || losses() > 0 ? end : change.apply(last.ending));
        learn(last, found);
        lastSurvey = new Survey(survey.number, found, List.of());
        return lastSurvey;
    }

    /** Returns the record that has won. */
    private Found create(long number, Ending ending) {
        return Envelope.TENURE.create(records, Ordinals.descending(number), ending)
                ? found(number, ending)
                : require(number);
    }

    private boolean inTurn(BooleanSupplier work) {
        awaitTurn();
        try {
            return IoClass.LOG.call(work::getAsBoolean);
        } finally {
            surveying.unlock();
        }
    }

    private void awaitTurn() {
        try {
            if (surveying.tryLock(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        throw LedgerlineException.busy("The coordinator has been ending a term for " + PATIENCE.toSeconds()
                + " s; the store may be slow. Try again.");
    }

    private Found newest() {
        return Objects.requireNonNull(newest.get());
    }
}
