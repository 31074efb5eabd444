package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store has the coordinator's clock, or none, and that clock is set, or is wrong from the start. */
class OnlyClockTest {
    private static final Duration MONTH = Duration.ofDays(30);
    private static final Duration LONGER = Cluster.RETENTION.plusMinutes(1);
    private static final CommitOptions KEYED = CommitOptions.NONE.withIdempotencyKey("once");

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    private final Cluster.Node node = cluster.start();

    @ParameterizedTest(name = "the store tells the time: {0}, open before the step: {1}")
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aStepAheadEndsNothingEarly(boolean storeTells, boolean isOpen) {
        shareClock(storeTells);
        Cluster.Node writer = isOpen ? node : cluster.start();
        writer.append(1);
        long removal = writer.send(Edit.remove("file-1"), KEYED);
        cluster.model.apply(Edit.remove("file-1"));
        writer.append(12);

        cluster.clock.setWrongBy(MONTH);
        cluster.clock.advance(Duration.ofMinutes(11));
        node.append(1);
        node.ledger.clean();
        node.ledger.compactDue(Compactor.Size.SMALL);

        assertThat(vacuum()).isZero();
        assertThat(node.files(At.version(1))).containsOnlyKeys("file-1");
        assertThat(node.send(Edit.remove("file-1"), KEYED)).isEqualTo(removal);

        cluster.clock.advance(LONGER);
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.files(At.version(1)));
        assertThat(vacuum()).isOne();
    }

    @ParameterizedTest(name = "the store tells the time: {0}, set by {1} days")
    @CsvSource({"true,30", "true,-30", "false,30", "false,-30"})
    void aCommitDuringAStepHasItsTrueDateAndRetention(boolean storeTells, int days) {
        shareClock(storeTells);
        node.append(1);
        cluster.clock.advance(MONTH);
        long trueMillis = cluster.clock.nowMillis();

        cluster.clock.setWrongBy(Duration.ofDays(days));
        node.commit(Edit.remove("file-1"));
        cluster.clock.setWrongBy(Duration.ZERO);

        Cluster.Node restarted = cluster.start();
        assertThat(restarted.table().log().current().timeMillis()).isEqualTo(trueMillis);
        assertThat(restarted.files(At.version(1))).containsOnlyKeys("file-1");
        cluster.clock.advance(LONGER);
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> restarted.files(At.version(1)));
        assertThat(vacuum()).isOne();
    }

    @ParameterizedTest(name = "the store tells the time: {0}")
    @ValueSource(booleans = {false, true})
    void aSuspensionIsNoStep(boolean storeTells) {
        shareClock(storeTells);
        node.append(1);
        node.commit(Edit.remove("file-1"));

        cluster.clock.suspendFor(LONGER);
        node.append(1);

        assertThat(node.table().log().current().timeMillis()).isEqualTo(cluster.clock.nowMillis());
        assertThat(vacuum()).isOne();
    }

    @ParameterizedTest(name = "the store tells the time: {0}")
    @ValueSource(booleans = {false, true})
    void aStartWithAClockThatIsAheadEndsNothingEarly(boolean storeTells) {
        shareClock(storeTells);
        node.ledger.tidy();
        node.append(1);
        long removal = node.send(Edit.remove("file-1"), KEYED);
        cluster.model.apply(Edit.remove("file-1"));
        node.append(12);

        cluster.clock.setWrongBy(MONTH);
        Cluster.Node restarted = cluster.start();
        restarted.table().checkpoint(false);
        restarted.ledger.tidy();
        restarted.ledger.compactDue(Compactor.Size.SMALL);

        assertThat(vacuumAt(restarted)).isZero();
        assertThat(restarted.files(At.version(1))).containsOnlyKeys("file-1");
        assertThat(restarted.send(Edit.remove("file-1"), KEYED)).isEqualTo(removal);

        cluster.clock.advance(LONGER);
        assertThat(vacuumAt(restarted)).isOne();
    }

    @ParameterizedTest(name = "a coordinator ran until then: {0}")
    @ValueSource(booleans = {false, true})
    void aRunWithAClockThatIsBehindEndsNothingEarly(boolean ranUntilThen) {
        shareClock(true);
        node.append(1);
        vacuum();
        cluster.clock.advance(MONTH);
        if (ranUntilThen) {
            vacuum();
        }

        cluster.clock.setWrongBy(Duration.ofDays(-20));
        Cluster.Node slow = cluster.start();
        slow.ledger.tidy();
        slow.commit(Edit.remove("file-1"));
        cluster.clock.setWrongBy(Duration.ZERO);

        assertThat(cluster.start().files(At.version(1))).containsOnlyKeys("file-1");
        assertThat(vacuumAt(cluster.start())).isZero();
        cluster.clock.advance(LONGER.dividedBy(2));
        assertThat(vacuumAt(cluster.start())).isZero();
        cluster.clock.advance(LONGER.dividedBy(2));
        assertThat(vacuumAt(cluster.start())).isOne();
    }

    @Test
    void measuredTimeAddsUpOverCommandsAndRestartsOfTheMachine() {
        node.append(1);
        node.commit(Edit.remove("file-1"));
        for (int boot = 0; boot < 3; boot++) {
            cluster.clock.setWrongBy(Duration.ofDays(boot));
            assertThat(vacuumAt(cluster.start())).isZero();
            cluster.clock.advance(LONGER.dividedBy(3));
            assertThat(vacuumAt(cluster.start())).isEqualTo(boot == 2 ? 1 : 0);
        }
    }

    @Test
    void aFirstStartWithAClockThatIsAheadEndsNothingEarly() {
        shareClock(true);
        node.append(1);
        node.commit(Edit.remove("file-1"));
        // Earlier releases kept no record of the time.
        cluster.store.objects().delete(cluster.store.objects().list("_catalog/_clock/", "", 100));

        cluster.clock.setWrongBy(MONTH);

        assertThat(vacuumAt(cluster.start()))
                .as("files vacuumed within their retention")
                .isZero();
        cluster.clock.advance(LONGER);
        assertThat(vacuumAt(cluster.start())).isOne();
    }

    @Test
    void aSlowClockDatesNoCommitUntilTheStoreHasItsRecord() {
        shareClock(true);
        node.append(1);
        vacuum();
        cluster.clock.advance(MONTH);
        vacuum();
        cluster.clock.setWrongBy(Duration.ofDays(-20));
        Cluster.Node slow = cluster.start();
        slow.store.failAlways(StoreStep.Kind.CREATE.of("_clock/"));
        slow.ledger.tidy();

        assertRefused(ErrorCode.BUSY, () -> slow.send(Edit.remove("file-1"), KEYED));
        slow.store.heal();
        slow.commit(Edit.remove("file-1"));
        cluster.clock.setWrongBy(Duration.ZERO);

        assertThat(vacuumAt(cluster.start())).isZero();
    }

    @Test
    void aClockThatIsPutRightBetweenTwoStartsEndsNothingEarly() {
        shareClock(true);
        node.append(1);
        cluster.clock.setWrongBy(MONTH);
        // As if the table had been created after the step.
        cluster.store.touchAll();
        Cluster.Node later = cluster.start();
        cluster.clock.advance(LONGER);

        node.commit(Edit.remove("file-1"));

        assertThat(later.files(At.version(1))).containsOnlyKeys("file-1");
        assertThat(vacuumAt(later)).isZero();
        cluster.clock.advance(LONGER);
        assertThat(vacuumAt(later)).isOne();
    }

    private void shareClock(boolean storeTells) {
        if (storeTells) {
            cluster.store.setClock(cluster.clock::nowMillis);
            cluster.store.touchAll();
        }
    }

    private long vacuum() {
        return vacuumAt(node);
    }

    private static long vacuumAt(Cluster.Node node) {
        return node.table().vacuum().run(false, path -> {}).files();
    }
}
