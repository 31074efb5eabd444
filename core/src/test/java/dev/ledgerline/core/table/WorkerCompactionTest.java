package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Lease;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.upkeep.compaction.CompactionJob;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkerCompactionTest {
    private static final int FILES = 310_000;

    private final MemoryStore store = new MemoryStore();

    @Test
    void aWorkerThatAsksForWorkDoesTheLargeMerges() throws Exception {
        try (TestResources resources = TestResources.create(256 << 20);
                Ledger ledger = new Ledger(store, resources.resources(), alone())) {
            Table table = largeTable(ledger);
            assertThat(ledger.lease()).isEmpty();

            CompletableFuture<Long> checkpoint = CompletableFuture.supplyAsync(() -> table.checkpoint(true));
            Optional<Lease> lease = Optional.empty();
            while (lease.isEmpty() && !checkpoint.isDone()) {
                lease = ledger.lease();
            }
            RunId id = RunId.parse(lease.orElseThrow().id());
            TableFixture.commit(table, Model.Edit.remove("f7"), true, CommitOptions.NONE);
            table.merges().renewLease(id.toString(), 0);
            RunRef result =
                    carryOut(Storage.in(TableFixture.placement(store).logFolder(store), resources.resources()), id);

            assertThat(checkpoint.get()).isEqualTo(2);

            assertThat(table.read(At.newest()).files())
                    .singleElement()
                    .extracting(run -> run.run().ref())
                    .isEqualTo(result);
            assertThat(table.describe(At.newest()).liveFiles()).isEqualTo(FILES - 1);
            assertThat(table.verify().problems()).isEmpty();
        }
    }

    @Test
    void theCoordinatorDoesThemWhenNoWorkerAnswers() {
        try (TestResources resources = TestResources.create(256 << 20, 1 << 30, new ManualClock(1), Cores.inline());
                Ledger ledger = new Ledger(store, resources.resources(), alone())) {
            Table table = largeTable(ledger);
            RunRef before = table.read(At.newest()).files().get(0).run().ref();
            assertThat(ledger.lease()).isEmpty();

            table.checkpoint(true);

            assertThat(store.names()).anyMatch(name -> name.endsWith(".job"));
            assertThat(table.read(At.newest()).files().get(0).run().ref()).isNotEqualTo(before);
            assertThat(table.describe(At.newest()).liveFiles()).isEqualTo(FILES);
        }
    }

    @Test
    void severalLargeMergesAreOfferedAtOnce() throws Exception {
        try (TestResources resources = TestResources.create(256 << 20);
                Ledger ledger = new Ledger(store, resources.resources(), alone())) {
            Table table = ledger.create("t", TableFixture.DEFINITION);
            for (int run = 0; run < 128; run++) {
                try (ChangeBuilder change = table.newChange()) {
                    for (int i = 0; i < 5000; i++) {
                        change.add(run + "/" + i, i, 0, Map.of(), null, true);
                    }
                    table.commit(TableFixture.stored(table.log().storage(), change.finish()), CommitOptions.NONE);
                }
            }
            assertThat(ledger.lease()).isEmpty();

            CompletableFuture<Boolean> round =
                    CompletableFuture.supplyAsync(() -> ledger.compactDue(Compactor.Size.LARGE));
            List<Lease> leases = new ArrayList<>();
            while (leases.size() < 2 && !round.isDone()) {
                ledger.lease().ifPresent(leases::add);
            }
            assertThat(leases).hasSize(2);
            leases.forEach(lease -> carryOut(table.log().storage(), RunId.parse(lease.id())));

            assertThat(round.get()).isTrue();
            assertThat(table.read(At.newest()).files()).hasSize(2);
            assertThat(table.describe(At.newest()).liveFiles()).isEqualTo(128 * 5000);
        }
    }

    private static RunRef carryOut(Storage storage, RunId id) {
        CompactionJob.KIND.carryOut(
                storage.store(),
                id,
                input -> CompactionJob.perform(input, id.bornSlot(), storage, Cores.Priority.BULK));
        return CompactionJob.KIND.result(storage.store(), id);
    }

    private static Table largeTable(Ledger ledger) {
        Table table = ledger.create("t", TableFixture.DEFINITION);
        try (ChangeBuilder change = table.newChange()) {
            for (int i = 0; i < FILES; i++) {
                change.add("f" + i, i, 0, Map.of(), null, true);
            }
            table.commit(change.finish(), CommitOptions.NONE);
        }
        return table;
    }

    private static Peers alone() {
        return new Peers() {
            @Override
            public String self() {
                return "here";
            }

            @Override
            public Pending<byte[]> call(String address, String table, byte[] request) {
                throw new PeerUnreachableException(address);
            }

            @Override
            public boolean isAlive(String address) {
                return false;
            }
        };
    }
}
