package dev.ledgerline.core.log.replay;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Periods;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.log.SlotReader;
import dev.ledgerline.core.log.SlotSearch;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.RetentionClock;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds versions in the log, by number or by time, and knows which of them retention has expired. Thread-safe. */
public final class Versions {

    private final Log log;
    private final RetentionClock clock;
    private final LogStart start;
    private final StoreDates dates;
    private final VacuumWitnesses witnesses;
    private volatile @Nullable Landmark lastDated;
    private volatile @Nullable Landmark retained;

    /** No version of this table from {@code version} on was replaced before {@code timeMillis}. */
    private record Landmark(long createdSlot, long version, long timeMillis) {}

    public Versions(Log log, Roots roots, StoreDates dates, RetentionClock clock) {
        this.dates = dates;
        this.witnesses = new VacuumWitnesses(dates.logFolder());
        this.log = log;
        this.start = new LogStart(log, roots);
        this.clock = clock;
    }

    public RetentionClock clock() {
        return clock;
    }

    public VacuumWitnesses witnesses() {
        return witnesses;
    }

    /** {@code head} with the floor at which its log really begins, as far as this process has found out. */
    public TableState kept(TableState head) {
        return start.applyTo(head);
    }

    /** Whether the log has been found to lack its first versions, although not all of them have expired. */
    public boolean lacksRetained(TableState head) {
        return head.exists() && start.isTooLate(head, cutoffMillis(head));
    }

    /** {@code head} with the floor from which its log ought to be whole. */
    public TableState owed(TableState head) {
        return lacksRetained(head) ? head : kept(head);
    }

    /** Takes note that every slot from the floor of {@code checked} on is stored, so lost ones have been put back. */
    public void foundWhole(TableState checked) {
        if (kept(checked).firstSlot() > checked.firstSlot()) {
            start.forget();
        }
    }

    /** Has the log begin after the object of {@code loss}, if that is a slot which no retained version needs. */
    public void giveUpIfUnneeded(CorruptException loss, TableState head) {
        Optional<SlotName> slot = SlotName.parse(loss.objectName());
        if (head.exists() && slot.isPresent()) {
            start.movePast(slot.get().number(), head, cutoffMillis(head));
        }
    }

    /** A version expires when it has been out of date for the whole retention period. The newest never does. */
    public void requireRetained(TableState head, long version) {
        requireKept(head, version);
        if (version < Math.min(head.version(), head.upkeep().oldestTaggedVersion()) && hasExpired(head, version)) {
            throw expired("Version " + version, head);
        }
        requireUnvacuumed(head, version);
    }

    /** The same for the version of {@code state}. One that was made within the period needs no search of the log. */
    public void requireRetained(TableState head, TableState state) {
        if (state.version() < head.version() && state.timeMillis() < cutoffMillis(head)) {
            requireRetained(head, state.version());
        }
        requireUnvacuumed(head, state.version());
    }

    private void requireUnvacuumed(TableState head, long version) {
        if (version < head.version() && version < witnesses.oldestVersion()) {
            throw new LedgerlineException(
                    ErrorCode.VERSION_EXPIRED,
                    "Vacuum may have deleted files of version " + version
                            + " before the bucket was set back. Read version " + witnesses.oldestVersion()
                            + " or a newer one.");
        }
    }

    /** Like {@link #requireReplayable}, from where the log really begins. */
    public void requireKept(TableState head, long version) {
        requireReplayable(head, version);
        if (version < kept(head).oldestVersion()) {
            throw gone("Version " + version, head);
        }
    }

    /** Refuses a version that is yet to come, or that cleanup or vacuum has taken. */
    public static void requireReplayable(TableState head, long version) {
        if (version < 0 || version > head.version()) {
            throw LedgerlineException.notFound(
                    "There is no version " + version + "; the newest is " + head.version() + ".");
        }
        if (version < head.oldestVersion()) {
            throw expired("Version " + version, head);
        }
    }

    /** For a write that would bring rows of {@code version} back, or keep them. */
    public static void requireUnerased(TableState head, long version) {
        if (version < head.upkeep().erasedVersion()) {
            throw new LedgerlineException(
                    ErrorCode.VERSION_EXPIRED,
                    "An erasure has given up the versions before %d, and this write rests on version %d. Nothing was written."
                            .formatted(head.upkeep().erasedVersion(), version));
        }
    }

