package dev.ledgerline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Response;
import dev.ledgerline.client.transport.SteppedTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DiscoveryTest extends Fakes {
    private static final String LIST = """
            {"self":"a","members":[{"id":"a","url":"%s","ready":true},{"id":"b","url":"%s","ready":true}]}""";

    private final AtomicInteger listings = new AtomicInteger();
    private volatile String list = "";
    private volatile String othersReply = FakeCoordinator.ok("{}");
    private final FakeCoordinator given;
    private final FakeCoordinator other;
    private SteppedTransport client;

    DiscoveryTest() throws IOException {
        AtomicInteger replies = new AtomicInteger();
        given = coordinator(request -> {
            boolean lists = request.target().equals("/v1/members");
            listings.addAndGet(lists ? 1 : 0);
            return FakeCoordinator.reply(
                    200, "Ledgerline-Members: " + replies.incrementAndGet() + "\r\n", lists ? list : "{}");
        });
        other = coordinator(request -> othersReply);
        other.health = FakeCoordinator.reply(200, "Ledgerline-Member: b\r\n", "{}");
        client = new SteppedTransport(given.url());
    }

    @AfterEach
    void closeClient() {
        client.transport.close();
    }

    @Test
    void aClientOutlivesTheOnlyCoordinatorThatItWasGiven() throws Exception {
        learn(given.url(), other.url());
        assertThat(other.healthHeaders).doesNotContainKey("authorization");
        given.close();

        assertThat(read()).isEqualTo(other.url());
        assertThat(other.received).allSatisfy(request -> assertThat(request.headers())
                .containsEntry("ledgerline-member", "b")
                .containsKey("authorization"));
    }

    @Test
    void itDoesNotGoAroundAProxy() throws Exception {
        learn("http://behind-the-proxy.invalid:7420", other.url());

        assertThat(other.pinged.getCount()).isOne();
        assertThat(client.coordinators()).isOne();
    }

    @Test
    void aStrangerAtAListedAddressGetsNoTokenAndNoRequest() throws Exception {
        other.health = FakeCoordinator.reply(200, "Ledgerline-Member: c\r\n", "{}");
        learn(given.url(), other.url());

        assertThat(client.coordinators()).isOne();
        assertThat(other.healthHeaders).containsKey("host").doesNotContainKey("authorization");
    }

    @Test
    void anAddressThatCannotBeReachedIsLeftOut() throws Exception {
        other.frozen = true;
        learn(given.url(), other.url());

        assertThat(client.coordinators()).isOne();
    }

    @Test
    void aLearnedCoordinatorThatRefusesTheTokenFailsNoRequest() throws Exception {
        othersReply = FakeCoordinator.problem(ErrorCode.UNAUTHORIZED);
        learn(given.url(), other.url());

        readUntil(() ->
                other.received.stream().anyMatch(request -> request.target().equals("/v1/tables")));
        assertThat(read()).isEqualTo(given.url());
    }

    @Test
    void oneThatAsksToBeAvoidedIsUsedOnlyIfNoOtherIsLeft() throws Exception {
        othersReply = FakeCoordinator.reply(200, "Ledgerline-Avoid: warming\r\n", "{}");
        client.transport.close();
        client = new SteppedTransport(given.url() + "," + other.url());

        for (int i = 0; i < 100; i++) {
            read();
        }
        assertThat(other.received).hasSizeLessThan(2);

        given.close();
        assertThat(read()).isEqualTo(other.url());
    }

    /** A second listing shows that the first has been dealt with. */
    private void learn(String ownUrl, String othersUrl) throws InterruptedException {
        list = LIST.formatted(ownUrl, othersUrl);
        readUntil(() -> listings.get() > 1);
    }

    private void readUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            read();
            client.pass(Duration.ofMillis(20));
            Thread.sleep(2);
        }
    }

    private String read() {
        return client.transport.send(Request.read("GET", "/v1/tables"), Response::url);
    }
}
