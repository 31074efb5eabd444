package dev.ledgerline.core.log.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Bitmaps of 512 KiB, in a cache of 1.2 MiB that keeps none of them whole. */
class SavedDeadRowsTest {
    private static final int CONTAINERS = 64;
    private static final int ROWS = CONTAINERS << 16;

    private final Random random = new Random(1);
    private final TestResources resources = TestResources.create(4 << 20, 1 << 20, new ManualClock(1), Cores.inline());
    private final FaultyStore store = new FaultyStore();
    private final Storage storage = Storage.in(store.under("t/_ledgerline"), resources.resources());
    private final RoaringBitmap rows = BitmapSlicesTest.dense(random, CONTAINERS);
    private final DeadRows dead = save(rows);
    private final String name = store.objects().names().get(0);

    @AfterEach
    void close() {
        resources.close();
    }

    @Test
    void bitmapsOfFourTimesTheCacheAreEachReadWholeOnce() {
        List<RoaringBitmap> expected = new ArrayList<>();
        for (int run = 0; run < 10; run++) {
            expected.add(BitmapSlicesTest.dense(random, CONTAINERS));
        }
        List<DeadRows> runs = expected.stream().map(this::save).toList();
        List<StoreStep> steps = store.recordSteps();

        for (int plan = 0; plan < 10; plan++) {
            for (int run = 0; run < runs.size(); run++) {
                assertAnswers(runs.get(run), expected.get(run), 3);
            }
        }

        assertThat(steps).filteredOn(Kind.READ.of(".dead")).hasSize(10);
        assertThat(steps).filteredOn(Kind.READ_RANGE.of(".dead")).hasSize(10 * 10 * 3);
        assertThat(storage.resources().cache().usedBytes()).isLessThan(100_000);
    }

    @Test
    void aNewBitmapIsWorkedOutFromTheDeathsThatWereSeen() {
        dead.saved().load(storage);
        RoaringBitmap died = RoaringBitmap.andNot(RoaringBitmap.bitmapOfRange(60_000, 70_000), rows);
        RoaringBitmap diedSince = RoaringBitmap.andNot(RoaringBitmap.bitmapOfRange(200_000, 200_100), rows);
        DeadRows after = save(RoaringBitmap.or(rows, died)).plus(diedSince);
        Derivation.note(storage, dead.plus(died).plus(diedSince), after);
        List<StoreStep> steps = store.recordSteps();

        assertAnswers(after, RoaringBitmap.or(rows, RoaringBitmap.or(died, diedSince)), 100_000);
        assertThat(steps).noneMatch(Kind.READ.of(".dead"));
    }

    @Test
    void aBitmapThatWasWorkedOutWronglyIsFetched() {
        DeadRows after = save(RoaringBitmap.bitmapOf(1, 2, 3));
        Derivation.note(storage, DeadRows.NONE.plus(RoaringBitmap.bitmapOf(1, 2, 4)), after);

        assertThat(after.all(storage).toArray()).containsExactly(1, 2, 3);
    }

    @Test
    void aBitmapThatHasRoomIsNotAskedInTheStore() {
        RoaringBitmap few = BitmapSlicesTest.dense(random, 4);
        DeadRows small = save(few);
        small.saved().load(storage);
        List<StoreStep> steps = store.recordSteps();

        assertAnswers(small, few, 10_000);

        assertThat(steps).isEmpty();
    }

    @Test
    void slicesAndRecentRowsTogetherAnswerEveryKindOfQuestion() {
        RoaringBitmap died = RoaringBitmap.andNot(RoaringBitmap.bitmapOfRange(60_000, 70_000), rows);
        RoaringBitmap both = RoaringBitmap.or(rows, died);
        DeadRows later = dead.plus(died);

        assertAnswers(later, both, 100_000);
        assertThat(later.all(storage).equals(both)).isTrue();
        assertThat(later.mask(storage).within(65_000, 200_001).equals(both.selectRange(65_000, 200_001)))
                .isTrue();
        assertThat(save(later.all(storage)).since(dead, storage).equals(died)).isTrue();
    }

    @Test
    void damageAfterTheFirstReadIsReportedAndARepairIsNoticed() {
        dead.saved().load(storage);
        store.objects().flipBit(name, 100_000);

        assertThatThrownBy(() -> dead.all(storage))
                .isInstanceOf(CorruptException.class)
                .hasMessageContaining(".dead");

        store.objects().flipBit(name, 100_000);
        assertThat(dead.all(storage).equals(rows)).isTrue();
    }

    @Test
    void aBitmapThatIsLostAfterTheFirstReadIsReported() {
        dead.saved().load(storage);
        store.objects().delete(List.of(name));

        assertThatThrownBy(() -> dead.mask(storage).within(5, 6))
                .isInstanceOf(CorruptException.class)
                .hasMessageContaining("missing");
    }

    @Test
    void slicesThatAreAlwaysReadWronglyGiveWayToTheWholeObject() {
        store.onEveryStep(step -> {
            if (step.kind() == Kind.READ_RANGE) {
                throw new CorruptException(step.name(), "it is too short");
            }
        });

        assertAnswers(dead, rows, 1000);
    }

    @Test
    void aStoreThatFailsFailsTheQuestionAndNotTheNext() {
        store.failAt(Kind.READ_RANGE.of(".dead"));

        assertThatThrownBy(() -> dead.all(storage)).isInstanceOf(StoreException.class);
        assertAnswers(dead, rows, 1000);
    }

    @Test
    void aCopiedTableOutlivesTheOriginalWhoseSlicesItShared() {
        dead.saved().load(storage);
        Storage copy = Storage.in(store.objects().copy().under("t/_ledgerline"), resources.resources());
        store.objects().delete(List.of(name));

        assertThat(dead.all(copy).equals(rows)).isTrue();
    }

    @Test
    void itsWriterHasABitmapAtHand() {
        DeadRows own = new DeadRows(DeadRows.Saved.write(storage, 1, rows.clone()), new RoaringBitmap());
        List<StoreStep> steps = store.recordSteps();

        assertAnswers(own, rows, 1000);

        assertThat(steps).noneMatch(Kind.READ.of(".dead"));
    }

    @Test
    void aRemoteStoreIsNeverAskedForSlices() {
        store.moveFarAway();
        List<StoreStep> steps = store.recordSteps();

        assertAnswers(dead, rows, 1000);
        assertAnswers(dead, rows, 1000);

        assertThat(steps).filteredOn(Kind.READ.of(".dead")).hasSize(1);
        assertThat(steps).noneMatch(Kind.READ_RANGE.of(".dead"));
    }

    private DeadRows save(RoaringBitmap bitmap) {
        try (TestResources writer = TestResources.create(96 << 20)) {
            Storage elsewhere = Storage.in(storage.store(), writer.resources());
            return new DeadRows(DeadRows.Saved.write(elsewhere, 1, bitmap.clone()), new RoaringBitmap());
        }
    }

    private void assertAnswers(DeadRows actual, RoaringBitmap expected, int candidates) {
        RoaringBitmap live = new RoaringBitmap();
        random.ints(candidates, 0, ROWS).forEach(live::add);
        RoaringBitmap right = RoaringBitmap.andNot(live, expected);

        actual.mask(storage).removeFrom(live);

        assertThat(live.equals(right)).isTrue();
    }
}
