package dev.ledgerline.core.log.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.envelope.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class BitmapSlicesTest {
    private static final int CONTAINER_ROWS = 1 << 16;

    private final List<Integer> reads = new ArrayList<>();

    @Test
    void anyRowsOfAnyBitmapGetTheAnswerOfTheWholeBitmap() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int containers = 1 + random.nextInt(12);
            RoaringBitmap dead = mixed(random, containers, seed % 3 > 0);
            BitmapSlices slices = slices(Envelope.DEAD_ROWS.seal(dead), dead);

            for (int question = 0; question < 10; question++) {
                RoaringBitmap asked = mixed(random, containers + 1, question % 2 == 0);
                RoaringBitmap before = asked.clone();
                int[] expected = asked.stream().filter(dead::contains).toArray();

                RoaringBitmap answer = slices.among(asked);

                assertThat(Arrays.equals(answer.toArray(), expected))
                        .as("seed %d", seed)
                        .isTrue();
                answer.flip(0L, (long) containers * CONTAINER_ROWS);
                assertThat(asked.equals(before))
                        .as("seed %d leaves the question alone", seed)
                        .isTrue();
            }
        }
    }

    @Test
    void eachRowOfADenseBitmapTakesOneSlice() {
        RoaringBitmap dead = dense(new Random(1), 3);
        BitmapSlices slices = slices(Envelope.DEAD_ROWS.seal(dead), dead);

        for (int row = 0; row < 3 * CONTAINER_ROWS; row++) {
            assertThat(slices.among(RoaringBitmap.bitmapOf(row)).contains(row)).isEqualTo(dead.contains(row));
        }

        assertThat(reads.size()).isEqualTo(3 * CONTAINER_ROWS);
        assertThat(reads.stream().anyMatch(bytes -> bytes > BitmapSlices.SLICE_BYTES))
                .isFalse();
    }

    @Test
    void rowsOfALargeBitmapThatEveryPlanAsksAboutAreSeldomReadAgain() {
        Random random = new Random(1);
        RoaringBitmap dead = dense(random, 160);
        BitmapSlices slices = slices(Envelope.DEAD_ROWS.seal(dead), dead);
        int[] always = random.ints(100, 0, 160 * CONTAINER_ROWS).toArray();

        for (int plan = 0; plan < 100; plan++) {
            RoaringBitmap asked = RoaringBitmap.bitmapOf(always);
            random.ints(10, 0, 160 * CONTAINER_ROWS).forEach(asked::add);
            assertThat(slices.among(asked)).isEqualTo(RoaringBitmap.and(dead, asked));
        }

        assertThat(reads).hasSizeLessThan(100 * 20);
    }

    @Test
    void manyRowsTakeOneReadForEachContainerThatHasDeadRows() {
        RoaringBitmap dead = dense(new Random(1), 100);
        BitmapSlices slices = slices(Envelope.DEAD_ROWS.seal(dead), dead);

        slices.among(RoaringBitmap.bitmapOfRange(97L * CONTAINER_ROWS, 200L * CONTAINER_ROWS));

        assertThat(reads).hasSize(3);
        assertThat(slices.retainedBytes()).isLessThan(dead.getLongSizeInBytes() / 90);
    }

    @Test
    void damageToAnyByteGivesNoAnswerOrTheRightOne() {
        RoaringBitmap dead = dense(new Random(1), 1);
        dead.add(70_000, 70_005, 80_000);
        dead.add(140_000L, 150_000L);
        dead.runOptimize();
        byte[] object = Envelope.DEAD_ROWS.seal(dead);
        BitmapSlices slices = slices(object, dead);
        RoaringBitmap all = RoaringBitmap.bitmapOfRange(0, 3L * CONTAINER_ROWS);
        RoaringBitmap few = RoaringBitmap.bitmapOf(dead.first(), 30_000);
        int unanswered = 0;

        for (int at = 0; at < object.length; at++) {
            object[at] = (byte) ~object[at];
            assertThat(slices.among(all) == null).as("byte %d", at).isTrue();
            RoaringBitmap answer = slices.among(few);
            if (answer == null) {
                unanswered++;
            } else {
                assertThat(answer).isEqualTo(RoaringBitmap.and(dead, few));
            }
            object[at] = (byte) ~object[at];
        }

        assertThat(unanswered).isEqualTo(2 * BitmapSlices.SLICE_BYTES);
    }

    @Test
    void anObjectThatIsLaidOutOtherwiseIsNotSliced() {
        RoaringBitmap dead = dense(new Random(1), 2);
        byte[] object = Envelope.DEAD_ROWS.seal(dead);

        assertThat(slices(Arrays.copyOf(object, object.length + 1), dead)).isNull();
    }

    private BitmapSlices slices(byte[] object, RoaringBitmap dead) {
        RoaringBitmap decoded = Envelope.DEAD_ROWS.open("dead", Envelope.DEAD_ROWS.seal(dead), RoaringBitmap.class);
        return BitmapSlices.of(object, decoded, (offset, into) -> {
            reads.add(into.length);
            System.arraycopy(object, offset, into, 0, into.length);
            return true;
        });
    }

    static RoaringBitmap dense(Random random, int containers) {
        RoaringBitmap rows = new RoaringBitmap();
        random.ints(containers * 20_000L, 0, containers * CONTAINER_ROWS).forEach(rows::add);
        return rows;
    }

    /** Containers of every kind, with the sizes at which one kind gives way to another. */
    private static RoaringBitmap mixed(Random random, int containers, boolean withRuns) {
        RoaringBitmap rows = new RoaringBitmap();
        for (int container = 0; container < containers; container++) {
            int first = container * CONTAINER_ROWS;
            int end = first + CONTAINER_ROWS;
            switch (random.nextInt(8)) {
                case 0 -> rows.add(first, end - 1, first + 1);
                case 1 -> random.ints(1 + random.nextInt(8), first, end).forEach(rows::add);
                case 2 ->
                    random.ints(first, end)
                            .distinct()
                            .limit(4095 + random.nextInt(3))
                            .forEach(rows::add);
                case 3, 4 -> random.ints(random.nextInt(40_000), first, end).forEach(rows::add);
                case 5 -> rows.add((long) first, end);
                case 6 ->
                    random.ints(1 + random.nextInt(50), first, end - 3000)
                            .forEach(start -> rows.add((long) start, start + 1L + random.nextInt(3000)));
                default -> {}
            }
        }
        if (withRuns) {
            rows.runOptimize();
        } else {
            rows.removeRunCompression();
        }
        return rows;
    }
}
