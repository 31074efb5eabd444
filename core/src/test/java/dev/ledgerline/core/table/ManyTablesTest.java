package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Idle tables cost nothing and still get their upkeep, and busy ones are shared among the members. */
class ManyTablesTest {
    private static final Duration IDLE = Duration.ofMinutes(6);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node a = cluster.start("a");
    private final Cluster.Node b = cluster.start("b");

    @AfterEach
    void close() {
        cluster.close();
    }

    private static List<String> create(Cluster.Node node, int count) {
        List<String> names = IntStream.range(0, count).mapToObj(i -> "n" + i).toList();
        names.forEach(name -> node.ledger.create(name, Cluster.DEFINITION));
        return names;
    }

    private void append(Cluster.Node node, String table, int commits) {
        for (int i = 0; i < commits; i++) {
            TableFixture.commit(
                    node.ledger.table(table), Edit.add("f" + cluster.clock.randomLong(), 1), true, CommitOptions.NONE);
            node.ledger.table(table).maintenance().checkpoint();
        }
    }

    private void letSleep(Cluster.Node node) {
        cluster.clock.advance(IDLE);
        new IdleTables(node.ledger.openTables(), node.ledger.schedule()).afterRounds(List.of());
    }

    private static void runSchedule(Cluster.Node node) {
        node.ledger.discover();
        IntStream.range(0, 10).forEach(step -> node.ledger.schedule().step());
        node.ledger.openTables().awake().forEach(table -> table.maintenance().clean());
    }

    private static List<String> awake(Cluster.Node node) {
        return node.ledger.openTables().awake().stream().map(OpenTable::name).toList();
    }

    private boolean isCleaned(String table) {
        return cluster.store.objects().list(table + "/", "", 10_000).stream()
                .anyMatch(name -> name.contains("/floor/"));
    }

    private String ownerOf(String table) {
        return a.ledger.members().order(table).get(0).address();
    }

    @Test
    void idleTablesFallAsleepAndThenAskTheStoreNothing() throws InterruptedException {
        create(a, 40).forEach(name -> append(a, name, 1));
        AtomicLong aboutTables = new AtomicLong();
        AtomicLong listings = new AtomicLong();
        a.store.onEveryStep(step -> {
            aboutTables.addAndGet(step.name().matches("(_catalog/)?n[0-9].*") ? 1 : 0);
            listings.addAndGet(step.name().startsWith("_catalog/_changed") ? 1 : 0);
        });

        try (Maintenance unused = Maintenance.start(a.ledger)) {
            long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
            // Those listings are seconds apart, and show that background work goes on meanwhile.
            while (listings.get() < 5) {
                assertThat(System.nanoTime() - deadlineNanos)
                        .as("%s are awake", awake(a))
                        .isNegative();
                cluster.clock.advance(Duration.ofSeconds(1));
                Thread.sleep(20);
                if (aboutTables.getAndSet(0) > 0 || !awake(a).isEmpty()) {
                    listings.set(0);
                }
            }
        }

        assertThat(a.ledger.openCount()).isEqualTo(41);
        append(a, "n7", 1);
        assertThat(awake(a)).containsExactly("n7");
    }

    @Test
    void aSlotThatWasLostWhileTheTableSleptStopsItsFirstCommit() {
        a.commit(Edit.add("first", 1));
        long lost = a.table().log().current().slot();
        IntStream.range(0, 4).forEach(i -> a.commit(Edit.add("later-" + i, 1)));
        String slot = cluster.logFolder() + cluster.slotName(lost);
        Table oldHandle = a.table();
        letSleep(a);
        assertThat(awake(a)).isEmpty();

        cluster.store.objects().delete(List.of(slot));

        assertRefused(
                ErrorCode.CORRUPT, () -> TableFixture.commit(oldHandle, Edit.add("next", 1), true, CommitOptions.NONE));
    }

    @Test
    void aWriteThatLandsAfterItsTableFellAsleepWakesIt() throws InterruptedException {
        a.append(1);
        TablePins begunLongAgo = a.table().pins();
        letSleep(a);
        assertThat(awake(a)).isEmpty();

        begunLongAgo.pin("slow");

        for (int waits = 0; awake(a).isEmpty(); waits++) {
            assertThat(waits).isLessThan(6000);
            Thread.sleep(10);
        }
    }

    @Test
    void aTableStaysAwakeForAnOpenMergeAndForWorkThatHasNotHadItsTurn() {
        a.append(1);
        a.table().merges().open(MergeRequest.of(null, 1));
        create(a, 1);
        TableScheduler<OpenTable> heldUp =
                new TableScheduler<>(cluster.clock::nanoTime, table -> Duration.ZERO, table -> IDLE);
        IdleTables sleep = new IdleTables(a.ledger.openTables(), a.ledger.schedule());
        cluster.clock.advance(IDLE);

        sleep.afterRounds(List.of(heldUp));
        assertThat(awake(a)).containsExactly("n0", "t");

        heldUp.visit(a.ledger.openTables().awake());
        sleep.afterRounds(List.of(heldUp));
        assertThat(awake(a)).containsExactly("t");
    }

    @Test
    void closedTablesAreReadOnceAndOpenedOnlyWhenTheirUpkeepIsDue() {
        Cluster.Node earlier = cluster.start();
        create(earlier, 110);
        append(earlier, "n77", 15);
        cluster.meet(a);
        runSchedule(a);
        assertThat(a.ledger.openCount()).isZero();

        List<StoreStep> steps = a.store.recordSteps();
        cluster.clock.advance(Duration.ofHours(1));
        runSchedule(a);

        assertThat(isCleaned("n77")).isTrue();
        assertThat(steps)
                .extracting(StoreStep::name)
                .filteredOn(name -> name.matches("(_catalog/)?n[0-9].*"))
                .allMatch(name -> name.contains("n77"));

        letSleep(a);
        cluster.clock.advance(Duration.ofHours(5));
        runSchedule(a);
        assertThat(awake(a)).isEmpty();
    }

