package dev.ledgerline.core.condition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A test on a file's interval {@code [low, high]}, passed if {@code high >= from && low < until} for some step.
 *
 * <p>Every comparison, list and prefix is such a test, and so is every {@code AND} and {@code OR} of them, with the
 * very answer that judging term by term gives. For that, a step may have {@code from >= until}: {@code x > 5 AND x < 3}
 * keeps a file that spans 3 to 5, as each of its terms does.
 *
 * <p>No step makes another redundant, so both {@code from} and {@code until} ascend and one binary search decides.
 */
public final class Staircase {
    private static final Comparator<byte @Nullable []> FROM_ORDER = Comparator.nullsFirst(Arrays::compareUnsigned);
    private static final Comparator<byte @Nullable []> UNTIL_ORDER = Comparator.nullsLast(Arrays::compareUnsigned);

    /** Passed by every interval. */
    static final Staircase OPEN = step(null, null);

    private final List<Step> steps;

    /** Bounds are {@link SortKeys}, and null where there is none. */
    @SuppressWarnings("ArrayRecordComponent") // Keys are never changed, and steps are never compared for equality.
    public record Step(byte @Nullable [] from, byte @Nullable [] until) {}

    private Staircase(List<Step> steps) {
        this.steps = steps;
    }

    static Staircase step(byte @Nullable [] from, byte @Nullable [] until) {
        return new Staircase(List.of(new Step(from, until)));
    }

    /** Passed by an interval that reaches below {@code from}, or up to {@code until} or beyond. */
    static Staircase outside(byte[] from, byte[] until) {
        return new Staircase(List.of(new Step(null, from), new Step(until, null)));
    }

    public List<Step> steps() {
        return steps;
    }

    static Staircase union(List<Staircase> tests) {
        List<Step> all = new ArrayList<>();
        tests.forEach(test -> all.addAll(test.steps));
        return of(all);
    }

    /** Passed by an interval that passes any of {@code steps}. */
    static Staircase of(List<Step> steps) {
        return withoutRedundantSteps(steps.stream()
                .sorted(Comparator.comparing(Step::from, FROM_ORDER))
                .toList());
    }

    /** Halves the list, so that a long {@code NOT IN} costs n log n. */
    static Staircase intersection(List<Staircase> tests) {
        if (tests.size() <= 1) {
            return tests.isEmpty() ? OPEN : tests.get(0);
        }
        int half = tests.size() / 2;
        return intersection(tests.subList(0, half)).intersect(intersection(tests.subList(half, tests.size())));
    }

    private Staircase intersect(Staircase other) {
        List<Step> both = new ArrayList<>();
        int mine = 0;
        int theirs = 0;
        while (mine < steps.size() && theirs < other.steps.size()) {
            Step a = steps.get(mine);
            Step b = other.steps.get(theirs);
            byte[] from = FROM_ORDER.compare(a.from, b.from) >= 0 ? a.from : b.from;
            if (UNTIL_ORDER.compare(a.until, b.until) <= 0) {
                both.add(new Step(from, a.until));
                mine++;
            } else {
                both.add(new Step(from, b.until));
                theirs++;
            }
        }
        return withoutRedundantSteps(both);
    }

    private static Staircase withoutRedundantSteps(List<Step> byFrom) {
        List<Step> kept = new ArrayList<>();
        for (Step step : byFrom) {
            int last = kept.size() - 1;
            if (last >= 0 && UNTIL_ORDER.compare(step.until, kept.get(last).until) <= 0) {
                continue;
            }
            if (last >= 0 && FROM_ORDER.compare(step.from, kept.get(last).from) == 0) {
                kept.remove(last);
            }
            kept.add(step);
        }
        return new Staircase(List.copyOf(kept));
    }
}