    /** A search reads a dozen slots in turn, so the oldest version that one found retained answers for later ones. */
    private boolean hasExpired(TableState head, long version) {
        long cutoffMillis = cutoffMillis(head);
        Landmark known = retained;
        if (known != null
                && known.createdSlot() == head.createdSlot()
                && known.version() <= version
                && known.timeMillis() >= cutoffMillis) {
            return false;
        }
        Slot next = slotOf(head, version + 1);
        long replacedMillis =
                next.timeMillis() < cutoffMillis ? dates.of(log, next, clock.latestMillis()) : next.timeMillis();
        if (replacedMillis >= cutoffMillis) {
            retained = new Landmark(head.createdSlot(), version, replacedMillis);
        }
        return replacedMillis < cutoffMillis;
    }

    public long oldestRetained(TableState head) {
        long cutoffMillis = cutoffMillis(head);
        long low = kept(head).oldestVersion();
        long high = Math.max(
                low, Math.min(newestAt(head, cutoffMillis - 1), head.upkeep().oldestTaggedVersion()));
        // Nearly always the store's date of that version agrees with its own.
        return lastWhere(low, high, high, version -> storedMillis(head, version) < cutoffMillis);
    }

    /** The last version that passes, or {@code low}. None passes after one has failed. */
    private static long lastWhere(long low, long high, long firstTried, LongPredicate passes) {
        for (long version = firstTried; low < high; version = (low + high + 1) / 2) {
            if (passes.test(version)) {
                low = version;
            } else {
                high = version - 1;
            }
        }
        return low;
    }

    /** Whether the store's date of {@code version} is later than its own, and not yet {@code period} ago. */
    public boolean cameLateWithin(Duration period, TableState head, long version) {
        return lateMillis(head, version) >= clock.cutoffMillis(period);
    }

    /** The store's date of {@code version}, if that is still known and later than its own. Else long ago. */
    public long lateMillis(TableState head, long version) {
        try {
            return version >= Math.max(1, kept(head).oldestVersion()) ? storedMillis(head, version) : Long.MIN_VALUE;
        } catch (CorruptException lost) {
            return Long.MIN_VALUE;
        }
    }

    /** When the store got {@code version}, if that was later than the date of its slot. Else long ago. */
    private long storedMillis(TableState head, long version) {
        Landmark known = lastDated;
        if (known == null || known.createdSlot() != head.createdSlot() || known.version() != version) {
            Slot slot = slotOf(head, version);
            long millis = dates.of(log, slot, clock.latestMillis());
            known = new Landmark(head.createdSlot(), version, millis > slot.timeMillis() ? millis : Long.MIN_VALUE);
            lastDated = known;
        }
        return known.timeMillis();
    }

    /** The version that was newest at {@code time}. */
    public long at(TableState head, Instant time) {
        Instant bounded = Collections.max(
                List.of(Instant.EPOCH, Collections.min(List.of(time, Instant.ofEpochMilli(head.timeMillis())))));
        long version = newestAt(head, bounded.toEpochMilli());
        if (version >= 0) {
            long byStore = version < head.version() ? pastDatesAhead(head, version, bounded.toEpochMilli()) : version;
            if (byStore != version && !clock.clocksAgree()) {
                throw LedgerlineException.busy(
                        ("As of %s, the log's dates give version %d and the store's give version %d."
                                        + " This coordinator's clock disagrees with the store's, so it cannot tell which is right."
                                        + " Set the clocks, ask another coordinator, or read by version.")
                                .formatted(time, version, byStore));
            }
            return byStore;
        }
        throw kept(head).firstSlot() > head.createdSlot()
                ? gone("The table as of " + time, head)
                : LedgerlineException.notFound("The table did not exist at " + time + ".");
    }

    /** A fast clock dates its commit, and all that follow until that date, too late. The store tells when they really came. */
    private long pastDatesAhead(TableState head, long found, long timeMillis) {
        return lastWhere(found, head.version(), found + 1, version -> cameBetween(head, version, found, timeMillis));
    }

    /** Whether the store got {@code version} ahead of its date, after version {@code found} was made, and by this time. */
    private boolean cameBetween(TableState head, long version, long found, long timeMillis) {
        Slot slot = slotOf(head, version);
        return dates.beforeOwnDate(log, slot.number(), slot.timeMillis()).stream()
                .anyMatch(millis ->
                        millis <= timeMillis && newestAt(head, millis + RetentionClock.AGREEMENT_MILLIS) >= found);
    }

    /** The store's date of a slot, if {@link #at} goes by that. It does not where the store's clock was slow. */
    OptionalLong arrivalAheadOfDate(TableState head, long slot, long ownMillis) {
        return dates.beforeOwnDate(log, slot, ownMillis).stream()
                .filter(millis -> {
                    long latestMillis = millis + RetentionClock.AGREEMENT_MILLIS;
                    long found = newestAt(head, latestMillis);
                    return found >= 0 && found < head.version() && cameBetween(head, found + 1, found, latestMillis);
                })
                .findAny();
    }

