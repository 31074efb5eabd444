package dev.ledgerline.bench.history;

import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A stretch {@code [fromMicros, toMicros)} of a run, counted from the start of its warm-up. */
public record Window(String name, long fromMicros, long toMicros) {
    private static final Pattern SECONDS = Pattern.compile("(\\d+(?:\\.\\d+)?)-(\\d+(?:\\.\\d+)?)");

    public static Window parse(String text) {
        Matcher parts = SECONDS.matcher(text);
        if (!parts.matches() || micros(parts.group(1)) >= micros(parts.group(2))) {
            throw LedgerlineException.badRequest(
                    "--window takes two rising seconds, such as 60-140, not '" + text + "'.");
        }
        return new Window("Window", micros(parts.group(1)), micros(parts.group(2)));
    }

    public static Window measured(History history) {
        return new Window("Measured", history.header().load().warmUp().toMillis() * 1_000, Long.MAX_VALUE);
    }

    /** The measured time, cut where the first merge was due and where the last one ended. Empty without merges. */
    public static List<Window> aroundMerges(History history) {
        LongSummaryStatistics merging = history.observations().stream()
                .filter(seen -> seen.type() == RequestClass.MERGE_PLAN || seen.type() == RequestClass.MERGE_COMMIT)
                .mapToLong(seen -> seen.type() == RequestClass.MERGE_PLAN ? seen.dueMicros() : seen.endMicros())
                .summaryStatistics();
        if (merging.getCount() == 0) {
            return List.of();
        }
        return Stream.of(
                        new Window("Before the merges", measured(history).fromMicros(), merging.getMin()),
                        new Window("During the merges", merging.getMin(), merging.getMax()),
                        new Window(
                                "After the merges",
                                merging.getMax(),
                                history.header().load().total().toMillis() * 1_000))
                .filter(window -> window.fromMicros() < window.toMicros())
                .toList();
    }

    boolean holds(Observation seen) {
        return seen.dueMicros() >= fromMicros && seen.dueMicros() < toMicros;
    }

    List<Observation> dueIn(History history) {
        return history.observations().stream()
                .filter(this::holds)
                .filter(seen -> seen.type() != RequestClass.FINAL_CHECK && seen.type() != RequestClass.CLOCK)
                .toList();
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT, "%s: requests due from second %.1f to %.1f", name, fromMicros / 1e6, toMicros / 1e6);
    }

    private static long micros(String seconds) {
        return Math.round(Double.parseDouble(seconds) * 1e6);
    }
}
