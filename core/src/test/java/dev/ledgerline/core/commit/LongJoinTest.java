package dev.ledgerline.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.keyset.KeySetBuilder;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.table.Model;
import dev.ledgerline.core.table.TableFixture;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongJoinTest {
    @Test
    void aCheckByKeySetIsNotReadyForItsTurnUntilItHasSeenALargeCommit() {
        try (TableFixture table = new TableFixture(1, TableFixture.DEFINITION);
                KeySetBuilder set = table.table().newKeySet("id")) {
            set.feed(new byte[] {'7'}, 0, 1);
            Condition where = Condition.parse(set.finish().where(), TableFixture.DEFINITION);
            Binding binding = Binding.unpublished(TableFixture.NAME, TableFixture.placement(table.store));
            TableLog log = TableLog.open(table.store, binding, table.ledger().resources());
            ReadCheck check = ReadCheck.ofPlan(log, table.ledger().planner(), log.current(), 0, where, false);

            table.commit(new Model.Edit(Map.of("small", 1L), Set.of()));
            assertThat(check.hasLongJoinLeft(log.current())).isFalse();

            table.commit(new Model.Edit(
                    IntStream.range(0, 20_000).boxed().collect(Collectors.toMap(i -> "f" + i, i -> 1L)), Set.of()));
            assertThat(check.hasLongJoinLeft(log.current())).isTrue();

            check.advance(log.current());
            table.commit(new Model.Edit(Map.of("later", 1L), Set.of()));
            assertThat(check.hasLongJoinLeft(log.current())).isFalse();
        }
    }
}
