package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.core.store.Pause;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When one read of a directory may rest on another's proof. */
class SharedProofTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start();

    @BeforeEach
    void lead() {
        sequencer.append(1);
        sequencer.version();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aProofThatBeganDuringAReadServesItToo() {
        List<StoreStep> steps = sequencer.store.recordSteps();
        int ofInnerRead = sequencer.table().readingAhead(At.newest(), view -> {
            sequencer.version();
            return steps.size();
        });

        assertThat(steps).isNotEmpty().hasSize(ofInnerRead);
        sequencer.version();
        assertThat(steps).hasSize(2 * ofInnerRead);
    }

    @Test
    void aProofThatEndedBeforeAReadDoesNotServeIt() {
        cluster.start().append(2);

        assertThat(sequencer.version()).isEqualTo(3);
    }

    @Test
    void aProofThatBeganBeforeAReadAndEndedDuringItDoesNotServeIt() {
        Pause lastCheck = sequencer.store.pauseAt(Kind.READ.of("_catalog/t/"));
        CompletableFuture<Long> earlier = CompletableFuture.supplyAsync(sequencer::version);
        lastCheck.awaitReached();
        cluster.start().append(2);

        long served = sequencer.table().readingAhead(At.newest(), view -> {
            lastCheck.resume();
            assertThat(earlier).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(1L);
            return view.version();
        });

        assertThat(served).isEqualTo(3);
    }
}
