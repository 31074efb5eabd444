package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.replay.RootName;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Snapshot;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.StoreStep;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerifyTest {
    /** More than a replay could hold without folding. */
    private static final int LONG_LOG = 4000;
    /** Enough for several legs. */
    private static final int COMMITS = 1500;

    @Test
    void verifyingALongLogWritesNothingToTheStore() {
        try (TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION)) {
            fixture.commitRandom(LONG_LOG);
            fixture.settle();
            List<String> before = fixture.objects("");

            assertThat(fixture.table().verify().problems()).isEmpty();

            assertThat(fixture.objects("")).isEqualTo(before);
        }
    }

    @Test
    void runsAreReadOnlyWithMemoryReservedForIt() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(20);
            node.table().checkpoint(true);
            MemoryBudget budget = node.resources.resources().memory();
            List<Long> reservedAtReads = new ArrayList<>();
            node.store.onEveryStep(step -> {
                if (StoreStep.Kind.READ_RANGE.of("runs/").test(step)) {
                    reservedAtReads.add(budget.usedBytes(Use.MAINTENANCE));
                }
            });

            assertThat(node.table().verify().problems()).isEmpty();

            long half = budget.shareBytes(Use.MAINTENANCE) / 2;
            assertThat(reservedAtReads).isNotEmpty().allMatch(bytes -> bytes > 0 && bytes <= half);
        }
    }

    @Test
    @SuppressWarnings("try")
    void verifyingIsRefusedWhileOtherWorkHoldsTheMemory() {
        try (TableFixture fixture = new TableFixture(5, TableFixture.DEFINITION)) {
            fixture.commitRandom(20);
            fixture.table().checkpoint(true);
            MemoryBudget budget = fixture.table().log().storage().resources().memory();

            try (Reservation all = budget.reserve(Use.MAINTENANCE, "other work", budget.limitBytes(Use.MAINTENANCE))) {
                assertThatThrownBy(() -> fixture.table().verify())
                        .isInstanceOfSatisfying(LedgerlineException.class, e -> assertThat(e.code())
                                .isEqualTo(ErrorCode.BUSY))
                        .hasMessageContaining("verifying a table");
            }
            assertThat(fixture.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void aRootThatIsIntactButWrongIsFound() {
        try (TableFixture fixture = new TableFixture(2, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            TableLog log = fixture.table().log();
            RootName newest = log.roots().newestFirst().findFirst().orElseThrow();
            TableState root = log.roots().read(newest);
            Snapshot fewer = new Snapshot(
                    root.files().runs().subList(0, root.files().runs().size() - 1));
            log.roots().delete(List.of(newest));
            log.roots().write(root.withLayout(root.layout().withFiles(fewer)));
            fixture.restart();

            assertThat(fixture.table().verify().problems())
                    .singleElement()
                    .asString()
                    .contains("at version " + COMMITS, "not all the same");
        }
    }

    @Test
    void lostRunsThatTheLogCanReplaceAreNoProblem() {
        try (TableFixture fixture = new TableFixture(3, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            List<String> earlier = fixture.objects("runs/");
            fixture.table().checkpoint(true);
            fixture.store.delete(earlier);
            fixture.restart();

            assertThat(fixture.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void aLostSlotIsNamed() {
        try (TableFixture fixture = new TableFixture(4, TableFixture.DEFINITION)) {
            fixture.commitRandom(COMMITS);
            String slot = Log.nameOf(1200);
            fixture.store.delete(fixture.objects(slot));
            fixture.restart();

            assertThat(fixture.table().verify().problems())
                    .singleElement()
                    .asString()
                    .contains(slot);
        }
    }
}
