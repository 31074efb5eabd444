package dev.ledgerline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.bench.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class ClockTest {
    @Test
    void readingsOfOneClockAgreeWithinTheirBounds() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
                Threads threads = new Threads("test")) {
            var unused = threads.submit(() -> {
                Clock.serve(listener);
                return null;
            });
            Clock clock = new Clock((InetSocketAddress) listener.getLocalSocketAddress());

            Clock.Reading first = clock.read();
            Clock.Reading second = clock.read();

            assertThat(Math.abs(first.offsetNanos() - second.offsetNanos()))
                    .isLessThanOrEqualTo(first.errorNanos() + second.errorNanos());
        }
        assertThatThrownBy(() -> new Clock(InetSocketAddress.createUnresolved("nowhere", 1)).read())
                .hasMessageContaining("bench clock");
    }

    @Test
    void driftCountsAsError() {
        assertThat(new Clock.Reading(100, 5).errorUntil(new Clock.Reading(80, 3)))
                .isEqualTo(23);
        assertThat(new Clock.Reading(100, 5).errorUntil(new Clock.Reading(101, 3)))
                .isEqualTo(5);
    }
}
