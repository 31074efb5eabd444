package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.Ballast;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.TestResources;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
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
