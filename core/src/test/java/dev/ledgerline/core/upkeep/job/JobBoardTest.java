package dev.ledgerline.core.upkeep.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.Lease;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.MemoryStore;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class JobBoardTest {
    record Text(String value) {}

    private static final JobKind<Text, Text> SHOUT = new JobKind<>("shout", Text.class, Text.class);

    private final ManualClock clock = new ManualClock(1);
    private final TestResources resources = TestResources.create(64 << 20, 1 << 30, clock, Cores.inline());
    private final MemoryStore store = new MemoryStore();
    private final JobBoard board = new JobBoard(Storage.in(store, resources.resources()));

    @AfterEach
    void close() {
        resources.close();
    }

    @Test
    void aLapsedLeaseGoesToTheNextWorkerAndTheFirstResultCounts() {
        Grant grant;
        try (JobBoard.Offer<Text> offer = board.offer(SHOUT, new Text("a"), 7)) {
            grant = board.take().orElseThrow();
            clock.sleep(Lease.DURATION.minusSeconds(1));
            assertThat(board.renew(grant.job())).isTrue();
            clock.sleep(Lease.DURATION.minusSeconds(1));
            assertThat(board.take()).isEmpty();

            assertThat(offer.await()).isNull();
            assertThat(board.take()).contains(grant);
            SHOUT.carryOut(store, grant.job(), text -> new Text(text.value() + " second"));
            SHOUT.carryOut(store, grant.job(), text -> new Text(text.value() + " first, late"));

            assertThat(offer.await()).isEqualTo(new Text("a second"));
        }
        assertThat(board.renew(grant.job())).isFalse();
    }

    @Test
    void withoutWorkersAJobIsDoneHereAndNothingIsStored() {
        Semaphore budget = new Semaphore(1);

        Text result = board.run(SHOUT, new Text("a"), 7, budget, () -> new Text("free: " + budget.availablePermits()));

        assertThat(result).isEqualTo(new Text("free: 0"));
        assertThat(budget.availablePermits()).isOne();
        assertThat(store.names()).isEmpty();
    }

    @Test
    void aJobThatNoWorkerTakesIsWithdrawnAndDoneHere() {
        assertThat(board.take()).isEmpty();

        Text result = board.run(
                SHOUT,
                new Text("a"),
                7,
                new Semaphore(1),
                () -> new Text("offered: " + board.take().isPresent()));

        assertThat(result).isEqualTo(new Text("offered: false"));
        assertThat(store.names()).singleElement().asString().endsWith(".job");
    }
}
