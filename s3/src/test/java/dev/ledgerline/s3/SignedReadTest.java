package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;

class SignedReadTest {
    private final FaultyRelay relay = new FaultyRelay(S3Server.shared());
    private final S3Client client = relay.newClient();
    private final Store store = S3StoreProvider.open(S3Server.shared().newLocation(), client);

    SignedReadTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        client.close();
        relay.close();
    }

    @Test
    void aRepeatedReadKeepsItsSignatureAndSeesEveryChange() {
        byte[] second = new byte[1];
        for (byte content = 1; content <= 3; content++) {
            assertThat(store.read("a")).isNull();
            assertThatThrownBy(() -> store.read("a", 1, second, 0, 1)).isInstanceOf(CorruptException.class);
            store.create("a", ByteBuffer.wrap(new byte[] {0, content}));
            assertThat(store.read("a")).containsExactly(0, content);
            store.read("a", 1, second, 0, 1);
            assertThat(second).containsExactly(content);
            store.delete(List.of("a"));
        }

        List<String> reads = relay.requests().stream()
                .filter(head ->
                        head.startsWith("GET") && head.toLowerCase(Locale.ROOT).contains("invocation-id"))
                .toList();
        assertThat(reads.stream().distinct()).hasSizeLessThan(reads.size());
    }

    @Test
    void itGetsPastARefusalAStallAndABrokenReply() {
        byte[] content = new byte[1000];
        store.create("a", ByteBuffer.wrap(content));
        for (FaultyRelay.Fault fault : List.of(
                FaultyRelay.error(400, "ExpiredToken"),
                FaultyRelay.STALL,
                FaultyRelay.CUT_REPLY,
                FaultyRelay.LOSE_REPLY)) {
            store.read("a");
            relay.script(fault);
            assertThat(store.read("a")).isEqualTo(content);
        }
    }

    @Test
    void aMissingBucketDoesNotPassForAnAbsentObject() {
        assertThat(store.read("a")).isNull();
        relay.script(FaultyRelay.error(404, "NoSuchBucket"), FaultyRelay.error(404, "NoSuchBucket"));

        assertThatThrownBy(() -> store.read("a"))
                .isInstanceOf(StoreException.class)
                .hasMessageContaining("bucket");
    }
}
