package dev.ledgerline.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.client.LedgerlineClient;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackgroundTest {
    @Test
    void idleClientsStartNoThreadsOfTheirOwn() {
        long before = threads();
        List<LedgerlineClient> clients = Stream.generate(() -> LedgerlineClient.connect("http://127.0.0.1:1"))
                .limit(200)
                .toList();
        try {
            assertThat(threads()).isLessThanOrEqualTo(before + 1);
        } finally {
            clients.forEach(LedgerlineClient::close);
        }
    }

    private static long threads() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals(Background.THREAD_NAME))
                .count();
    }
}
