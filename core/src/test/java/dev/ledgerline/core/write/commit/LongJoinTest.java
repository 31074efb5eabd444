package dev.ledgerline.core.write.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.keyset.KeySetBuilder;
import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.table.Model;
import dev.ledgerline.core.table.TableFixture;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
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

    @Test
    void norUntilItHasSeenManySmallOnes() {
        behindManyFiles(
                (log, check) -> assertThat(check.hasLongJoinLeft(log.current())).isTrue());
    }

    @Test
    void aTurnThatComesAnywayIsGivenUp() {
        behindManyFiles((log, check) -> {
            Resolution write = new Resolution(log.storage(), Change.EMPTY);
            assertThatThrownBy(() -> check.require(log.current(), write, false))
                    .isInstanceOfSatisfying(LedgerlineException.class, refusal -> assertThat(refusal.code())
                            .isEqualTo(ErrorCode.BUSY));

            check.advance(log.current());
            check.require(log.current(), write, false);
        });
    }

    private static void behindManyFiles(BiConsumer<TableLog, ReadCheck> test) {
        try (TableFixture table = new TableFixture(1, TableFixture.DEFINITION);
                KeySetBuilder set = table.table().newKeySet("id")) {
            set.feed(new byte[] {'7'}, 0, 1);
            Condition where = Condition.parse(set.finish().where(), TableFixture.DEFINITION);
            Binding binding = Binding.unpublished(TableFixture.NAME, TableFixture.placement(table.store));
            TableLog log = TableLog.open(table.store, binding, table.ledger().resources());
            ReadCheck check = ReadCheck.ofPlan(log, table.ledger().planner(), log.current(), 0, where, true);
            for (String prefix : List.of("a", "b", "c")) {
                table.commit(new Model.Edit(
                        IntStream.range(0, 7_000).boxed().collect(Collectors.toMap(i -> prefix + i, i -> 100L)),
                        Set.of()));
            }
            test.accept(log, check);
        }
    }
}
