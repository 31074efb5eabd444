package dev.ledgerline.core.backup;

import static dev.ledgerline.core.backup.Site.NAME;
import static dev.ledgerline.core.backup.Site.REPLACE;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.backup.Site.Node;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreStep;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery drops no acknowledged commit that it was not asked to drop. */
class ReplacedCommitsTest {
    private final Site site = new Site();
    private final Node node = site.start().create().append("a", "b");

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {Site.SERVED, Site.BACKUPS})
    void aCommitAtAnyStepOutlivesACopyOfTheServedTableAndARepeat(String from) {
        node.backup();
        node.recover(REPLACE);
        AtomicBoolean hasCommitted = new AtomicBoolean(true);
        for (int step = 0; hasCommitted.getAndSet(false); step++) {
            try (Site fork = site.fork()) {
                Node recovering = fork.start();
                recovering.store.at(step, StoreStep::isWrite, () -> {
                    fork.start().append("kept");
                    hasCommitted.set(true);
                });
                Throwable failure = catchThrowable(() -> recovering.recover(REPLACE, from));

                assertThat(fork.start().contents().containsKey("kept"))
                        .as("step %d", step)
                        .isEqualTo(hasCommitted.get());
                if (failure != null) {
                    assertThat(hasCommitted).isTrue();
                    assertThat(failure).hasMessageMatching(".*(Stop its writers|--discard).*");
                }
            }
        }
    }

    @Test
    void soItDoesIfAnEarlierReleaseLeftThatCopyUnpublished() {
        Recoveries recoveries = node.recoveries();
        Store served = node.store.under(Site.SERVED);
        assertRefused(
                ErrorCode.BUSY, () -> new Recover(node.copier(), REPLACE).run(served, NAME, recoveries::begin, id -> {
                    Store log = Placement.of(NAME, false, id).logFolder(served);
                    TableImage image = Prepared.in(log).image();
                    log.delete(List.of(Prepared.NAME));
                    Envelope.PREPARED.create(log, Prepared.NAME, new PreparedInFormat3(image));
                    throw LedgerlineException.busy("The request is lost.");
                }));

        assertRefused(ErrorCode.CONFLICT, () -> new Recover(node.copier(), REPLACE)
                .run(served, NAME, recoveries::begin, id -> {
                    node.append("kept");
                    return recoveries.publish(id);
                }));
        assertThat(node.contents()).containsKey("kept");
    }

    record PreparedInFormat3(@Tag("i") TableImage image) {}

    @Test
    void aRepeatAfterADeathAtAnyStepKeepsWhatTheRecoveredTableHasAcknowledged() {
        node.backup();
        boolean died = true;
        for (int step = 0; died; step++) {
            try (Site fork = site.fork()) {
                Node dying = fork.start();
                dying.store.crashAt(step, StoreStep::isWrite);
                died = catchThrowable(() -> dying.recover(REPLACE)) != null;
                Node next = fork.start();
                if (!next.folder().equals("served/t")) {
                    next.append("kept");
                    assertRefused(ErrorCode.CONFLICT, () -> next.recover(REPLACE))
                            .hasMessageContaining("--discard " + next.info().id());
                    assertThat(next.contents()).containsOnlyKeys("a", "b", "kept");
                }
            }
        }
    }

    @Test
    void soItDoesIfThereIsANewerBackupByThen() {
        node.backup();
        Recoveries recoveries = node.recoveries();
        assertRefused(ErrorCode.BUSY, () -> new Recover(node.copier(), REPLACE)
                .run(node.store.under(Site.BACKUPS), NAME, recoveries::begin, id -> {
                    recoveries.publish(id);
                    throw LedgerlineException.busy("The reply is lost.");
                }));
        node.append("saved").backup();
        node.append("kept").outliveRetention();

        assertRefused(ErrorCode.CONFLICT, () -> node.recover(REPLACE));
        assertThat(node.contents()).containsKey("kept");
    }

    @Test
    void aTableThatIsNamedByItsIdIsDiscardedButNotTheNext() {
        node.backup();
        node.recover(REPLACE);
        Recover.Options discarding =
                REPLACE.withDiscard(node.append("unwanted").info().id());

        node.recover(discarding);
        node.append("kept");
        assertRefused(ErrorCode.CONFLICT, () -> node.recover(discarding));
        assertThat(node.contents()).containsOnlyKeys("a", "b", "kept");
    }

    @Test
    void aLaterBackupReplacesATableWhoseRecoveryHasFinished() {
        node.backup();
        node.recover(REPLACE);
        node.append("c").backup();
        node.append("unwanted").recover(REPLACE);

        assertThat(node.contents()).containsOnlyKeys("a", "b", "c");
    }
}
