package dev.ledgerline.bench.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Holds the histories of several load generators against each other. Each knows only the versions that it has seen
 * itself, so on its own it cannot tell that a coordinator is behind what another client was told.
 */
public final class RealTime {
    private RealTime() {}

    /** The most by which two shards' times differed, if they read a common clock and none failed to. */
    public static Optional<Duration> measuredSkew(History history) {
        List<Observation> readings = history.observations().stream()
                .filter(seen -> seen.type() == RequestClass.CLOCK)
                .toList();
        if (readings.isEmpty() || !readings.stream().allMatch(Observation::succeeded)) {
            return Optional.empty();
        }
        long micros = readings.stream()
                .map(Observation::waitMicros)
                .sorted(Comparator.reverseOrder())
                .limit(2)
                .reduce(0L, Long::sum);
        return Optional.of(Duration.ofNanos(micros * 1_000));
    }

    /**
     * Describes each answer that is older than one which anybody had, more than {@code clockSkew} before it was due.
     */
    public static List<String> problems(History history, Duration clockSkew) {
        List<Observation> byEnd = history.observations().stream()
                .filter(Observation::succeeded)
                .sorted(Comparator.comparingLong(Observation::endMicros))
                .toList();
        List<Observation> byDue = history.observations().stream()
                .filter(seen ->
                        (seen.succeeded() || seen.landed()) && !seen.type().namesItsVersion())
                .sorted(Comparator.comparingLong(Observation::dueMicros))
                .toList();
        long skewMicros = clockSkew.toNanos() / 1_000;
        List<String> problems = new ArrayList<>();
        long known = history.header().baseVersion();
        int ended = 0;
        for (Observation seen : byDue) {
            while (ended < byEnd.size() && byEnd.get(ended).endMicros() < seen.dueMicros() - skewMicros) {
                known = Math.max(known, byEnd.get(ended++).version());
            }
            if (!seen.type().mayFollow(known, seen.version())) {
                problems.add(Checker.describe(seen) + " was answered with version " + seen.version()
                        + ", after another client had seen " + known + ".");
            }
        }
        return problems;
    }
}
