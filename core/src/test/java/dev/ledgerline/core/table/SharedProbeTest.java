package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SharedProbeTest {
    @Test
    void aReadNeverSharesAProbeThatBeganBeforeIt() throws Exception {
        FaultyStore store = new FaultyStore();
        try (TestResources resources = TestResources.inline(96 << 20);
                Ledger writer = Ledger.embedded(store.newProcess(), resources.resources());
                Ledger reader = Ledger.embedded(store, resources.resources())) {
            Table written = writer.create("t", TableFixture.DEFINITION);
            Table read = reader.table("t");
            read.describe(At.newest());
            FutureTask<Long> later =
                    new FutureTask<>(() -> read.describe(At.newest()).version());

            // The probe has found its slot and that slot's copy absent, and has not yet heard.
            store.at(0, Kind.ANSWER.of("-reached-"), () -> {
                TableFixture.commit(written, Edit.add("a", 1), true, CommitOptions.NONE);
                Thread thread = new Thread(later);
                thread.start();
                while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
                    Thread.onSpinWait();
                }
            });

            assertThat(read.describe(At.newest()).version()).isZero();
            assertThat(later.get()).isEqualTo(1);
        }
    }
}
