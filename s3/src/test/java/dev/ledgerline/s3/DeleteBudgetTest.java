package dev.ledgerline.s3;

import static dev.ledgerline.core.store.StoreContract.text;
import static dev.ledgerline.s3.FaultyRelay.answer;
import static dev.ledgerline.s3.FaultyRelay.error;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

/** The clock moves only while a delete waits for the budget. */
class DeleteBudgetTest {
    private final ManualClock clock = new ManualClock(1);
    private final FaultyRelay relay = new FaultyRelay(S3Server.shared());
    private final S3Client client = relay.newClient();
    private final Store store = new S3Store(
            new Bucket(client, URI.create(S3Server.shared().newLocation()).getHost(), clock));

    DeleteBudgetTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        client.close();
        relay.close();
    }

    @Test
    void deletesLeaveTheLogItsShareOfAPrefixsWrites() {
        assertThat(millisToDelete(2250)).isEqualTo(1000);
        assertThat(relay.requests()).hasSize(9);
    }

    @Test
    void aThrottledWriteOfTheLogHalvesTheirRateForAWhile() {
        relay.script(error(503, "SlowDown"), error(503, "SlowDown"));
        store.create("slot", text("x"));

        assertThat(millisToDelete(500)).isEqualTo(250);
        clock.advance(Duration.ofMinutes(1));
        assertThat(millisToDelete(500)).isEqualTo(125);
    }

    @Test
    void aBatchThatIsSentAgainIsPaidForAgain() {
        relay.script(error(503, "SlowDown"));

        assertThat(millisToDelete(250)).isEqualTo(125);
    }

    @Test
    void aMarkersDeleteDoesNotWaitBehindVacuum() {
        millisToDelete(250);

        assertThat(millisToDelete(1)).isZero();
    }

    @Test
    void noThrottlingBringsDeletesToAStop() {
        DeleteBudget budget = new DeleteBudget(clock);
        for (int second = 0; second < 100; second++) {
            clock.advance(Duration.ofSeconds(1));
            budget.throttled();
        }
        long startMillis = clock.nowMillis();

        budget.await(250);
        budget.await(250);

        assertThat(clock.nowMillis() - startMillis).isEqualTo(2000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"in-a-batch", "alone\n"})
    void aDeleteThatS3TurnedAwayCannotLandLateButOneThatAProxyGaveUpMay(String name) {
        relay.script(error(503, "SlowDown"));
        assertThat(store.delete(List.of(name))).isTrue();

        relay.script(answer(503, "No answer from upstream"));
        assertThat(store.delete(List.of(name))).isFalse();
    }

    private long millisToDelete(int keys) {
        long startMillis = clock.nowMillis();
        store.delete(IntStream.range(0, keys).mapToObj(i -> "file-" + i).toList());
        return clock.nowMillis() - startMillis;
    }
}
