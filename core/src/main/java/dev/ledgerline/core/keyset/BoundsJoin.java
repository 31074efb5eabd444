package dev.ledgerline.core.keyset;

import dev.ledgerline.core.condition.SetColumn;
import dev.ledgerline.core.condition.SortKeys;
import dev.ledgerline.core.condition.Staircase.Step;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the files whose bounds admit one of a set's values, exactly as an {@code IN} list of them would. It halves the
 * set until a piece is worth holding, and passes over the pieces whose span no file meets. Not thread-safe.
 */
final class BoundsJoin {
    private static final int FEWEST_VALUES = 64;
    private static final int MOST_NUMBERS = 1 << 14;
    private static final int MOST_TEXTS = 1 << 12;

    /** Of the steps that are judged at once. */
    private static final int MOST_KEY_BYTES = MOST_NUMBERS * 2 * SortKeys.NUMBER_BYTES;

    /** Those steps as objects, and the planner's copy of them. */
    private static final long MOST_STEPS_BYTES = 5L * MOST_KEY_BYTES;

    private static final long LONGEST_STEP_BYTES = 5 << 10;

    /** Rows of a section that are to be judged, and the bitmap to which those that pass are added. */
    record Candidates(Section section, RoaringBitmap rows, RoaringBitmap found) {}

    private final Planner planner;
    private final SetColumn column;
    private final EntryCursor value;

    private BoundsJoin(Planner planner, SetColumn column, Run values) {
        this.planner = planner;
        this.column = column;
        this.value = values.entries();
    }

    /** The most that a join holds: some steps, and a bit for each file at each level of halving. */
    static long mostBytes(int values, long files) {
        int levels = 2 + Integer.SIZE - Integer.numberOfLeadingZeros(values / FEWEST_VALUES);
        return Math.min(MOST_STEPS_BYTES, values * LONGEST_STEP_BYTES) + levels * files / Byte.SIZE;
    }

    static void run(Planner planner, SetColumn column, Section values, List<Candidates> files) {
        new BoundsJoin(planner, column, values.run()).judge(values.firstRow(), values.endRow(), files);
    }

    private void judge(int from, int to, List<Candidates> files) {
        Step span = new Step(stepAt(from).from(), stepAt(to - 1).until());
        List<Candidates> inSpan = passing(List.of(span), files);
        long count = inSpan.stream()
                .mapToLong(some -> some.rows.getLongCardinality())
                .sum();
        if (count == 0) {
            return;
        }
        if (to - from > Math.max(FEWEST_VALUES, Math.min(count, column.isText() ? MOST_TEXTS : MOST_NUMBERS))) {
            int middle = (from + to) >>> 1;
            judge(from, middle, inSpan);
            judge(middle, to, inSpan);
            return;
        }
        List<Step> steps = new ArrayList<>();
        long keyBytes = 0;
        for (int row = from; row < to; row++) {
            Step step = stepAt(row);
            steps.add(step);
            keyBytes += 2L * Objects.requireNonNull(step.until()).length;
            if (keyBytes >= MOST_KEY_BYTES || row == to - 1) {
                passing(steps, inSpan).forEach(some -> some.found.or(some.rows));
                steps.clear();
                keyBytes = 0;
            }
        }
    }

    private Step stepAt(int row) {
        value.seek(row);
        return KeySet.stepOf(value);
    }

    /** Leaves out those that have been found already. */
    private List<Candidates> passing(List<Step> steps, List<Candidates> files) {
        files.forEach(some -> some.rows.andNot(some.found));
        List<Candidates> open =
                files.stream().filter(some -> !some.rows.isEmpty()).toList();
        if (open.isEmpty()) {
            return open;
        }
        List<RoaringBitmap> passed = planner.select(
                open.stream().map(some -> OnlyRows.of(some.section, some.rows)).toList(), column.admitting(steps));
        List<Candidates> kept = new ArrayList<>();
        for (int i = 0; i < open.size(); i++) {
            kept.add(new Candidates(open.get(i).section, passed.get(i), open.get(i).found));
        }
        return kept;
    }
}
