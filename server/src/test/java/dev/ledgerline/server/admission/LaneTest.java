package dev.ledgerline.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);

    private final List<String> admitted = new ArrayList<>();
    private final List<String> refused = new ArrayList<>();
    private final List<String> cutOff = new ArrayList<>();
    private final Deque<Lane.Place> places = new ArrayDeque<>();
    private final Deque<Consumer<Duration>> writes = new ArrayDeque<>();
    private long nowNanos;

    @Test
    void tablesTakeTurnsAndSoDoTheirClients() {
        Lane lane = new Lane("test", 1, 100, FOR_EVER);
        enter(lane, "a greedy 0", "a greedy 1", "a greedy 2", "a greedy 3", "a modest 0", "b other 0", "b other 1");
        leaveAll();
        assertThat(admitted)
                .containsExactly(
                        "a greedy 0", "a greedy 1", "b other 0", "a modest 0", "b other 1", "a greedy 2", "a greedy 3");
    }

    @Test
    void aFullQueueShedsTheGreediestClientAndNotTheNewcomer() {
        Lane lane = new Lane("test", 1, 3, FOR_EVER);
        enter(lane, "a greedy 0", "a greedy 1", "a greedy 2", "a greedy 3", "a modest 0", "a greedy 4");
        leaveAll();
        assertThat(refused).containsExactly("a greedy 3", "a greedy 4");
        assertThat(admitted).contains("a modest 0").hasSize(4);
    }

    @Test
    void aTableThatHangsLeavesPlacesForOthers() {
        Lane lane = new Lane("test", 8, 100, FOR_EVER);
        for (int i = 0; i < 20; i++) {
            enter(lane, "a client" + i + " 0");
        }
        enter(lane, "b x 0");
        assertThat(admitted).hasSize(8).endsWith("b x 0");
    }

    @Test
    void aTableThatFillsASmallLaneLeavesOneMorePlaceToAnother() {
        Lane lane = new Lane("test", 2, 100, FOR_EVER).takingGuest();
        enter(lane, "a x 0", "a x 1", "a x 2", "b x 0", "b x 1", "c x 0");
        assertThat(admitted).containsExactly("a x 0", "a x 1", "b x 0");

        places.removeLast().close();
        assertThat(admitted).hasSize(4).doesNotContain("a x 2");
        leaveAll();
        assertThat(admitted).hasSize(6);
    }

    @Test
    void severalKindsOfRequestThatHangLeavePlacesForAnother() {
        Lane lane = new Lane("test", 16, 100, FOR_EVER).limitingKinds();
        for (int i = 0; i < 60; i++) {
            lane.enter(new Fake("a x " + i, "slow" + i % 3, Duration.ZERO), places::add);
        }
        assertThat(places).hasSize(12);
        enter(lane, "a x quick");
        assertThat(admitted).containsExactly("a x quick");
        leaveAll();
        assertThat(lane.waiting()).isZero();
    }

    @Test
    void quickKindsAreServedAsTheyAreAskedForAndOneThatTurnsSlowIsLimitedAgain() {
        Lane lane = new Lane("test", 16, 1000, FOR_EVER, new Lane.Limits(1000, FOR_EVER), true, () -> nowNanos);
        for (int i = 0; i < 900; i++) {
            String kind = i % 3 == 0 ? "common" : "rare" + i % 12;
            lane.enter(new Fake("a x " + i, kind, Duration.ZERO), admit(kind));
        }
        for (int i = 0; i < 286; i++) {
            places.remove().close();
        }
        assertThat(admitted).filteredOn("common"::equals).hasSizeBetween(95, 105);

        nowNanos += Duration.ofSeconds(1).toNanos();
        int before = admitted.size();
        places.removeLast().close();
        assertThat(admitted.subList(before, admitted.size())).hasSize(1).doesNotContain("common");
    }

    @Test
    void nobodyWaitsPastTheDeadline() {
        Lane lane = new Lane("test", 1, 100, Duration.ofNanos(-1));
        enter(lane, "a x 0", "a x 1", "b x 0");
        lane.enforceDeadlines();
        leaveAll();
        assertThat(refused).containsExactly("a x 1", "b x 0");
        assertThat(admitted).containsExactly("a x 0");
    }

    @Test
    void aLongQueueOfPatientClientsIsServedInOrderAndWhole() {
        Lane lane = shedding(100);
        enter(lane, "a x 0", "a x 1", "a x 2");
        pass(lane, Duration.ofSeconds(5));
        enter(lane, "a x 3");
        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN - 1);
        pass(lane, Duration.ofSeconds(4));
        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN - 1);
        leaveAll();

        assertThat(refused).isEmpty();
        assertThat(admitted).containsExactly("a x 0", "a x 1", "a x 2", "a x 3");
    }

    @Test
    void onceClientsGiveUpTheNewestGoFirstAndTheOldestAreRefusedButTurnsStayFair() {
        Lane lane = shedding(100);
        enter(lane, "a greedy 0", "a greedy 1", "a greedy 2");
        pass(lane, Duration.ofMillis(1_100));
        enter(lane, "a greedy 3", "a modest 0", "b other 0", "a greedy 4", "a greedy 5");
        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN);
        lane.enforceDeadlines();
        leaveAll();

        assertThat(refused).containsExactly("a greedy 1", "a greedy 2");
        assertThat(admitted)
                .containsExactly("a greedy 0", "a greedy 5", "b other 0", "a modest 0", "a greedy 4", "a greedy 3");
    }

    @Test
    void aQueueThatKeepsOverflowingDropsItsOldestUntilItHasEmptied() {
        Lane lane = shedding(2);
        enter(lane, "a x 0", "a x 1", "a x 2", "a x 3", "a x 4", "a x 5", "a x 6");
        leaveAll();
        enter(lane, "a x 7", "a x 8", "a x 9");
        leaveAll();

        assertThat(refused).containsExactly("a x 3", "a x 4", "a x 5", "a x 1");
        assertThat(admitted).containsExactly("a x 0", "a x 6", "a x 2", "a x 7", "a x 8", "a x 9");
    }

    @Test
    void anOverloadedLaneKeepsAShortQueue() {
        Lane lane = new Lane("test", 1, 100, FOR_EVER).sheddingBeyond(2, FOR_EVER);
        enter(lane, "a x 0", "a x 1", "a x 2", "a x 3");
        assertThat(refused).isEmpty();

        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN);
        enter(lane, "a x 4", "a modest 0");

        assertThat(refused).containsExactly("a x 1", "a x 2");
    }

    @Test
    void anOverloadedLaneRefusesNobodyEarlyWhileSheddingIsSuspended() {
        Lane lane = shedding(100);
        enter(lane, "a x 0", "a x 1");
        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN);
        lane.suspendShedding(Duration.ofSeconds(3));

        pass(lane, Duration.ofMillis(1_900));
        assertThat(refused).isEmpty();

        pass(lane, Duration.ofMillis(1_100));
        assertThat(refused).containsExactly("a x 1");
    }

    @Test
    void clientsThatLeaveDuringAFailoverBeginNoOverload() {
        Lane lane = shedding(100);
        enter(lane, "a x 0", "a x 1");
        lane.suspendShedding(Duration.ofSeconds(3));

        abandon(lane, 50);
        assertThat(lane.isOverloaded()).isFalse();

        pass(lane, Duration.ofSeconds(3));
        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN);
        assertThat(lane.isOverloaded()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1900, 20, true", "3000, 5, true", "3000, 20, false"})
    void anOverloadEndsIfMostOfThoseWhoWereLostComeBackAfterLong(int waitedMillis, int repeats, boolean lasts) {
        Lane lane = shedding(100);
        enter(lane, "a x 0", "a x 1");
        abandon(lane, 30);
        for (int i = 0; i < repeats; i++) {
            lane.noteRepeat(Duration.ofMillis(waitedMillis));
        }
        nowNanos += OverloadDetector.WINDOW.toNanos();
        enter(lane, "a x 2");

        lane.enforceDeadlines();

        assertThat(lane.isOverloaded()).isEqualTo(lasts);
        assertThat(refused).hasSize(lasts ? 1 : 0);
    }

    @Test
    void aMergeGetsOnePlaceWhileCommitsQueueAndOtherTasksAreNotHeldBack() {
        Admission lanes = Admission.forHeap(600 << 20);
        Lane tasks = lanes.tasks();
        for (int i = 0; i < 2 * lanes.commits().places(); i++) {
            lanes.commits().enter(new Fake("a x " + i, Duration.ZERO), places::add);
        }
        lanes.enforceDeadlines();

        enter(tasks, "a bulk 0", "a bulk 1", "a bulk 2", "a x split");
        assertThat(admitted).containsExactly("a bulk 0", "a x split");

        while (lanes.commits().waiting() > 0) {
            places.remove().close();
        }
        lanes.enforceDeadlines();
        assertThat(admitted).hasSize(4);
    }

    @Test
    void requestsThatAreTurnedAwayLeaveNoOverloadBehind() {
        Lane lane = shedding(100);
        enter(lane, "a x 0", "a x 1", "a x 2", "a x 3");
        pass(lane, Duration.ofSeconds(1));
        enter(lane, "a x 4");

        lane.turnAway(Duration.ofMillis(500), "Try another.");

        assertThat(refused).containsExactly("a x 1", "a x 2", "a x 3");
        assertThat(lane.isOverloaded()).isFalse();
    }

    @Test
    void aQueueThatNeverEmptiesIsServedInOrderAgainOnceFewAreLost() {
        Lane lane = shedding(100);
        enter(lane, "a x first", "a x starving");
        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN);
        for (int i = 0; i < 10; i++) {
            enter(lane, "a x " + i);
            places.remove().close();
        }
        nowNanos += OverloadDetector.WINDOW.toNanos();
        enter(lane, "a x last");
        lane.enforceDeadlines();

        assertThat(lane.isOverloaded()).isFalse();
        assertThat(refused).isEmpty();
        leaveAll();
        assertThat(admitted).endsWith("a x 9", "a x starving", "a x last");
    }

    @Test
    void workThatHasBegunGoesFirstAndIsNotShed() {
        Lane lane = shedding(1);
        enter(lane, "a x running", "a x old");
        for (String request : List.of("a x begun0", "a x begun1")) {
            lane.reenter(new Fake(request, Duration.ZERO), admit(request));
        }
        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN);
        pass(lane, Duration.ofMillis(1_100));
        enter(lane, "a x new");
        leaveAll();

        assertThat(refused).containsExactly("a x old");
        assertThat(admitted).containsExactly("a x running", "a x begun0", "a x begun1", "a x new");
    }

    @Test
    void aBurstOfWritesBeginsWholeButWritesThatAreLateHoldBackNewOnesOfTheirTable() {
        Lane lane = shedding(1000);
        write(lane, "a", 300);
        assertThat(writes).hasSize(300);

        pass(lane, WriteWindow.QUEUEING);
        write(lane, "a", 10);
        write(lane, "b", 1);
        lane.reenter(new Fake("a x begun", Duration.ZERO), admit("a x begun"));
        leaveAll();
        assertThat(admitted).containsExactly("a x begun");
        assertThat(writes).hasSize(301);

        for (int i = 0; i < 300; i++) {
            writes.remove().accept(Duration.ZERO);
        }
        assertThat(lane.waiting()).isZero();
    }

    @Test
    void aLaneIsDrainingOnlyWhileWritesAreLateAndManyFinish() {
        Lane lane = shedding(1000);
        write(lane, "a", 100);
        finish(30);
        assertThat(lane.isDraining()).isFalse();

        pass(lane, Duration.ofSeconds(1));
        assertThat(lane.isDraining()).isFalse();
        finish(30);
        assertThat(lane.isDraining()).isTrue();

        finish(40);
        assertThat(lane.isDraining()).isFalse();
    }

    private void finish(int count) {
        for (int i = 0; i < count; i++) {
            writes.remove().accept(Duration.ZERO);
        }
    }

    @Test
    void aStoreThatIsSlowOverMostSlotsMakesNoWriteLate() {
        Lane lane = shedding(1000);
        write(lane, "a", 201);
        writes.remove().accept(Duration.ofMillis(50));
        for (int i = 0; i < 199; i++) {
            writes.remove().accept(Duration.ofMillis(500));
        }
        pass(lane, Duration.ofMillis(450));

        write(lane, "a", 500);

        assertThat(lane.waiting()).isZero();
    }

    @Test
    void aSequencerThatIsSlowOverEachWriteStillGetsManyFromPatientClients() {
        Lane lane = shedding(1000);
        write(lane, "a", 1);
        pass(lane, Duration.ofSeconds(1));

        write(lane, "a", 200);

        assertThat(writes).hasSize(WriteWindow.LEAST_FOR_PATIENT);
    }

    @Test
    void soonAfterAnOverloadNotEvenABurstBeginsWhole() {
        Lane lane = shedding(1000);
        write(lane, "a", WriteWindow.LEAST_FOR_PATIENT);
        pass(lane, WriteWindow.QUEUEING);
        write(lane, "a", 1);
        abandon(lane, OverloadDetector.LOSSES_TO_BEGIN);
        lane.enforceDeadlines();
        while (!writes.isEmpty()) {
            writes.remove().accept(Duration.ZERO);
        }
        pass(lane, Duration.ofSeconds(5));

        write(lane, "a", 100);
        assertThat(writes).hasSizeLessThanOrEqualTo(WriteWindow.LEAST + 1);

        pass(lane, Duration.ofSeconds(6));
        while (!writes.isEmpty()) {
            writes.remove().accept(Duration.ZERO);
        }
        write(lane, "a", 500);
        assertThat(writes).hasSize(500);
    }

    /**
     * The sequencer takes them in order, at its pace, and the store then takes its time. Three times as many are due. Most
     * also report their wait for the sequencer as the store's, as they do when it is short of cores.
     */
    @ParameterizedTest
    @CsvSource({"100, 100", "2000, 100", "2000, 0", "500, 1000"})
    void anOverloadKeepsTheSequencerBusyAndItsQueueShort(int perSecond, int slotMillis) {
        record Begun(long sinceMillis, long endMillis, Consumer<Duration> end) {}
        Lane lane = shedding(100_000);
        Deque<Begun> begun = new ArrayDeque<>();
        List<Long> lastMillis = new ArrayList<>();
        double freeMillis = 0;
        for (long now = 0; now < 30_000; now += 10) {
            nowNanos = Duration.ofMillis(now).toNanos();
            lane.enforceDeadlines();
            write(lane, "a", 3 * perSecond / 100);
            while (!begun.isEmpty() && begun.element().endMillis() <= now) {
                Begun done = begun.remove();
                done.end().accept(Duration.ofMillis(now % 100 == 0 ? slotMillis + 1 : now - done.sinceMillis()));
                if (now >= 20_000) {
                    lastMillis.add(now - done.sinceMillis());
                }
            }
            while (!writes.isEmpty()) {
                freeMillis = Math.max(freeMillis, (double) now) + 1000.0 / perSecond;
                begun.add(new Begun(now, (long) freeMillis + slotMillis, writes.remove()));
            }
        }

        assertThat(lastMillis).hasSizeGreaterThan(perSecond * 10 * 98 / 100);
        assertThat(Collections.max(lastMillis)).isLessThan(500 + 2L * slotMillis);
    }

    @Test
    void theLongestStalledClientIsCutOffOnlyWhenAnotherWaits() {
        Lane lane = new Lane("test", 3, 100, FOR_EVER);
        lane.enter(new Fake("a brief 0", Duration.ofSeconds(1)), places::add);
        lane.enter(new Fake("a worst 0", Duration.ofSeconds(9)), places::add);
        lane.enter(new Fake("a bad 0", Duration.ofSeconds(5)), places::add);
        lane.enforceDeadlines();
        assertThat(cutOff).isEmpty();

        enter(lane, "a next 0");
        lane.enforceDeadlines();
        assertThat(cutOff).containsExactly("a worst 0");
    }

    @Test
    void aStalledClientsPlaceGoesToTheNewestRequestAndOtherPlacesToTheOldest() {
        Lane lane = new Lane("test", 1, 100, FOR_EVER);
        lane.enter(new Fake("a host 0", Duration.ofSeconds(9)), places::add);
        enter(lane, "a host 1", "a host 2", "a host 3");

        lane.enforceDeadlines();
        leaveAll();

        assertThat(admitted).containsExactly("a host 3", "a host 1", "a host 2");
    }

    @Test
    void buffersAreTakenFromStalledClientsAndSomeAreKeptForSmallRequests() {
        BufferBudget budget = new BufferBudget(4 << 20);
        assertThat(budget.open(new Fake("a stalled 0", Duration.ofSeconds(5))).tryCharge(2 << 20))
                .isTrue();
        assertThat(budget.open(new Fake("a large 0", Duration.ZERO)).tryCharge(3 << 20))
                .isTrue();
        assertThat(cutOff).containsExactly("a stalled 0");

        assertThat(budget.open(new Fake("a large 1", Duration.ZERO)).tryCharge(100 << 10))
                .isFalse();
        assertThat(budget.open(new Fake("a small 0", Duration.ZERO)).tryCharge(30 << 10))
                .isTrue();
    }

    private Lane shedding(int maxWaiting) {
        return new Lane(
                "test",
                1,
                maxWaiting,
                Duration.ofSeconds(10),
                new Lane.Limits(maxWaiting, Duration.ofSeconds(1)),
                false,
                () -> nowNanos);
    }

    private void pass(Lane lane, Duration time) {
        nowNanos += time.toNanos();
        lane.enforceDeadlines();
    }

    private static void abandon(Lane lane, int requests) {
        for (int i = 0; i < requests; i++) {
            lane.noteAbandoned();
        }
    }

    /** Each request is a table, a client and a number. */
    private void enter(Lane lane, String... requests) {
        for (String request : requests) {
            lane.enter(new Fake(request, Duration.ZERO), admit(request));
        }
    }

    /** Each gives its place up as soon as it has begun. */
    private void write(Lane lane, String table, int count) {
        for (int i = 0; i < count; i++) {
            Fake caller = new Fake(table + " x " + i, Duration.ZERO);
            lane.enter(caller, place -> {
                writes.add(lane.beginWrite(caller));
                place.close();
            });
        }
    }

    private Consumer<Lane.Place> admit(String request) {
        return place -> {
            admitted.add(request);
            places.add(place);
        };
    }

    private void leaveAll() {
        while (!places.isEmpty()) {
            places.remove().close();
        }
    }

    private final class Fake implements Caller {
        private final String request;
        private final String kind;
        private final Duration stalled;

        Fake(String request, Duration stalled) {
            this(request, "", stalled);
        }

        Fake(String request, String kind, Duration stalled) {
            this.kind = kind;
            this.request = request;
            this.stalled = stalled;
        }

        @Override
        public String table() {
            return request.split(" ", 3)[0];
        }

        @Override
        public String client() {
            return request.split(" ", 3)[1];
        }

        @Override
        public boolean isBulk() {
            return client().equals("bulk");
        }

        @Override
        public String kind() {
            return kind;
        }

        @Override
        public long stalledNanos() {
            return stalled.toNanos();
        }

        @Override
        public void cutOff() {
            cutOff.add(request);
        }

        @Override
        public void refuse(LedgerlineException reason) {
            assertThat(reason.code()).isEqualTo(ErrorCode.BUSY);
            refused.add(request);
        }
    }
}
