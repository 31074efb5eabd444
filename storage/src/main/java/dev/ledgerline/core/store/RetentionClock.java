package dev.ledgerline.core.store;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.SteadyClock;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the time for retention from two clocks, this machine's and the store's. A period begins at the later of their
 * times and must be over by the earlier, so one wrong clock can only lengthen it. A step of either counts for nothing,
 * unless it sets that clock to the other's time. Thread-safe.
 *
 * <p>The store is asked every few minutes, on the caller's thread. The steady clock carries its answer on in between.
 * A directory's clock may be this machine's, so there a period must also have been {@linkplain MeasuredTime measured}.
 */
public final class RetentionClock {
    /** Where the measured stretches lie. */
    public static final String FOLDER = "_clock";

    private static final Logger LOG = LoggerFactory.getLogger(RetentionClock.class);
    private static final String STEP_NOTE = FOLDER + "/stepped";
    private static final Duration READ_EVERY = Duration.ofMinutes(10);

    /** S3 tells whole seconds. Without this allowance, a correct clock would be set back. */
    private static final long RESOLUTION_MILLIS = 1000;

    /** Two times that lie no further apart are the same, read a moment apart and rounded. */
    public static final long AGREEMENT_MILLIS = 2 * RESOLUTION_MILLIS;

    private final Store store;
    private final SteadyClock own;
    private final String folder;
    private final MeasuredTime measured;
    private volatile @Nullable Long recordedUpMillis;
    private volatile boolean hasLeftStepOut;
    private final AtomicReference<@Nullable Reading> last = new AtomicReference<>();

    /** The store's time, if it tells, when the machine had been up for {@code upMillis}. */
    private record Reading(OptionalLong millis, long upMillis) {
        Reading carriedTo(long laterMillis) {
            return new Reading(
                    millis.isEmpty() ? millis : OptionalLong.of(millis.getAsLong() + laterMillis - upMillis),
                    laterMillis);
        }
    }

    /** @param folder one that this process may use: empty, or with a closing slash */
    public RetentionClock(Store store, String folder, SteadyClock own) {
        this.store = store;
        this.folder = folder;
        this.measured = new MeasuredTime(store.under(folder + FOLDER), own);
        this.own = own;
    }

    /** The time at which a period that begins now has begun by both clocks. */
    public long latestMillis() {
        OptionalLong storeMillis = storeMillis();
        return Math.max(ownTime(storeMillis).steadyMillis(), storeMillis.orElse(Long.MIN_VALUE));
    }

    /** The same for a commit. It throws until other processes can tell which clock has dated it. */
    public long commitMillis() {
        long millis = latestMillis();
        if (!store.isRemote()) {
            measured.prepareToDate();
        }
        if (!hasLeftStepOut && own.read().machineMillis() > latestMillis() + AGREEMENT_MILLIS) {
            store.create(folder + STEP_NOTE);
            hasLeftStepOut = true;
        }
        return millis;
    }

    /** Whether any process has dated commits without a step ahead, which the store and later processes may have made. */
    public boolean hasLeftStepOut() {
        if (!hasLeftStepOut && store.read(folder + STEP_NOTE) != null) {
            hasLeftStepOut = true;
        }
        return hasLeftStepOut;
    }

    /** The time that both clocks have reached, by which to judge whether a period is over. */
    public long earliestMillis() {
        OptionalLong storeMillis = storeMillis();
        SteadyClock.Reading now = ownTime(storeMillis);
        // A step back may have put a fast clock right.
        long ownMillis = Math.min(now.steadyMillis(), now.machineMillis());
        return storeMillis.isEmpty() ? ownMillis : Math.min(ownMillis, storeMillis.getAsLong() + RESOLUTION_MILLIS);
    }

    /** A period that began before this time is surely over. */
    public long cutoffMillis(Duration period) {
        return cutoff(period, false);
    }

    /** For a period whose early end loses nothing. It need not be measured before the store's first record of the time. */
    public long harmlessCutoffMillis(Duration period) {
        return cutoff(period, true);
    }

    private long cutoff(Duration period, boolean believesEarlier) {
        return earliestMillis()
                - period.toMillis()
                - (store.isRemote() ? 0 : measured.unmeasuredMillis(period, believesEarlier));
    }

    /** Whether the store tells the time, and this machine has the same. */
    public boolean clocksAgree() {
        OptionalLong storeMillis = storeMillis();
        return storeMillis.isPresent()
                && agree(storeMillis.getAsLong(), ownTime(storeMillis).steadyMillis());
    }

    /** For background work, from the start of the process: a step can be judged only by a reading from before it. */
    public void tend() {
        try {
            storeMillis();
        } catch (LedgerlineException e) {
            LOG.debug("The store did not tell the time: {}", e.detail());
        }
        Long recorded = recordedUpMillis;
        if (recorded == null || own.read().upMillis() - recorded > READ_EVERY.toMillis()) {
            recordMeasuredTime();
        }
    }

    /** Lets later processes count the time up to now. A failure can only lengthen a period. */
    public void recordMeasuredTime() {
        recordedUpMillis = own.read().upMillis();
        try {
            if (!store.isRemote()) {
                measured.record();
            }
        } catch (LedgerlineException e) {
            LOG.debug("The measured time was not recorded: {}", e.detail());
        }
    }

    private SteadyClock.Reading ownTime(OptionalLong storeMillis) {
        SteadyClock.Reading now = own.read();
        if (storeMillis.isPresent()
                && agree(storeMillis.getAsLong(), now.machineMillis())
                && !agree(storeMillis.getAsLong(), now.steadyMillis())) {
            own.adoptStep();
            return own.read();
        }
        return now;
    }

    private OptionalLong storeMillis() {
        Reading known = last.get();
        if (known == null || (known.millis().isEmpty() && !store.isRemote())) {
            return read(new Reading(OptionalLong.empty(), 0));
        }
        Reading now = known.carriedTo(own.read().upMillis());
        // One thread asks, and the others go on with the old answer.
        if (now.upMillis() - known.upMillis() > READ_EVERY.toMillis() && last.compareAndSet(known, now)) {
            try {
                return read(now);
            } catch (StoreException unanswered) {
                return now.millis();
            }
        }
        return now.millis();
    }

    private OptionalLong read(Reading before) {
        long askedMillis = own.read().upMillis();
        OptionalLong told = store.clockMillis(folder);
        SteadyClock.Reading now = own.read();
        OptionalLong expected = before.carriedTo(now.upMillis()).millis();
        OptionalLong believed = told.isEmpty()
                ? expected
                : OptionalLong.of(withoutStep(told.getAsLong(), now.upMillis() - askedMillis, expected, now));
        last.set(new Reading(believed, now.upMillis()));
        return believed;
    }

    /** @param tookMillis how long ago the store may have looked at its clock */
    private long withoutStep(long toldMillis, long tookMillis, OptionalLong expected, SteadyClock.Reading now) {
        LongPredicate couldBe = millis ->
                millis >= toldMillis - AGREEMENT_MILLIS && millis <= toldMillis + tookMillis + AGREEMENT_MILLIS;
        if (couldBe.test(now.steadyMillis()) || expected.stream().anyMatch(couldBe)) {
            return toldMillis;
        }
        // A directory that has made the same step as this machine has the same clock.
        return expected.orElse(
                !store.isRemote() && couldBe.test(now.machineMillis())
                        ? toldMillis - now.machineMillis() + now.steadyMillis()
                        : toldMillis);
    }

    private static boolean agree(long millis, long otherMillis) {
        return Math.abs(millis - otherMillis) <= AGREEMENT_MILLIS;
    }
}
