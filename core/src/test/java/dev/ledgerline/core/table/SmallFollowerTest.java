package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.runtime.Cores;
import org.junit.jupiter.api.Test;

class SmallFollowerTest {
    @Test
    void aFollowerServesALongerTailThanItCouldHoldAndCanTakeOver() {
        try (TableFixture large = new TableFixture(1, TableFixture.DEFINITION.withCheckpointInterval(1000), 1L << 30);
                TestResources small = TestResources.create(8 << 20, 1 << 30, large.clock, Cores.inline());
                Ledger follower = Ledger.embedded(large.store, small.resources())) {
            long boundBytes = small.resources().memory().totalBytes() / 5;
            Table followed = follower.table(TableFixture.NAME);
            while (tailBytes(large.table()) < 3 * boundBytes) {
                large.commit(large.model.randomEdit(large.random, 200, 30_000));
                assertThat(tailBytes(followed)).isLessThanOrEqualTo(boundBytes);
            }
            assertServes(follower, large, large.model.version());
            assertServes(follower, large, large.model.version() - 1);

            Model.Edit edit = large.model.randomEdit(large.random, 200, 30_000);
            assertThat(TableFixture.commit(followed, edit, true, CommitOptions.NONE))
                    .isEqualTo(large.model.apply(edit));
            followed.checkpoint(false);
            large.assertVersionsFrom(large.model.version() - 2);
            assertThat(large.table().verify().problems()).isEmpty();
        }
    }

    private static long tailBytes(Table table) {
        return table.log().head().current().layout().tailBytes();
    }

    private static void assertServes(Ledger follower, TableFixture large, long version) {
        View view = follower.table(TableFixture.NAME).read(At.version(version));
        assertThat(TableFixture.plan(follower, view, Condition.ALL, KeyRange.ALL))
                .isEqualTo(large.filesAt(version));
    }
}
