package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.IndexReport;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.upkeep.indexing.AdoptionPolicy;
import dev.ledgerline.core.upkeep.indexing.IndexJob;
import dev.ledgerline.core.upkeep.indexing.IndexUpkeep;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import dev.ledgerline.core.upkeep.job.JobBoard;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who builds, finds, replaces and deletes stored indexes. File n holds the one id {@code idOf(n)}. */
class IndexLifeTest {
    private static final int FILES = 20_000;
    private static final TableDefinition DECLARED = TableFixture.DEFINITION.withIndexColumns(List.of("id"));
    private static final String HEAD = ".index-VALUES-0-LONG-LONG-EXACT-L";

    private final FaultyStore bucket = new FaultyStore();
    private final MemoryStore objects = bucket.objects();
    private final ManualClock clock = new ManualClock(1);
    private final List<Node> nodes = new ArrayList<>();
    private final Node first = new Node(false);
    private int files;

    private final class Node {
        final FaultyStore store = bucket.newProcess();
        final TestResources resources = TestResources.create(128 << 20, 1 << 30, clock, Cores.inline());
        final Ledger ledger;

        Node(boolean remote) {
            if (remote) {
                store.moveFarAway();
            }
            ledger = Ledger.embedded(Stores.layered(store, resources.resources()), resources.resources());
            nodes.add(this);
        }

        Table table() {
            return ledger.table("t");
        }

        void add(int count) {
            try (ChangeBuilder change = table().newChange()) {
                for (int end = files + count; files < end; files++) {
                    byte[] line = ("{\"add\":{\"path\":\"f" + files + "\",\"size\":1,\"stats\":{\"minValues\":{\"id\":"
                                    + idOf(files) + "},\"maxValues\":{\"id\":" + idOf(files) + "}}}}\n")
                            .getBytes(StandardCharsets.UTF_8);
                    change.feed(line, 0, line.length);
                }
                table().commit(TableFixture.stored(table().log().storage(), change.finish()), CommitOptions.NONE);
            }
        }

        /** Checks the answer, and returns how many indexes gave it. */
        long plan() {
            View view = table().read(At.newest());
            Condition where = Condition.parse("id = " + idOf(777), view.definition());
            assertThat(TableFixture.plan(ledger, view, where, KeyRange.ALL)).containsOnlyKeys("f777");
            return ledger.planner().explain(view.files(), where).terms().get(0).indexesUsed();
        }

        void settle() {
            boolean worked = true;
            while (worked) {
                boolean warmed = ledger.warmDue();
                worked = ledger.indexDue() || warmed;
            }
        }
    }

    @AfterEach
    void close() {
        nodes.forEach(node -> node.resources.close());
    }

    private static long idOf(int file) {
        return file * 7_919_003L % 100_000_007;
    }

    private List<String> stored() {
        return objects.names().stream()
                .filter(name -> name.contains(".index-"))
                .sorted()
                .toList();
    }

    private void create(TableDefinition definition) {
        first.ledger.create("t", definition);
        first.add(FILES);
    }

    private static boolean createsHead(StoreStep step) {
        return step.kind() == StoreStep.Kind.CREATE && step.name().endsWith(HEAD);
    }

    @Test
    void aLargeCommitIsIndexedOnceForAllCoordinators() {
        create(DECLARED);
        List<String> built = stored();
        Node other = new Node(true);

        assertThat(other.plan()).isOne();
        first.settle();
        other.settle();
        List<StoreStep> steps = other.store.recordSteps();
        other.resources.resources().cache().clear();

        assertThat(other.plan()).isOne();
        assertThat(steps).noneMatch(step -> step.name().contains(".index-"));
        assertThat(stored()).hasSize(2).isEqualTo(built);
    }

