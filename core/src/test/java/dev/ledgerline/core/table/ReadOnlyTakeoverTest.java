package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Pause;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadOnlyTakeoverTest {
    @ParameterizedTest(name = "read-only: {0}")
    @ValueSource(booleans = {false, true})
    void aCommandServesNoSlotThatTheFenceLeavesOut(boolean isReadOnly) {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = cluster.startRemote("sequencer");
            Cluster.Node successor = cluster.startRemote("successor");
            sequencer.append(3);
            successor.assertCurrent();
            Cluster.Node command = cluster.start();
            command.store.onEveryStep(step -> {
                if (isReadOnly && (step.kind() == Kind.CREATE || step.kind() == Kind.DELETE)) {
                    throw new StoreException("Access Denied (Service: S3, Status Code: 403)");
                }
            });
            AtomicReference<LedgerlineException> refusal = new AtomicReference<>();
            Set<String> served = new TreeSet<>();
            try (Pause fence = successor.store.pauseAt(Kind.CREATE.of("/fence"))) {
                CompletableFuture<Void> sent = new CompletableFuture<>();
                CompletableFuture<Void> takeover = sent.thenRunAsync(() -> TableFixture.takeOver(successor.table()));
                sequencer.pauseAt(Kind.CREATE.of("log/"), () -> {
                    sent.complete(null);
                    fence.awaitReached();
                });
                sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
                    refusal.set(catchThrowableOfType(
                            LedgerlineException.class,
                            () -> served.addAll(command.files(At.newest()).keySet())));
                    fence.resume();
                    takeover.join();
                    sequencer.store.failAlways(step -> true);
                });
                var unused = catchThrowable(() -> sequencer.send(Edit.add("phantom", 1), CommitOptions.NONE));
            }
            Set<String> kept = successor.files(At.newest()).keySet();
            assertThat(served).isEqualTo(isReadOnly ? Set.of() : kept);
            if (isReadOnly) {
                assertThat(refusal.get()).hasMessageContaining("takeover of the table is unfinished");
            }
            assertThat(command.files(At.newest()).keySet()).isEqualTo(kept);
        }
    }

    @Test
    @KnownBug(value = "read-only-command-amid-a-takeover", failsWith = "the refusal of a read")
    void itReadsATableWhoseTakeoverWasInterrupted() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = cluster.startRemote("sequencer");
            sequencer.append(1);
            cluster.loseMilestones();
            cluster.endLastTerm();
            Cluster.Node command = cluster.start();
            command.store.onEveryStep(step -> {
                if (step.kind() == Kind.CREATE || step.kind() == Kind.DELETE) {
                    throw new StoreException("Access Denied (Service: S3, Status Code: 403)");
                }
            });

            assertThat(catchThrowable(command::assertCurrent))
                    .as("the refusal of a read")
                    .isNull();
        }
    }
}
