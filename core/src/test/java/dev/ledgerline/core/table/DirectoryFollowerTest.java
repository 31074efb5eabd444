package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DirectoryFollowerTest {
    @Test
    void aSequencerThatIsSlowToAnswerIsSeldomAskedAgain() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = cluster.start("a");
            Cluster.Node follower = cluster.start("b");
            sequencer.append(1);
            follower.assertCurrent();
            AtomicInteger questions = new AtomicInteger();
            follower.feedLink = lost -> {
                questions.incrementAndGet();
                return new byte[0];
            };

            for (int second = 0; second < 15; second++) {
                sequencer.append(1);
                follower.ledger.follow();
                follower.assertCurrent();
                cluster.clock.advance(Duration.ofSeconds(1));
            }

            assertThat(questions).as("two for its word, and one roll call").hasValue(3);
        }
    }
}