    @Test
    void aTableThatACommandChangedInTheStoreGetsItsUpkeep() {
        create(cluster.start(), 110);
        cluster.meet(a);
        runSchedule(a);
        Cluster.Node command = cluster.start();
        append(command, "n5", 15);
        command.ledger.resign();

        cluster.clock.advance(Duration.ofHours(1));
        runSchedule(a);

        assertThat(isCleaned("n5")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTableThatFellAsleepElsewhereGetsItsUpkeepWhetherOrNotThatSequencerLives(boolean lives) {
        List<String> names = create(cluster.start(), 110);
        cluster.meet(a, b);
        runSchedule(a);
        String table = names.stream()
                .filter(name -> ownerOf(name).equals("a"))
                .findFirst()
                .orElseThrow();
        append(b, table, 15);
        letSleep(b);
        a.hearsPings = lives;
        a.ledger.members().greet();

        cluster.clock.advance(Duration.ofHours(1));
        runSchedule(a);
        b.ledger.openTables().awake().forEach(open -> open.maintenance().clean());

        assertThat(isCleaned(table)).isTrue();
        assertThat(a.ledger.table(table).describe(At.newest()).sequencer()).isEqualTo(lives ? "b" : "a");
    }

    @Test
    void aSleepingTableIsWokenForItsVacuumAndForAnIdleWorker() {
        cluster.meet(a);
        Table table = a.ledger.create(
                "auto", Cluster.DEFINITION.withCheckpointInterval(100).withProperties(Map.of("upkeep", "auto")));
        append(a, "auto", 2);
        TableFixture.commit(table, Edit.add("dead", 1), true, CommitOptions.NONE);
        TableFixture.commit(table, Edit.remove("dead"), true, CommitOptions.NONE);
        letSleep(a);
        runSchedule(a);
        assertThat(awake(a)).doesNotContain("auto");

        assertThat(a.ledger.lease()).isEmpty();
        runSchedule(a);
        assertThat(awake(a)).contains("auto");

        letSleep(a);
        assertThat(awake(a)).doesNotContain("auto");
        cluster.clock.advance(Duration.ofHours(1));
        runSchedule(a);
        assertThat(awake(a)).contains("auto");
    }

    @Test
    void busyTablesGoToTheMembersThatTheyBelongToAndStayThere() {
        cluster.meet(a, b);
        a.prompt.add("b");
        b.prompt.add("a");
        List<String> names = create(a, 40);

        for (int round = 0; round < 4; round++) {
            names.forEach(name -> append(a, name, 2));
            cluster.clock.advance(Duration.ofMinutes(2));
            for (Cluster.Node node : List.of(a, b)) {
                node.ledger.openTables().awake().forEach(node.ledger.spreading()::handOverIfMisplaced);
            }
        }

        assertThat(names.stream().map(this::ownerOf)).contains("a", "b");
        for (String name : names) {
            TableState state = a.ledger.table(name).log().current();
            assertThat(state.sequencerAddress()).isEqualTo(ownerOf(name));
            assertThat(state.termOrdinal()).isLessThanOrEqualTo(1);
            assertThat(state.files().liveFiles()).isEqualTo(8);
        }
    }

    @Test
    void upkeepThatIsDueDoesNotWaitForASequencerThatDiedBeforeThisProcessBegan() {
        b.ledger.create("brief", Cluster.DEFINITION.withRetention(Duration.ofSeconds(30)));
        append(b, "brief", 15);
        cluster.clock.advance(Duration.ofHours(2));
        append(b, "brief", 15);
        cluster.clock.advance(Duration.ofMinutes(1));
        Cluster.Node next = cluster.start("next");
        cluster.meet(next);

        runSchedule(next);

        assertThat(isCleaned("brief")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"60, 40", "3, 200"})
    void idleTablesLeaveABusyOneRoomForItsTail(int count, int commits) {
        List<String> names = create(a, count);
        OpenTables tables = a.ledger.openTables();
        tables.fit();
        append(a, "n0", commits);
        tables.fit();

        long all = a.ledger.resources().memory().totalBytes() / 6;
        assertThat(tables.maxTailBytes("n0")).isGreaterThan(all / 2);
        assertThat(names.stream().mapToLong(tables::maxTailBytes).sum()).isLessThanOrEqualTo(all);
    }

    @Test
    void aMemberWithoutRequestsFollowsBusyTablesAndWouldTakeTheBusiestFirst() {
        cluster.meet(a, b);
        create(a, 3);
        for (int round = 0; round < 3; round++) {
            append(a, "n0", 2);
            append(a, "n1", 5);
            append(a, "n2", 3);
            a.ledger.openTables().awake().forEach(a.ledger.spreading()::wakeFollowers);
            b.ledger.follow();
            b.ledger.openTables().fit();
        }
        LostMembers lost = new LostMembers(b.ledger.members(), b.ledger.openTables());
        assertThat(lost.orphans()).isEmpty();

        b.hearsPings = false;
        cluster.clock.advance(Duration.ofSeconds(1));
        b.ledger.members().greet();

        assertThat(lost.orphans()).extracting(OpenTable::name).containsExactly("n1", "n2", "n0");
    }
}
