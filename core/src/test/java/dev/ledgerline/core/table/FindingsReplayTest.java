package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens between a commit's look-ups and its slot, it does what the model and a replay by paths say. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FindingsReplayTest {
    private static final int PATHS = 900;

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Node follower = cluster.startRemote("follower");
    private final Set<String> everRemoved = new HashSet<>();
    private Node sequencer = cluster.startRemote("sequencer");
    private Random random = new Random(0);
    private int successors;

    enum Event {
        FOLD,
        COMPACTION,
        FULL_CHECKPOINT,
        TAKEOVER,
        FENCE_THAT_LEAVES_SLOTS_OUT,
        REPAIR,
        /** Before its look-ups, so that it has other runs than the sequencer had at the same slot. */
        REBUILD_AT_THE_FOLLOWER
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(Event.class)
    void acrossOneKindOfEvent(Event event) {
        commitAcross(List.of(event), 12);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void acrossAllKinds(long seed) {
        random = new Random(seed);
        commitAcross(List.of(Event.values()), 25);
    }

    private void commitAcross(List<Event> events, int commits) {
        for (int i = 0; i < 6; i++) {
            commit(sequencer, cluster.model.randomEdit(random, 200, PATHS));
            sequencer.ledger.checkpointDue();
        }
        for (int i = 0; i < commits; i++) {
            follower.assertCurrent();
            while (follower.ledger.warmDue()) {
                follower.ledger.follow();
            }
            Edit edit = cluster.model.randomEdit(random, i % 3 == 0 ? 700 : 30, PATHS);
            Event event = events.get(random.nextInt(events.size()));
            if (event == Event.REBUILD_AT_THE_FOLLOWER) {
                disturb(edit);
                rebuildWithoutAFold(follower);
            }
            AtomicBoolean isFirst = new AtomicBoolean(true);
            follower.link = delivery -> {
                if (isFirst.getAndSet(false)) {
                    disturb(edit);
                    happen(event, edit);
                }
                return delivery.arrive();
            };
            long usedBefore = sequencer.ledger.status().get(0).findingsUsed();
            Node before = sequencer;

            commit(follower, edit);

            assertThat(follower.ledger.status().get(0).findingsLost()).isZero();
            assertThat(sequencer.ledger.status().get(0).findingsUsed())
                    .as("findings used, after %s", event)
                    .isEqualTo(sequencer.equals(before) ? usedBefore + 1 : 1);
        }
        cluster.assertDurable();
    }

    private void commit(Node node, Edit edit) {
        long version = node.commit(edit);
        Map<String, Long> before = cluster.model.at(version - 1);
        Set<String> adds = edit.adds().keySet();
        CommitInfo info = node.table().commitAt(version).info();

        assertThat(info.replaced())
                .isEqualTo(adds.stream().filter(before::containsKey).count());
        assertThat(info.effect().revived())
                .isEqualTo(adds.stream()
                        .filter(path -> everRemoved.contains(path) && !before.containsKey(path))
                        .count());
        everRemoved.addAll(edit.removes());
    }

    /** Moves some of the edit's paths to another run, and takes some of its adds into the table and out again. */
    private void disturb(Edit edit) {
        Map<String, Long> moved = new HashMap<>();
        Stream.concat(edit.adds().keySet().stream(), edit.removes().stream())
                .filter(path -> random.nextInt(3) == 0)
                .forEach(path -> moved.put(path, 5L));
        moved.put("other-" + cluster.model.version(), 1L);
        commit(sequencer, new Edit(moved, Set.of()));
        Set<String> gone = moved.keySet().stream()
                .filter(path -> !edit.removes().contains(path) && random.nextBoolean())
                .collect(Collectors.toSet());
        commit(sequencer, new Edit(Map.of("other-" + cluster.model.version(), 1L), gone));
    }

    private void happen(Event event, Edit edit) {
        switch (event) {
            case FOLD -> sequencer.table().checkpoint(false);
            case COMPACTION -> compact();
            case FULL_CHECKPOINT -> sequencer.table().checkpoint(true);
            case TAKEOVER -> takeOver();
            case FENCE_THAT_LEAVES_SLOTS_OUT -> fenceOut(edit);
            case REPAIR -> {
                rebuildWithoutAFold(sequencer);
                sequencer.table().checkpoint(false);
                assertThat(stateAt(sequencer).upkeep().repairedSlot()).isPositive();
            }
            case REBUILD_AT_THE_FOLLOWER -> {
                // It would otherwise take the table over, to repair it.
                follower.table().log().head().reload();
            }
        }
    }

    private void compact() {
        for (int i = 0; i < 8; i++) {
            commit(sequencer, Edit.add("other-" + cluster.model.version(), 1));
            sequencer.table().checkpoint(false);
        }
        assertThat(sequencer.ledger.compactDue()).isTrue();
    }

    private void takeOver() {
        sequencer = cluster.startRemote("successor-" + ++successors);
        TableFixture.takeOver(sequencer.table());
        sequencer.table().checkpoint(false);
    }

    /** The slots that are left out remove the very paths that the edit removes. */
    private void fenceOut(Edit edit) {
        Node old = sequencer;
        old.pauseAt(Kind.CREATE.of(cluster.slotName(stateAt(old).slot() + 1)), () -> {
            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> old.send(edit, CommitOptions.NONE));
            takeOver();
            old.ledger.resign();
        });
        old.commit(Edit.add("passed-on-" + successors, 1));
    }

    private void rebuildWithoutAFold(Node node) {
        List<RunRef> before = filesAndRemovals(stateAt(sequencer)).toList();
        sequencer.table().checkpoint(false);
        node.assertCurrent();

        assertThat(node.table()
                        .log()
                        .head()
                        .rebuild(filesAndRemovals(stateAt(sequencer))
                                .filter(run -> !before.contains(run))
                                .map(RunRef::id)
                                .collect(Collectors.toSet())))
                .isTrue();
        assertThat(stateAt(node).upkeep().hasDiverged()).isTrue();
    }

    private static Stream<RunRef> filesAndRemovals(TableState state) {
        return Stream.concat(
                state.files().refs().stream(), DatedRun.refs(state.layout().removals()).stream());
    }

    private static TableState stateAt(Node node) {
        return node.table().log().head().peek();
    }
}
