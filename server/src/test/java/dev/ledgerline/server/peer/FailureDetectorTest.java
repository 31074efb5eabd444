package dev.ledgerline.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ConnectException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private long nowMillis;
    private final FailureDetector detector =
            new FailureDetector(() -> nowMillis * 1_000_000, (address, patience) -> new CompletableFuture<>());
    private final FailureDetector.Peer peer = detector.of("a");

    @Test
    void aNewPeerGetsLongerThanASteadyOne() {
        assertThat(isSuspectedAfter(700)).isFalse();
        nowMillis += 60_000;
        assertThat(peer.suspicion()).isZero();
        assertThat(isSuspectedAfter(300)).isTrue();
    }

    @Test
    void oneThatPausesRegularlyIsSuspectedOnlyOnce() {
        nowMillis += 60_000;
        assertThat(isSuspectedAfter(500)).isTrue();
        for (int pause = 0; pause < 10; pause++) {
            nowMillis += 10_000;
            assertThat(isSuspectedAfter(500)).isFalse();
        }
    }

    @Test
    void aRefusedConnectionCountsAtOnceAndUntilTheNextReply() {
        peer.failed(new ConnectException());
        assertThat(isSuspectedAfter(0)).isTrue();
        assertThat(peer.suspicion()).isZero();
    }

    @Test
    void anothersPauseEarnsItPatienceButAnothersOutageDoesNot() {
        FailureDetector.Peer other = detector.of("b");
        nowMillis += 60_000;
        other.asked();
        nowMillis += 500;
        other.heard();
        assertThat(isSuspectedAfter(500)).isFalse();

        nowMillis += 60_000;
        other.asked();
        nowMillis += 5_000;
        other.heard();
        assertThat(isSuspectedAfter(300)).isTrue();
    }

    private boolean isSuspectedAfter(long silentMillis) {
        peer.asked();
        nowMillis += silentMillis;
        boolean isSuspected = peer.suspicion() >= 1;
        peer.heard();
        return isSuspected;
    }
}
