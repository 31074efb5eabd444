package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Neither a forgotten merge nor the repeat of a slow one waits for ever. */
class MergeWaitsTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private Cluster.Node node = cluster.start("node");
    private final String id =
            node.table().merges().open(MergeRequest.of(null, 4)).id();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void anIdleMergeExpiresHoweverOftenItsSequencerChanges() {
        assertThat(isOpenAfterTerms(2, term -> {})).isTrue();
        assertThat(isOpenAfterTerms(1, term -> {})).isFalse();
    }

    @Test
    void leasesAtEarlierSequencersKeepAMergeOpenForAnHour() {
        assertThat(isOpenAfterTerms(4, term -> node.table().merges().renewLease(id, 0)))
                .isTrue();
        assertThat(isOpenAfterTerms(2, term -> {})).isTrue();
        assertThat(isOpenAfterTerms(1, term -> {})).isFalse();
    }

    @Test
    void resultsAtEarlierSequencersKeepAMergeOpenForAnHour() {
        assertThat(isOpenAfterTerms(4, task -> node.handIn(id, task, Edit.add("file-" + task, task))))
                .isTrue();
        assertThat(isOpenAfterTerms(2, term -> {})).isTrue();
        assertThat(isOpenAfterTerms(2, term -> {})).isFalse();
    }

    @Test
    void aRepeatDoesNotWaitOutACommitThatHangs() {
        for (int task = 0; task < 4; task++) {
            node.handIn(id, task, Edit.add("file-" + task, task));
        }
        Merges merges = node.table().merges();
        node.pauseAt(StoreStep.Kind.CREATE.of("log/"), () -> assertThat(
                        CompletableFuture.runAsync(() -> assertRefused(ErrorCode.BUSY, () -> merges.commit(id))))
                .succeedsWithin(Duration.ofMinutes(1)));

        assertThat(merges.commit(id)).isEqualTo(1);
    }

    /** Each term lasts 29 minutes, and ends with {@code work}. */
    private boolean isOpenAfterTerms(int terms, IntConsumer work) {
        for (int term = 0; term < terms; term++) {
            node = cluster.start("node");
            node.table().router().takeOver(node.table().log().current());
            node.ledger.tend();
            cluster.clock.advance(Duration.ofMinutes(29));
            node.ledger.tend();
            work.accept(term);
        }
        return !node.table().log().current().merges().isEmpty();
    }
}