    @Test
    void useAdoptsAColumnWithoutAVersionAndDisuseEndsThat() {
        create(TableFixture.DEFINITION);
        first.plan();
        first.settle();
        assertThat(stored()).as("too little was read").isEmpty();

        first.plan();
        first.settle();
        for (int week = 0; week < 3; week++) {
            clock.advance(Duration.ofDays(7));
            first.settle();
            assertThat(first.plan()).isOne();
            first.settle();
        }
        assertThat(new Node(false).table().indexes().indexes())
                .extracting(IndexReport.Column::column)
                .containsExactly("id");
        assertThat(first.table().describe(At.newest()).version()).isOne();

        clock.advance(AdoptionPolicy.LAPSES_AFTER);
        first.settle();
        first.settle();
        assertThat(stored()).isEmpty();
        assertThat(first.plan()).isZero();
    }

    @Test
    void aColumnThatIsDeclaredLaterIsBuiltUnaskedAndStays() {
        create(TableFixture.DEFINITION);
        first.table().alter(TableChange.ofIndexColumns(List.of("id")));
        Node other = new Node(false);
        assertThat(other.table().indexes().indexes().get(0).pendingFiles()).isEqualTo(FILES);
        List<StoreStep> steps = other.store.recordSteps();
        assertThat(other.plan()).isZero();
        assertThat(steps).as("its absence is remembered").noneMatch(step -> step.name()
                .contains(".index-"));

        first.settle();
        clock.advance(Duration.ofDays(30));
        first.settle();
        other.ledger.warmDue();

        assertThat(other.plan()).isOne();
        assertThat(other.table().indexes().indexes().get(0).pendingFiles()).isZero();
    }

    @Test
    void smallRunsAreIndexedLocallyAndTheirCompactionIsStoredWithItsIndex() {
        first.ledger.create("t", DECLARED);
        IntStream.range(0, 8).forEach(run -> first.add(2500));
        assertThat(first.plan()).isEqualTo(8);
        Node other = new Node(true);
        assertThat(other.plan()).isZero();
        other.ledger.warmDue();
        assertThat(other.plan()).isEqualTo(8);
        assertThat(stored()).isEmpty();

        first.ledger.compactDue();

        assertThat(other.plan()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"head", "piece", "lost piece", "lost head"})
    void aDamagedIndexChangesNoAnswerAndIsBuiltAgain(String damage) {
        create(DECLARED);
        first.settle();
        List<String> before = stored();
        switch (damage) {
            case "head" -> objects.flipBit(before.get(0), 40);
            case "piece" -> objects.damage(before.get(1), bytes -> new byte[bytes.length]);
            case "lost piece" -> objects.delete(before.subList(1, 2));
            default -> objects.delete(before.subList(0, 1));
        }
        Node other = new Node(true);

        assertThat(other.plan()).isZero();
        other.plan();
        other.settle();

        assertThat(other.plan()).isOne();
        assertThat(new Node(false).plan()).isOne();
        assertThat(other.table().verify().problems()).isEmpty();
    }

    @Test
    void aLocalIndexThatTheDiskLostIsBuiltAgain() {
        first.ledger.create("t", DECLARED);
        first.add(5000);
        Run run = first.table().read(At.newest()).files().get(0).run();
        first.ledger
                .planner()
                .indexes()
                .find(run, IndexedColumn.declaredIn(DECLARED).get(0).streams())
                .delete();

        assertThat(first.plan()).isZero();
        first.settle();

        assertThat(first.plan()).isOne();
    }

    @Test
    void verifyNamesDamageThatNoPlanHasMetAndHasItMended() {
        create(DECLARED);
        first.settle();
        String piece = stored().get(1);
        objects.flipBit(piece, 100);

        assertThat(first.table().verify().problems())
                .singleElement()
                .asString()
                .contains(piece.substring(piece.indexOf("runs/")));
        first.settle();

        assertThat(stored()).hasSize(2).doesNotContain(piece);
        assertThat(first.table().verify().problems()).isEmpty();
    }

    @Test
    void ofTwoBuildersOneWinsAndTheOtherLeavesNothing() {
        create(TableFixture.DEFINITION);
        first.table().alter(TableChange.ofIndexColumns(List.of("id")));
        Node successor = new Node(false);
        List<String> amid = new ArrayList<>();
        first.store.at(0, IndexLifeTest::createsHead, () -> {
            TableFixture.takeOver(successor.table());
            successor.settle();
            amid.addAll(stored());
        });

        first.ledger.indexDue();

        assertThat(amid)
                .as("the successor leaves the piece that is about to be named")
                .hasSize(3);
        assertThat(stored()).hasSize(2);
        assertThat(first.plan()).isOne();
        assertThat(successor.plan()).isOne();
    }

