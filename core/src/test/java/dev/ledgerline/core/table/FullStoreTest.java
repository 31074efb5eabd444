package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.Ballast;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FullStoreTest {
    @Test
    void takeoversThatNobodyAskedForLeaveTheRoomThatAlterHasMade() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            cluster.start("a").append(1);
            Cluster.Node restarted = cluster.start("a");
            Ballast.forFreeing(restarted.store).restore(0);
            Ballast.forAlter(restarted.store).restore(0);
            restarted.version();
            Runnable watch = () -> {
                cluster.clock.advance(Duration.ofSeconds(6));
                restarted.table().maintenance().watch();
            };
            restarted.store.onEveryStep(step -> {
                if (step.kind() == StoreStep.Kind.CREATE) {
                    throw new StoreException("No space left on device");
                }
            });
            watch.run();
            Ballast.forAlter(restarted.store).releaseAfter(new StoreException("No space left on device"));
            restarted.store.heal();
            List<String> slots = cluster.objects("log/");

            watch.run();
            assertThat(cluster.objects("log/")).isEqualTo(slots);

            Ballast.forAlter(restarted.store).restore(0);
            watch.run();
            assertThat(cluster.objects("log/")).hasSizeGreaterThan(slots.size());
        }
    }

    @Test
    void pathsWithoutFilesDoNotUseUpTheRoomThatVacuumNeeds() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            Random random = new Random(1);
            Map<String, Long> fileless = new HashMap<>();
            while (fileless.size() < 5000) {
                fileless.put(new UUID(random.nextLong(), random.nextLong()).toString(), 1L);
            }
            node.send(new Model.Edit(fileless, Set.of()), CommitOptions.NONE);
            node.send(new Model.Edit(Map.of(), fileless.keySet()), CommitOptions.NONE);
            cluster.store.create(NAME + "/old", ByteBuffer.allocate(1 << 20));
            node.send(Model.Edit.add("old", 1 << 20), CommitOptions.NONE);
            node.send(Model.Edit.remove("old"), CommitOptions.NONE);
            node.table().checkpoint(false);
            cluster.clock.advance(Duration.ofDays(1));
            MemoryStore objects = cluster.store.objects();
            long capacity = objects.totalBytes() + (16 << 10);
            node.store.onEveryStep(step -> {
                if (step.kind() == StoreStep.Kind.CREATED && objects.totalBytes() > capacity) {
                    objects.delete(List.of(step.name()));
                    throw new StoreException("No space left on device");
                }
            });

            assertThat(node.table().vacuum().run(false, path -> {}).files()).isEqualTo(5001);

            assertThat(cluster.hasDataFile("old")).isFalse();
        }
    }

    @Test
    @KnownBug(value = "writers-take-the-ballast", failsWith = "the refusal of a write into the freed room")
    void aWriterLeavesTheRoomThatTheBallastHasMade() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(1);
            node.ledger.restoreBallast();
            Ballast.forFreeing(node.store).releaseAfter(new StoreException("No space left on device"));

            Throwable refusal = catchThrowable(() -> node.append(1));
            assertThat(refusal).as("the refusal of a write into the freed room").isNotNull();
            assertThat(refusal).isInstanceOf(LedgerlineException.class);
        }
    }

    @Test
    void aNewProcessReadsAFullStoreAndVacuumsIt() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION.withRetention(Duration.ofMinutes(1)));
                TestResources resources = TestResources.create(96 << 20, 1 << 30, fixture.clock, Cores.inline())) {
            fixture.store.create(NAME + "/old", ByteBuffer.allocate(1 << 20));
            fixture.commit(Model.Edit.add("old", 1 << 20));
            fixture.commit(Model.Edit.remove("old"));
            fixture.ledger().restoreBallast();
            fixture.clock.advance(Duration.ofDays(1));
            long capacity = fixture.store.totalBytes();
            FaultyStore full = new FaultyStore(fixture.store);
            full.onEveryStep(step -> {
                if (step.kind() == StoreStep.Kind.CREATE && fixture.store.totalBytes() >= capacity) {
                    throw new StoreException("No space left on device");
                }
            });
            Table table = Ledger.embedded(full, resources.resources()).table(NAME);
            Runnable commit = () -> TableFixture.commit(table, Model.Edit.add("new", 1), true, CommitOptions.NONE);

            assertThat(table.describe(At.version(2)).liveFiles()).isZero();
            assertThatThrownBy(commit::run).isInstanceOf(LedgerlineException.class);
            assertThat(table.vacuum().run(false, path -> {}).files()).isEqualTo(1);

            assertThat(fixture.store.size(NAME + "/old")).isNegative();
            commit.run();
        }
    }
}
