package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.ReadProof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Three coordinators take tables from each other while the store loses what decides between them. None asks the others for their
 * last slots, so the store alone must tell. {@code -Dseeds=1-10000} runs other seeds.
 */
class ChangedStoreSimulationTest {
    @Test
    void aTableThatIsCreatedAfterItsStoreWasEmptiedOrSetBackLosesNothing() {
        Seeds.play("1-40", seed -> new SetBack(seed).play());
    }

    @Test
    void aFenceThatTakesALostOnesPlaceGivesNoAnswerThatContradictsAnother() {
        Map<String, Long> counts = Seeds.play("61-100", seed -> new LostFence(seed).play());
        if (Seeds.areUsual()) {
            assertThat(counts).containsKeys("stopped", "went on");
        }
    }

    @Test
    void aLastSlotThatIsLostOrDamagedComesFromItsCopy() {
        Seeds.play("1-12", seed -> new LostSlot(seed).play());
    }

    private abstract static class Story {
        private static final List<String> ADDRESSES = List.of("a", "b", "c");

        final Bench bench;
        final MemoryStore objects;
        final List<Bench.Node> nodes = new ArrayList<>();
        final Set<CheckedTable> loaded = new HashSet<>();
        final Set<CheckedTable> damaged = new HashSet<>();
        private String ending = "";

        Story(long seed) {
            this.bench = new Bench(seed, seed % 2 == 0, this::latency);
            this.objects = bench.store.objects();
            bench.proof = seed % 6 == 0 ? ReadProof.WITNESSES : ReadProof.STORE;
        }

        Duration latency(StoreStep step) {
            boolean stalls = !loaded.isEmpty() && bench.random.nextInt(step.isWrite() ? 60 : 600) == 0;
            return Duration.ofNanos(bench.random.nextInt(stalls ? 500_000_000 : 2_000_000));
        }

        abstract String tell();

        String play() {
            try (bench) {
                bench.run(() -> {
                    ADDRESSES.forEach(address -> nodes.add(bench.start(address)));
                    ending = tell();
                });
            }
            return ending;
        }

        CheckedTable load(String name) {
            CheckedTable table = new CheckedTable(name);
            anyNode().ledger.create(name, TableFixture.FILES_OPTIONAL.withCheckpointInterval(10));
            loaded.add(table);
            for (Bench.Node node : nodes) {
                repeat(table, node, 60, () -> table.commit(node));
                repeat(table, node, 100, () -> table.read(node));
                repeat(table, node, 700, () -> takeOver(table, node));
                repeat(table, node, 200, node.ledger::checkpointDue);
                repeat(table, node, 3000, node.ledger::tidy);
            }
            return table;
        }

        /** Now and then it ends the whole tenure. */
        private void takeOver(CheckedTable table, Bench.Node node) {
            if (bench.random.nextInt(4) == 0) {
                node.suspects.addAll(ADDRESSES);
            }
            try {
                TableFixture.takeOver(node.ledger.table(table.name));
            } finally {
                node.suspects.clear();
            }
        }

        /** Whether a new coordinator refuses the table once all is calm. */
        boolean endsStopped(CheckedTable table) {
            loaded.clear();
            nodes.get(0).sleep(Duration.ofSeconds(30));
            Bench.Node fresh = bench.start("fresh");
            try {
                table.commit(fresh);
                table.read(fresh);
                return false;
            } catch (LedgerlineException e) {
                assertThat(e.detail()).contains("recover");
                return true;
            }
        }

        private void repeat(CheckedTable table, Bench.Node node, int meanPauseMillis, Runnable action) {
            node.start(() -> {
                for (pause(2 * meanPauseMillis); loaded.contains(table); pause(2 * meanPauseMillis)) {
                    try {
                        action.run();
                    } catch (LedgerlineException e) {
                        assertThat(damaged.contains(table) || e.code() != ErrorCode.CORRUPT)
                                .as("a refusal of a sound table: %s", e.detail())
                                .isTrue();
                    }
                }
            });
        }

        Bench.Node anyNode() {
            return nodes.get(bench.random.nextInt(nodes.size()));
        }

        void pause(int mostMillis) {
            nodes.get(0).sleep(Duration.ofMillis(bench.random.nextInt(mostMillis)));
        }
    }

    private static final class SetBack extends Story {
        SetBack(long seed) {
            super(seed);
        }

        @Override
        String tell() {
            CheckedTable earlier = load("earlier");
            pause(1500);
            boolean isEmptied = bench.random.nextBoolean();
            MemoryStore backup = isEmptied ? new MemoryStore() : bench.store.durableObjects();
            pause(2500);
            loaded.clear();
            damaged.add(earlier);
            earlier.giveUp();
            objects.delete(objects.names().stream()
                    .filter(name -> backup.size(name) < 0)
                    .toList());
            CheckedTable later = load("later");
            nodes.get(0).sleep(Duration.ofSeconds(3));
            assertThat(endsStopped(later)).as("a refusal of a sound table").isFalse();
            return isEmptied ? "emptied" : "set back";
        }
    }

    private static final class LostSlot extends Story {
        LostSlot(long seed) {
            super(seed);
        }

        @Override
        String tell() {
            CheckedTable table = load(TableFixture.NAME);
            pause(2000);
            loaded.clear();
            nodes.get(0).sleep(Duration.ofSeconds(10));
            for (int fences = bench.random.nextInt(3); fences > 0; fences--) {
                TableFixture.takeOver(anyNode().ledger.table(table.name));
            }
            objects.names().stream()
                    .filter(name -> name.contains(TableFixture.SLOT_COPY))
                    .flatMap(name -> SlotCopy.parse(name.substring(name.lastIndexOf('/') + 1)).stream())
                    .max(Comparator.comparingLong(SlotCopy::slot))
                    .map(copy ->
                            TableFixture.logFolder(objects) + copy.slotName().objectName())
                    .filter(name -> objects.size(name) > 0)
                    .ifPresent(this::spoil);
            assertThat(endsStopped(table))
                    .as("a refusal of a table that can be mended")
                    .isFalse();
            return "went on";
        }

        private void spoil(String slot) {
            if (bench.random.nextBoolean()) {
                objects.delete(List.of(slot));
            } else {
                objects.flipBit(slot, bench.random.nextInt((int) objects.size(slot)));
            }
        }
    }

    private static final class LostFence extends Story {
        private static final int LONGEST_STALL_MILLIS = 1500;

        private CheckedTable table;

        LostFence(long seed) {
            super(seed);
        }

        /** A fence is held up, and just before it lands the store loses the rival's that came first. */
        @Override
        Duration latency(StoreStep step) {
            if (!Kind.CREATE.of("/fence").test(step) || loaded.isEmpty() || bench.random.nextInt(3) > 0) {
                return super.latency(step);
            }
            pause(LONGEST_STALL_MILLIS);
            if (objects.size(step.name()) >= 0 && damaged.add(table)) {
                objects.delete(List.of(step.name()));
            }
            return Duration.ZERO;
        }

        @Override
        String tell() {
            table = load(TableFixture.NAME);
            nodes.get(0).sleep(Duration.ofSeconds(4));
            return endsStopped(table) ? "stopped" : "went on";
        }
    }
}
