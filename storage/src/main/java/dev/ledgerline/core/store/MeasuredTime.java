package dev.ledgerline.core.store;

import dev.ledgerline.core.runtime.SteadyClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells time that is known to have passed from time that a clock only shows. A machine's uptime measures it, also between
 * two processes, and empty objects name the stretches that have been measured. What lies between two stretches may have
 * been a rest or a step of the clock, and so may what lies before the first. Thread-safe.
 */
final class MeasuredTime {
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})_(\\d{1,18})_(-?\\d{1,18})");
    private static final Duration LIST_EVERY = Duration.ofMinutes(10);
    private static final int LISTED = 1000;
    private static final int KEPT = 500;

    private final Store folder;
    private final SteadyClock clock;
    private final long startUpMillis;
    private volatile @Nullable Listed listed;
    private volatile boolean mayDate;

    /** @param bootMillis the date less the uptime. It stays the same until the machine restarts or its clock is set */
    private record Stretch(long fromMillis, long untilMillis, long bootMillis) {
        String name() {
            return fromMillis + "_" + untilMillis + "_" + bootMillis;
        }

        boolean isOnScaleOf(Stretch other) {
            return Math.abs(bootMillis - other.bootMillis) <= RetentionClock.AGREEMENT_MILLIS;
        }
    }

    private record Listed(List<Stretch> newestFirst, long upMillis) {}

    MeasuredTime(Store folder, SteadyClock clock) {
        this.folder = folder;
        this.clock = clock;
        this.startUpMillis = clock.read().upMillis();
    }

    /**
     * How much further back than {@code period} a date must lie for that period to have been measured since.
     *
     * @param believesEarlier whether time before the first stretch counts as the clock shows it
     */
    long unmeasuredMillis(Duration period, boolean believesEarlier) {
        SteadyClock.Reading now = clock.read();
        if (now.upMillis() - startUpMillis > period.toMillis()) {
            return 0;
        }
        Listed known = listed;
        List<Stretch> stored = known == null || now.upMillis() - known.upMillis > LIST_EVERY.toMillis()
                ? list(now)
                : known.newestFirst;
        long reachedMillis = own(stored, now).fromMillis;
        long unmeasuredMillis = 0;
        for (Stretch earlier : stored) {
            if (now.steadyMillis() - reachedMillis - unmeasuredMillis > period.toMillis()) {
                break;
            }
            unmeasuredMillis += Math.max(0, reachedMillis - earlier.untilMillis);
            reachedMillis = Math.min(reachedMillis, earlier.fromMillis);
        }
        return believesEarlier || now.steadyMillis() - reachedMillis - unmeasuredMillis >= period.toMillis()
                ? unmeasuredMillis
                : now.steadyMillis();
    }

    /** Throws while another clock's stretch could vouch for this one's dates, which may be slow. */
    void prepareToDate() {
        if (mayDate) {
            return;
        }
        SteadyClock.Reading now = clock.read();
        List<Stretch> stored = list(now);
        try {
            if (stored.isEmpty() || !stored.get(0).isOnScaleOf(own(stored, now))) {
                record();
            }
        } catch (StoreException refused) {
            if (!stored.isEmpty()) {
                throw refused;
            }
        }
        mayDate = true;
    }

    /** Stores this machine's stretch up to now. Those that end in the future go, since they would vouch for a wrong clock's dates. */
    void record() {
        SteadyClock.Reading now = clock.read();
        List<Stretch> stored = list(now);
        Stretch own = own(stored, now);
        folder.create(own.name());
        // Its first record stays, so that a store which has lost its later objects still knows the beginning.
        Stretch first = stored.stream()
                .filter(one -> one.isOnScaleOf(own) && one.fromMillis == own.fromMillis)
                .min(Comparator.comparingLong(Stretch::untilMillis))
                .orElse(own);
        Stream<Stretch> replaced = stored.stream()
                .filter(one -> !one.equals(first))
                .filter(one -> one.isOnScaleOf(own)
                        ? one.fromMillis >= own.fromMillis && one.untilMillis < own.untilMillis
                        : one.untilMillis > own.untilMillis);
        folder.delete(Stream.concat(replaced, stored.stream().skip(KEPT))
                .map(Stretch::name)
                .toList());
        mayDate = true;
    }

    private Stretch own(List<Stretch> stored, SteadyClock.Reading now) {
        long bootMillis = now.steadyMillis() - now.upMillis();
        Stretch running = new Stretch(bootMillis + startUpMillis, now.steadyMillis(), bootMillis);
        // A rest in which another clock gave dates is not bridged: that clock may have been slow.
        long otherUntilMillis = stored.stream()
                .filter(one -> !one.isOnScaleOf(running) && one.untilMillis < running.fromMillis)
                .mapToLong(Stretch::untilMillis)
                .reduce(Long.MIN_VALUE, Math::max);
        long fromMillis = stored.stream()
                .filter(one -> one.isOnScaleOf(running) && one.untilMillis > otherUntilMillis)
                .mapToLong(Stretch::fromMillis)
                .reduce(running.fromMillis, Math::min);
        return new Stretch(fromMillis, running.untilMillis, bootMillis);
    }

    private List<Stretch> list(SteadyClock.Reading now) {
        List<Stretch> stored = folder.list("", "", LISTED).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new Stretch(
                        Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), Long.parseLong(name.group(3))))
                .sorted(Comparator.comparingLong(Stretch::untilMillis).reversed())
                .toList();
        listed = new Listed(stored, now.upMillis());
        return stored;
    }
}
