package dev.ledgerline.core.table;

import static dev.ledgerline.core.store.StoreStep.Kind.LIST;
import static dev.ledgerline.core.store.StoreStep.Kind.READ;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a read of an older version asks of a remote store. */
@Timeout(120)
class DistantHistoryTest {
    private static final int INTERVAL = 50;

    private final Model model = new Model();
    private final Random random = new Random(1);
    private final FaultyStore store = new FaultyStore();
    private final List<Node> nodes = new ArrayList<>();
    private final Node writer = new Node(new ManualClock(1));

    @BeforeEach
    void writeHistory() {
        writer.ledger.create(TableFixture.NAME, TableFixture.DEFINITION.withCheckpointInterval(INTERVAL));
        commit(4 * INTERVAL + 10, 3);
    }

    @AfterEach
    void close() {
        for (Node node : nodes) {
            node.ledger.planner().close();
            node.resources.close();
        }
    }

    @Test
    void aVersionThatThisProcessHasFollowedCostsOnlyItsRoot() {
        for (long version = INTERVAL; version < model.version(); version += 7) {
            writer.resources.resources().cache().clear();

            assertThat(writer.requestsToReplay(version)).singleElement().matches(READ.of("checkpoints/"));
            assertThat(writer.files(version)).isEqualTo(model.at(version));
        }
    }

    @Test
    void anyOtherCostsOneListingAndThenOneRound() {
        Node reader = new Node(Platform.system());
        int slots = 45;
        reader.table().describe(At.newest());
        Phaser together = new Phaser(slots + 1);
        long rootSlot = reader.table()
                .log()
                .at(reader.table().log().current(), INTERVAL)
                .slot();
        reader.resources.resources().cache().clear();
        reader.own.onEveryStep(step -> {
            if (READ.of("checkpoints/").or(readOfSlots(rootSlot + 1, slots)).test(step)) {
                awaitAll(together);
            }
        });

        assertThat(reader.requestsToReplay(INTERVAL + slots))
                .filteredOn(step -> step.kind() == LIST)
                .hasSize(1);
        assertThat(together.getPhase()).isOne();
    }

    @Test
    void everyVersionIsRightWhateverTheSizeOfItsSlots() {
        for (int i = 0; i < INTERVAL; i++) {
            commit(1, i % 5 == 0 ? 12_000 : 3);
        }
        Node reader = new Node(new ManualClock(2));

        for (long version = 0; version < model.version(); version += 11) {
            assertThat(reader.files(version)).isEqualTo(model.at(version));
        }
    }

    @Test
    void aRememberedRootThatHasGoneIsPassedOver() {
        List<String> roots = store.objects().list(TableFixture.logFolder(store.objects()) + "checkpoints/", "", 10);
        store.objects().delete(roots.subList(1, 3));
        writer.resources.resources().cache().clear();

        assertThat(writer.files(3 * INTERVAL + 5)).isEqualTo(model.at(3 * INTERVAL + 5));
    }

    @Test
    void cleanupKeepsEveryRootOfTheRetainedVersions() {
        commit(70 * INTERVAL, 1);
        writer.ledger.clean();

        assertThat(store.objects().list(TableFixture.logFolder(store.objects()) + "checkpoints/", "", 1000))
                .hasSize((int) model.version() / INTERVAL);
    }

    private void commit(int commits, int files) {
        for (int i = 0; i < commits; i++) {
            Edit edit = model.randomEdit(random, files, 100 * files);
            assertThat(TableFixture.commit(writer.table(), edit, true, CommitOptions.NONE))
                    .isEqualTo(model.apply(edit));
            writer.ledger.checkpointDue();
        }
    }

    private static Predicate<StoreStep> readOfSlots(long first, int count) {
        return READ.of("/log/").and(step -> {
            long slot = Long.parseLong(step.name().substring(step.name().lastIndexOf('/') + 1));
            return slot >= first && slot < first + count;
        });
    }

    private static void awaitAll(Phaser together) {
        try {
            together.awaitAdvanceInterruptibly(together.arrive(), 30, SECONDS);
        } catch (InterruptedException | TimeoutException e) {
            throw new AssertionError("The requests came one after another.", e);
        }
    }

    private final class Node {
        final FaultyStore own = store.newProcess();
        final TestResources resources;
        final Ledger ledger;

        Node(Platform platform) {
            own.moveFarAway();
            resources = TestResources.create(96 << 20, 1 << 30, platform, Cores.inline());
            ledger = Ledger.embedded(new BlockCache(own, resources.resources()), resources.resources());
            nodes.add(this);
        }

        Table table() {
            return ledger.table(TableFixture.NAME);
        }

        Map<String, Long> files(long version) {
            return table().reading(
                            At.version(version), view -> TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL));
        }

        /** Beyond those of a read of the newest version. */
        List<StoreStep> requestsToReplay(long version) {
            table().describe(At.newest());
            List<StoreStep> steps = own.recordSteps();
            table().describe(At.newest());
            List<StoreStep> usual = List.copyOf(steps);
            steps.clear();
            table().describe(At.version(version));
            List<StoreStep> extra = new ArrayList<>(steps);
            usual.forEach(extra::remove);
            extra.removeIf(step -> step.kind() == StoreStep.Kind.ANSWER);
            return extra;
        }
    }
}
