package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

class DirectCallsTest {
    private final FaultyRelay relay = new FaultyRelay(S3Server.shared());
    private final S3Client client = relay.newClient();
    private final Store store = S3StoreProvider.open(S3Server.shared().newLocation(), client);

    DirectCallsTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        client.close();
        relay.close();
    }

    @Test
    void aRepeatedReadSeesEveryChange() {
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
        assertThat(sentDirectly("GET")).isPositive();
    }

    @Test
    void otherObjectsAreWrittenMeasuredAndReadAfterThePrecedents() {
        List<String> names = List.of("a", "b c/d+e", "f%20=g&h?i#j", "ü/日本~*'(k)", "l");
        for (String name : names) {
            byte[] content = name.getBytes(UTF_8);
            assertThat(store.size(name)).isEqualTo(-1);
            store.put(name, ByteBuffer.wrap(content));
            assertThat(store.size(name)).isEqualTo(content.length);
            assertThat(store.read(name)).isEqualTo(content);
            byte[] last = new byte[1];
            store.read(name, content.length - 1, last, 0, 1);
            assertThat(last).containsExactly(content[content.length - 1]);
        }

        assertThat(store.list("", "", 10)).containsExactlyInAnyOrderElementsOf(names);
        assertThat(Stream.of("GET", "HEAD", "PUT")).allMatch(method -> sentDirectly(method) > 0);
    }

    @Test
    void aListingAfterAPrecedentSaysWhatTheSdkDoes() {
        List<String> names = List.of("a", "b c/d+e", "f%20=g&h?i#j<k>", "ü/日本~*'(k)\"");
        names.forEach(name -> store.put(name, ByteBuffer.allocate(name.length())));
        List<Store.Dated> bySdk = store.listDated("", "", 10);
        long before = sentDirectly("GET");
        int requests = relay.requests().size();

        assertThat(store.listDated("", "", 10)).hasSize(4).isEqualTo(bySdk);
        assertThat(store.list("", "b c/d+e", 1)).containsExactly(names.get(2));
        assertThat(store.list("ü/", "", 10)).containsExactly(names.get(3));
        assertThat(store.list("none/", "", 10)).isEmpty();
        assertThat(store.foldersAfter("", "", 10)).containsExactly("b c", "ü");

        assertThat(sentDirectly("GET") - before).isEqualTo(5);
        assertThat(relay.requests()).hasSize(requests + 5);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<html><body>Maintenance</body></html>",
                "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>false</IsTruncated>",
                "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>true</IsTruncated></ListBucketResult>",
                "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>false</IsTruncated><Contents a='b'/></ListBucketResult>",
                "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>false</IsTruncated><s3:Contents/></ListBucketResult>",
                "<ListBucketResult/>"
            })
    void anUnusualListingIsAskedForAgain(String reply) {
        store.put("a", ByteBuffer.allocate(1));
        store.list("", "", 10);
        relay.script(FaultyRelay.answer(200, reply));

        assertThat(store.list("", "", 10)).containsExactly("a");
    }

    @Test
    void aServerWithListingsOfItsOwnIsNotAskedTwiceForLong() {
        for (int reply = 0; reply < 100; reply++) {
            relay.script(FaultyRelay.answer(
                    200, "<ListBucketResult><!-- --><IsTruncated>false</IsTruncated></ListBucketResult>"));
        }

        for (int listing = 0; listing < 40; listing++) {
            assertThat(store.list("", "", 10)).isEmpty();
        }

        assertThat(relay.requests()).hasSizeLessThan(50);
    }

    @Test
    void anAbsentDataFileIsConfirmedAfterAPrecedent() {
        store.size("absent");
        long before = sentDirectly("GET");

        assertThat(store.size("other")).isEqualTo(-1);

        assertThat(sentDirectly("GET")).isEqualTo(before + 1);
    }

    @Test
    void aWriteGetsPastARefusalAndALostReply() {
        List<FaultyRelay.Fault> faults = List.of(
                FaultyRelay.error(400, "ExpiredToken"),
                FaultyRelay.error(503, "SlowDown"),
                FaultyRelay.error(500, "InternalError"),
                FaultyRelay.LOSE_REPLY);
        for (byte number = 0; number < faults.size(); number++) {
            store.put("precedent", ByteBuffer.allocate(1));
            relay.script(faults.get(number));
            store.put("object" + number, ByteBuffer.wrap(new byte[] {number}));
            assertThat(store.read("object" + number)).containsExactly(number);
        }
    }

    @Test
    void theLogLearnsOfAnAbsentObjectInOneRequest() {
        store.put("empty", ByteBuffer.allocate(0));
        store.put("slot", ByteBuffer.allocate(300));
        int before = relay.requests().size();

        IoClass.LOG.run(() -> {
            assertThat(store.size("absent")).isEqualTo(-1);
            assertThat(store.size("slot")).isEqualTo(300);
            assertThat(relay.requests()).hasSize(before + 2);
            assertThat(store.size("empty")).isZero();
            relay.script(FaultyRelay.error(404, "NoSuchBucket"), FaultyRelay.error(404, "NoSuchBucket"));
            assertThatThrownBy(() -> store.size("absent")).isInstanceOf(StoreException.class);
        });
    }

    @Test
    void aSlowDownIsHeard() {
        store.read("a");
        relay.script(FaultyRelay.error(503, "SlowDown"));

        assertThat(store.read("b")).isNull();
        assertThat(store.isThrottled()).isTrue();
    }

    private long sentDirectly(String method) {
        return relay.requests().stream()
                .filter(head -> head.startsWith(method))
                .filter(head -> !head.toLowerCase(Locale.ROOT).contains("invocation-id"))
                .count();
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