    /** The slot that holds {@code version}, which must not have been cleaned up. */
    public Slot slotOf(TableState head, long version) {
        return slotOf(head, version, 0);
    }

    private Slot slotOf(TableState head, long version, long earliestSlot) {
        TableState kept = kept(head);
        if (kept.firstSlot() > head.firstSlot()
                && version <= kept.upkeep().cleanup().floorVersion()) {
            throw gone("Version " + version, head);
        }
        return log.require(SlotSearch.firstReaching(
                log, Math.max(earliestSlot, kept.firstSlot()), head.slot(), Slot::version, version));
    }

    /** Hands over the commits after version {@code after}, up to version {@code last}, in order. */
    public void forEach(TableState head, long after, long last, Consumer<Entry.Commit> reader) {
        forEachWhile(head, after, last, commit -> {
            reader.accept(commit);
            return true;
        });
    }

    /**
     * The same up to the version of {@code head}. Slots that this process has followed come from its own disk, so one that
     * has taken over checks an open merge without fetching thousands.
     *
     * @param slotOfAfter that of a sequencer's state at version {@code after}, which spares a search of the log, or else 0
     */
    public void forEachSince(TableState head, long after, long slotOfAfter, Consumer<Entry.Commit> reader) {
        if (after < head.version()) {
            long first = slotOfAfter > kept(head).firstSlot()
                    ? slotOfAfter
                    : slotOf(head, after + 1).number();
            forEachIn(log.readPast(first, head.slot(), head.slot()), first, after, head.version(), (slot, commit) -> {
                reader.accept(commit);
                return true;
            });
        }
    }

    /** Like {@link #forEach}, until {@code reader} returns false. */
    public void forEachWhile(TableState head, long after, long last, Predicate<Entry.Commit> reader) {
        forEachWhile(head, after, last, 0, (slot, commit) -> reader.test(commit));
    }

    void forEachWhile(
            TableState head, long after, long last, long earliestSlot, BiPredicate<Slot, Entry.Commit> reader) {
        if (after < last) {
            long first = slotOf(head, after + 1, earliestSlot).number();
            forEachIn(log.readKeeping(first, head.slot()), first, after, last, reader);
        }
    }

    /** @param first the number of the first of {@code slots}, which is not void */
    private void forEachIn(
            SlotReader slots, long first, long after, long last, BiPredicate<Slot, Entry.Commit> reader) {
        AtomicLong next = new AtomicLong(first);
        AtomicLong term = new AtomicLong();
        AtomicLong reached = new AtomicLong(after);
        slots.forEachWhile(slot -> {
            if (slot.isFence() || slot.number() == first) {
                term.set(slot.term());
            }
            for (Entry.Commit commit : slot.isVoidAfter(term.get()) ? List.<Entry.Commit>of() : slot.commits()) {
                if (commit.version() == reached.get() + 1 && commit.version() <= last) {
                    reached.set(reader.test(slot, commit) ? commit.version() : last);
                }
            }
            next.incrementAndGet();
            return reached.get() < last;
        });
        if (reached.get() < last) {
            throw CorruptException.missing(log.nameOf(next.get()));
        }
    }

    /** Returns -1 if the log begins later. */
    private long newestAt(TableState head, long timeMillis) {
        long first = kept(head).firstSlot();
        long later = SlotSearch.firstReaching(log, first, head.slot(), Slot::timeMillis, timeMillis + 1);
        if (later > head.slot()) {
            return head.version();
        }
        Slot slot = log.require(later);
        long version = later == first ? -1 : slot.versionBefore();
        for (Entry.Commit commit : slot.commits()) {
            version = commit.timeMillis() <= timeMillis ? commit.version() : version;
        }
        return version;
    }

    private long cutoffMillis(TableState head) {
        return clock.cutoffMillis(head.definition().retention());
    }

    /** For what lies before the place where the log begins. */
    private LedgerlineException gone(String what, TableState head) {
        return lacksRetained(head)
                ? new LedgerlineException(
                        ErrorCode.CORRUPT,
                        what + " cannot be read: the log lacks slots before "
                                + log.nameOf(kept(head).firstSlot())
                                + " that are within the table's retention. Run verify, which names them.")
                : expired(what, head);
    }

    public static LedgerlineException expired(String what, TableState head) {
        return new LedgerlineException(
                ErrorCode.VERSION_EXPIRED,
                what + " is older than the table's retention of "
                        + Periods.text(head.definition().retention())
                        + (head.upkeep().erasedVersion() > 0 ? ", or than its last erasure" : "")
                        + ", or than its recovery. Read a newer version.");
    }
}
