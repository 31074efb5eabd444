package dev.ledgerline.s3;

import static dev.ledgerline.s3.FaultyRelay.PASS;
import static dev.ledgerline.s3.FaultyRelay.answer;
import static dev.ledgerline.s3.FaultyRelay.error;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CheckedDelete;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

/** What a server does is tried out, and its answers are read as Amazon documents them. */
class ServerWaysTest {
    private static final FaultyRelay.Fault MOVED = upstream ->
            "HTTP/1.1 301 Moved\r\nx-amz-bucket-region: eu-north-1\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
                    .getBytes(ISO_8859_1);

    private final FaultyRelay relay = new FaultyRelay(S3Server.shared());
    private final S3Client client = relay.newClient();
    private final Store store = S3StoreProvider.open(S3Server.shared().newLocation(), client);

    ServerWaysTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        client.close();
        relay.close();
    }

    private boolean fencesGoInParts() {
        relay.requests().clear();
        IoClass.LOG.run(() -> store.create("fence", ByteBuffer.allocate(1)));
        return relay.requests().get(0).contains("?uploads");
    }

    @Test
    void deletesExpireUntilTheServerHasHeededTheirCondition() {
        assertThat(store.deletesExpireAfter()).isPositive();
        relay.script(PASS, answer(200, "<DeleteResult><Error><Code>PreconditionFailed</Code></Error></DeleteResult>"));

        store.tryOut("tried");

        assertThat(store.deletesExpireAfter()).isZero();
        assertThat(fencesGoInParts()).isFalse();
    }

    @Test
    void aServerThatTakesNoConditionOnADeleteGetsBothPrecautions() {
        relay.script(PASS, error(501, "NotImplemented"));

        store.tryOut("tried");

        assertThat(store.deletesExpireAfter()).isPositive();
        assertThat(fencesGoInParts()).isTrue();
    }

    @Test
    void unlessItIgnoresTheConditionOfAnUploadInParts() {
        relay.script(PASS, error(501, "NotImplemented"), PASS, PASS, PASS);
        relay.script(answer(200, "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>"));

        store.tryOut("tried");

        assertThat(fencesGoInParts()).isFalse();
    }

    private Store.Copy copy(Store.Dated original, Store target) {
        return target.copyFrom(store.location(), original, "copy", false);
    }

    private Store.Dated stored(String name) {
        store.create(name, ByteBuffer.allocate(3));
        return Objects.requireNonNull(store.find(name));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Error><Code>InternalError</Code></Error>",
                "<Error><Code>SlowDown</Code></Error>",
                "<Error><Code>ServiceUnavailable</Code></Error>",
                "<CopyObjectResult/>",
                ""
            })
    void aCopyWhose200HasNoResultIsRepeated(String reply) {
        Store.Dated original = stored("original");
        relay.script(answer(200, reply));

        assertThat(copy(original, store)).isEqualTo(Store.Copy.MADE);

        assertThat(store.size("copy")).isEqualTo(3);
    }

    @Test
    void aFailedConditionInsideA200MeansWhatItAlwaysDoes() {
        Store.Dated original = stored("original");
        relay.script(error(200, "PreconditionFailed"));

        assertThat(copy(original, store)).isEqualTo(Store.Copy.GONE);
    }

    @Test
    void soDoesADenialButAPassingFaultOfABatchDeleteIsRepeated() {
        stored("a");
        relay.script(error(200, "AccessDenied"));
        assertThatThrownBy(() -> store.delete(List.of("a")))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isDenied()).isTrue());

        relay.script(error(200, "InternalError"));
        store.delete(List.of("a"));

        assertThat(store.size("a")).isNegative();
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", "read", "list", "put"})
    void eachBucketIsAskedInItsOwnRegion(String first) {
        Store.Dated original = stored("original");
        Store far = S3StoreProvider.open(S3Server.shared().newLocation(), client);
        relay.script(MOVED);
        switch (first) {
            case "copy" -> assertThat(copy(original, far)).isEqualTo(Store.Copy.MADE);
            case "read" -> assertThat(far.read("absent")).isNull();
            case "list" -> assertThat(far.list("", "", 1)).isEmpty();
            default -> far.put("slot", ByteBuffer.allocate(1));
        }
        relay.requests().clear();

        Stream.of("a", "b").forEach(name -> {
            far.put(name, ByteBuffer.allocate(1));
            assertThat(far.read(name)).hasSize(1);
            CheckedDelete.run(far, List.of(Objects.requireNonNull(far.find(name))), () -> true);
        });

        assertThat(relay.requests()).isNotEmpty().allMatch(head -> head.contains("eu-north-1"));
        relay.requests().clear();
        assertThat(store.read("original")).hasSize(3);
        assertThat(relay.requests()).isNotEmpty().allMatch(head -> head.contains("us-east-1"));
    }
}
