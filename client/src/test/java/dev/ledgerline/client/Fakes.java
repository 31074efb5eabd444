package dev.ledgerline.client;

import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Starts fake coordinators and clients of them, and closes them after each test. */
@Timeout(60)
abstract class Fakes {
    static final Actions ONE_FILE = Actions.of(List.of(DataFile.of("a", 1)), List.of());

    private final List<AutoCloseable> open = new ArrayList<>();

    FakeCoordinator coordinator(FakeCoordinator.Script script) throws IOException {
        FakeCoordinator coordinator = new FakeCoordinator(script);
        open.add(coordinator);
        return coordinator;
    }

    /** Answers with each reply in turn, and with the last one from then on. Null hangs up. */
    FakeCoordinator answering(String... replies) throws IOException {
        AtomicInteger turn = new AtomicInteger();
        return coordinator(request -> replies[Math.min(turn.getAndIncrement(), replies.length - 1)]);
    }

    LedgerlineClient client(Duration retryFor, FakeCoordinator... coordinators) {
        String urls = Stream.of(coordinators).map(FakeCoordinator::url).collect(Collectors.joining(","));
        LedgerlineClient client =
                LedgerlineClient.builder(urls).token(null).retryFor(retryFor).connect();
        open.add(client);
        return client;
    }

    TableClient table(FakeCoordinator... coordinators) {
        return client(Duration.ofSeconds(30), coordinators).table("t").withId("first");
    }

    static LedgerlineException failureOf(Runnable call) {
        return assertThrows(LedgerlineException.class, call::run);
    }

    static String version(long version) {
        return FakeCoordinator.ok("{\"version\":" + version + "}");
    }

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : open) {
            each.close();
        }
    }
}
