package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.upkeep.prefetch.RunKeeper;
import java.io.ByteArrayInputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunKeeperTest {
    private static final int FILES = 80_000;
    private static final long HEAP_BYTES = 256L << 20;

    private record Stretch(String name, long from, long to) {
        boolean isOfFirstPart() {
            return name.endsWith(".0");
        }

        Span span() {
            return new Span(from, to - from);
        }
    }

    private final MemoryStore objects = new MemoryStore();
    private final List<Stretch> read = new CopyOnWriteArrayList<>();

    @Test
    void thePathsOfLiveRunsAreFetchedOnceAndBeforeAnyPlanReadsThem() {
        try (TestResources resources = TestResources.create(HEAP_BYTES, 1 << 30);
                Ledger ledger = ledgerOfOneLargeRun(resources)) {
            read.clear();
            assertThat(ledger.status().get(0).coldRows()).isEqualTo(FILES);
            while (ledger.warm(RunKeeper.Kind.SMALL)) {
                assertThat(read).isNotEmpty();
            }
            assertThat(ledger.status().get(0).coldRows()).isZero();
            List<Span> warm = Span.joined(
                    read.stream()
                            .filter(Stretch::isOfFirstPart)
                            .map(Stretch::span)
                            .toList(),
                    0);
            read.clear();

            assertThat(ledger.table(TableFixture.NAME).<Integer>reading(At.newest(), view -> TableFixture.plan(
                                    ledger, view, Condition.ALL, KeyRange.ALL)
                            .size()))
                    .isEqualTo(FILES);

            assertThat(read).filteredOn(Stretch::isOfFirstPart).isNotEmpty().allMatch(each -> warm.stream()
                    .anyMatch(span -> span.offset() <= each.from && each.to <= span.end()));
            read.clear();
            assertThat(ledger.warm(RunKeeper.Kind.SMALL)).isFalse();
            assertThat(read).isEmpty();
        }
    }

    @Test
    void nothingIsFetchedThatTheLocalDiskCouldNotKeep() {
        try (TestResources resources = TestResources.create(HEAP_BYTES, 4 << 20);
                Ledger ledger = ledgerOfOneLargeRun(resources)) {
            read.clear();

            assertThat(ledger.warm(RunKeeper.Kind.SMALL)).isFalse();
            assertThat(read).isEmpty();
        }
    }

    @Test
    void aFollowerOfARemoteStorePlansAndTakesOverWithoutFetchingARun() {
        try (TestResources first = TestResources.create(HEAP_BYTES, 1 << 30);
                TestResources second = TestResources.create(HEAP_BYTES, 1 << 30);
                Ledger writer = ledgerOfOneLargeRun(first);
                Ledger follower =
                        Ledger.embedded(new BlockCache(watchedStore(), second.resources()), second.resources())) {
            writer.table(TableFixture.NAME).checkpoint(false);
            Table table = follower.table(TableFixture.NAME);
            table.log().current();
            while (follower.warmDue()) {
                assertThat(second.resources().disk().heldBytes()).isPositive();
            }
            read.clear();

            assertThat(TableFixture.plan(
                            follower,
                            View.of(
                                    table.log().current(),
                                    table.log().current(),
                                    table.log().storage()),
                            Condition.ALL,
                            KeyRange.ALL))
                    .hasSize(FILES);
            TableFixture.commit(table, Model.Edit.add("new", 1), true, CommitOptions.NONE);

            assertThat(table.log().current().layout().keys()).isNotEmpty();
            assertThat(read).isEmpty();
        }
    }

    @Test
    void aFollowerFetchesACheckpointsRunWhileItsSlotIsWritten() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = cluster.start("sequencer");
            Cluster.Node follower = cluster.startFarAway("follower");
            for (int i = 0; i < 3; i++) {
                sequencer.commit(Model.Edit.add("file-" + i, i));
            }
            follower.version();
            sequencer.pauseAt(StoreStep.Kind.CREATE.of("log/"), follower.ledger::warmDue);

            assertThat(sequencer.ledger.checkpointDue()).isTrue();

            List<StoreStep> steps = follower.store.recordSteps();
            follower.assertCurrent();
            assertThat(follower.table().log().head().peek().files().storedRuns())
                    .isOne();
            assertThat(steps).noneMatch(step -> step.name().contains("runs/"));
        }
    }

    @Test
    void aFollowerKeepsTheRemovalRecords() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = cluster.start("sequencer");
            Cluster.Node follower = cluster.startFarAway("follower");
            sequencer.append(3);
            sequencer.commit(Model.Edit.remove("file-2"));
            sequencer.table().checkpoint(false);
            follower.version();
            while (follower.ledger.warmDue()) {
                assertThat(follower.resources.resources().disk().heldBytes()).isPositive();
            }
            TableLog log = follower.table().log();
            RunRef records = log.head().peek().layout().removals().get(0).ref();
            List<StoreStep> steps = follower.store.recordSteps();

            assertThat(log.storage().runs().open(records).entries().advance()).isTrue();

            assertThat(records.isInline()).isFalse();
            assertThat(steps).isEmpty();
        }
    }

    private Ledger ledgerOfOneLargeRun(TestResources resources) {
        Ledger ledger = Ledger.embedded(watchedStore(), resources.resources());
        Table table = ledger.create(TableFixture.NAME, TableFixture.DEFINITION);
        String adds = IntStream.range(0, FILES)
                .mapToObj(i -> "{\"add\":{\"path\":\"%s\",\"size\":1}}\n"
                        .formatted(UUID.nameUUIDFromBytes(Integer.toString(i).getBytes(StandardCharsets.UTF_8))))
                .collect(Collectors.joining());
        try (ChangeBuilder change = table.newChange()) {
            change.readJsonLines(new ByteArrayInputStream(adds.getBytes(StandardCharsets.UTF_8)));
            table.commit(change.finish(), CommitOptions.NONE);
        }
        return ledger;
    }

    private Store watchedStore() {
        InvocationHandler watcher = (proxy, method, arguments) -> {
            if (method.getName().equals("read") && arguments.length > 1) {
                long from = (long) arguments[1];
                read.add(new Stretch((String) arguments[0], from, from + (int) arguments[4]));
            }
            return method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : method.invoke(objects, arguments);
        };
        return (Store) Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, watcher);
    }
}