    @Test
    void aHeadThatLandsAfterItsPiecesWereDeletedIsReplaced() {
        create(TableFixture.DEFINITION);
        first.table().alter(TableChange.ofIndexColumns(List.of("id")));
        Node successor = new Node(false);
        first.store.at(0, IndexLifeTest::createsHead, () -> {
            successor
                    .table()
                    .alter(new TableChange(
                            List.of(Field.of("other", DataType.Primitive.LONG)), null, null, List.of("other"), null));
            successor.settle();
            successor.table().alter(TableChange.ofIndexColumns(List.of("id")));
        });
        first.ledger.indexDue();
        successor.settle();
        assertThat(stored()).singleElement().asString().endsWith(HEAD);

        assertThat(successor.plan()).isZero();
        successor.settle();

        assertThat(successor.plan()).isOne();
    }

    @Test
    void anotherTablesIndexIsNeverUsed() {
        files = FILES;
        create(DECLARED);
        List<String> foreign = stored();
        first.table().drop(null, null);
        files = 0;
        create(DECLARED);
        String head = stored().stream()
                .filter(name -> !foreign.contains(name))
                .findFirst()
                .orElseThrow();
        objects.damage(head, bytes -> objects.read(foreign.get(0)));
        objects.create(foreign.get(1).replace(foreign.get(0), head), ByteBuffer.wrap(objects.read(foreign.get(1))));

        assertThat(new Node(false).plan()).isZero();
    }

    @Test
    void cleanupSparesAnIndexThatIsAboutToBeNamedAndDeletesThoseOfRetiredRuns() {
        create(DECLARED.withRetention(Duration.ofSeconds(1)).withCheckpointInterval(2));
        List<String> retired = stored();
        first.table().alter(TableChange.ofIndexColumns(List.of()));
        first.table().checkpoint(true);
        first.table().alter(TableChange.ofIndexColumns(List.of("id")));
        assertThat(stored()).isEqualTo(retired);
        first.store.at(0, IndexLifeTest::createsHead, () -> {
            for (int round = 0; round < 10; round++) {
                first.add(1);
                first.ledger.checkpointDue();
                clock.advance(Duration.ofHours(1));
                first.ledger.clean();
            }
        });

        first.settle();

        assertThat(stored()).hasSize(2).doesNotContainAnyElementsOf(retired);
        assertThat(new Node(false).plan()).isOne();
    }

    @Test
    void nothingFailsForAnIndexThatCannotBeStored() {
        first.ledger.create("t", DECLARED);
        first.store.failAlways(step -> step.isWrite() && step.name().contains(".index-"));

        first.add(FILES);
        first.table().checkpoint(true);
        first.settle();
        assertThat(first.plan()).isZero();

        first.store.heal();
        clock.advance(Duration.ofMinutes(1));
        first.settle();
        assertThat(first.plan()).isOne();
    }

    @Test
    void aWorkerThatAsksBuildsTheIndexOfALargeRun() {
        first.ledger.create("t", TableFixture.DEFINITION);
        first.add((int) JobBoard.FEWEST_ROWS + 1);
        first.table().alter(TableChange.ofIndexColumns(List.of("id")));
        Storage storage = first.table().log().storage();
        JobBoard board = new JobBoard(storage);
        Storage worker = new Node(false).table().log().storage();
        assertThat(board.take()).isEmpty();
        clock.onNextSleepOf(
                Duration.ofMillis(100),
                () -> IndexJob.KIND.carryOut(
                        worker.store(), board.take().orElseThrow().job(), job -> job.perform(worker, DECLARED)));
        first.store.failAlways(IndexLifeTest::createsHead);

        assertThat(new IndexUpkeep(first.table().log(), first.ledger.planner(), board).runDue())
                .isTrue();

        assertThat(first.plan()).isOne();
    }
}
