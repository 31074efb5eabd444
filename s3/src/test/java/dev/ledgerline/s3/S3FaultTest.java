package dev.ledgerline.s3;

import static dev.ledgerline.core.store.StoreContract.assertFailsWith;
import static dev.ledgerline.core.store.StoreContract.randomBytes;
import static dev.ledgerline.core.store.StoreContract.text;
import static dev.ledgerline.s3.FaultyRelay.CUT_REPLY;
import static dev.ledgerline.s3.FaultyRelay.LOSE_REPLY;
import static dev.ledgerline.s3.FaultyRelay.LOSE_REQUEST;
import static dev.ledgerline.s3.FaultyRelay.PASS;
import static dev.ledgerline.s3.FaultyRelay.STALL;
import static dev.ledgerline.s3.FaultyRelay.answer;
import static dev.ledgerline.s3.FaultyRelay.error;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreCheck;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

class S3FaultTest {
    private final RelayedStore bucket = new RelayedStore(64 << 20);
    private final FaultyRelay relay = bucket.relay;
    private final Store store = bucket.store;

    @AfterEach
    void close() throws IOException {
        bucket.close();
    }

    @Test
    void aSmallCreateIsOneRoundTrip() {
        store.create("slot", text("x"));

        assertThat(relay.requests())
                .first()
                .asString()
                .contains("If-None-Match: *")
                .doesNotContain("Expect");
        assertThat(relay.requests()).noneMatch(head -> head.startsWith("GET"));
        assertThat(relay.deadlineMillis).isNotEmpty().allMatch(millis -> millis >= 750);
    }

    @ParameterizedTest(name = "it lasts: {0}")
    @ValueSource(booleans = {false, true})
    void aLocalDiskThatFailsWhileAFileIsSignedIsNoDefect(boolean lasts) {
        AtomicInteger opens = new AtomicInteger();
        // The first reading is for the checksum.
        Supplier<InputStream> file = () -> {
            if (opens.incrementAndGet() == 2 || (lasts && opens.get() > 2)) {
                throw new UncheckedIOException(new IOException("Input/output error"));
            }
            return new ByteArrayInputStream(new byte[1]);
        };
        try (S3Client client = relay.newClient()) {
            Bucket own = new Bucket(
                    client, URI.create(S3Server.shared().newLocation()).getHost(), Platform.system());
            if (lasts) {
                assertThatThrownBy(() -> own.putFile("run", 1, file)).isInstanceOf(StoreException.class);
            } else {
                assertThat(own.putFile("run", 1, file)).isTrue();
            }
        }
    }

    @Test
    void aLargeCreateGetsTimeForItsBytes() {
        store.create("large", text("x".repeat(1 << 20)));

        assertThat(relay.deadlineMillis).anyMatch(millis -> millis >= 4000);
    }

    @Test
    void aCreateThatMeetsItsOwnWriteHasWon() {
        relay.script(LOSE_REPLY);

        assertThat(store.create("slot", text("mine"))).isTrue();
    }

    @Test
    void aCreateThatMeetsAnothersWriteHasLostEvenIfTheBytesAreEqual() {
        bucket.direct.create("slot", text("same"));
        relay.script(LOSE_REQUEST);

        assertThat(store.create("slot", text("same"))).isFalse();
    }

    @Test
    void aCreateWhoseObjectIsDeletedBeforeItCanBeRecognisedHasNoKnownOutcome() {
        relay.script(LOSE_REPLY, PASS, upstream -> {
            bucket.direct.delete(List.of("slot"));
            return upstream.forward();
        });

        assertThatThrownBy(() -> store.create("slot", text("mine"))).isInstanceOf(StoreException.class);
    }

    @Test
    void aDeleteThatIsForbiddenSaysSo() {
        store.create("marker", text("x"));
        relay.script(error(403, "AccessDenied"));

        assertThatThrownBy(() -> store.delete(List.of("marker")))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.isDenied()).isTrue());
    }

    @Test
    void conflictsThrottlingAndStallsDecideNothing() {
        relay.script(error(409, "ConditionalRequestConflict"), error(503, "SlowDown"), STALL);

        assertThat(store.create("slot", text("mine"))).isTrue();
        assertThat(bucket.direct.read("slot")).asString(UTF_8).isEqualTo("mine");
        assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }

    @Test
    void aSlowDownShowsInEveryFolderOfTheStore() {
        relay.script(error(503, "SlowDown"));

        store.create("slot", text("mine"));

        assertThat(store.under("other").isThrottled()).isTrue();
    }

    @Test
    void aWriteCarriesItsChecksumAndIsRepeatedIfThatDoesNotMatch() {
        relay.script(error(400, "BadDigest"));

        assertThat(store.create("slot", text("x"))).isTrue();
        try (Upload upload = store.upload("part")) {
            upload.write(text("x"));
            upload.finish();
        }

        assertThat(relay.requests())
                .hasSize(3)
                .allMatch(head -> head.contains("Content-MD5: ndTkYSaMgDT1yFZOFVxnpg=="));
    }

    @Test
    void aWriteWhoseBodyWasCutOnItsWayIsRepeated() {
        relay.script(error(400, "IncompleteBody"));

        assertThat(store.create("slot", text("mine"))).isTrue();
        assertThat(bucket.direct.read("slot")).asString(UTF_8).isEqualTo("mine");
    }

    @Test
    void aFullMinioIsKnownByRefusingEveryUploadAsIncomplete() {
        relay.script(upstream ->
                "HTTP/1.1 200 OK\r\nServer: MinIO\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
        store.create("first", text("x"));
        for (int attempt = 0; attempt < 7; attempt++) {
            relay.script(PASS, error(400, "IncompleteBody"), PASS);
        }

        assertThatThrownBy(() -> store.create("slot", ByteBuffer.allocate(Store.ONE_WRITE_BYTES + 1)))
                .isInstanceOfSatisfying(
                        StoreException.class, failure -> assertThat(StoreException.tellsOfFullStore(failure))
                                .isTrue());
    }

    @Test
    void throttlingIsKnownByItsCodeAsWellAsItsStatus() {
        relay.script(error(400, "ThrottlingException"), error(429, "Unheard"));

        assertThat(store.create("slot", text("mine"))).isTrue();
    }

    @Test
    void aReplyThatIsNoWholeListingIsNotTakenForAnEmptyOne() {
        bucket.direct.create("slot", text("x"));
        relay.script(
                answer(200, "<html><body>Maintenance</body></html>"),
                answer(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"));

        assertThat(store.list("", "", 10)).containsExactly("slot");
    }

    @Test
    void aPoolFullOfClosedConnectionsFailsNoCall() {
        for (int connection = 0; connection < 32; connection++) {
            relay.script(LOSE_REQUEST);
        }

        assertThat(store.create("slot", text("mine"))).isTrue();
    }

    @Test
    void aServerThatHangsUpAfterEveryRefusalStillGivesAnAnswer() {
        bucket.direct.create("slot", text("theirs"));
        for (int round = 0; round < 200; round++) {
            relay.script(LOSE_REQUEST, PASS);
        }

        assertThat(store.create("slot", text("mine"))).isFalse();
    }

    @Test
    void aSilentStoreEndsInBusyNotInAnAnswer() {
        relay.script(STALL, STALL, STALL);

        assertFailsWith(ErrorCode.BUSY, "Could not read s3://", () -> store.read("slot"));
    }

    @Test
    void aLargeObjectIsReadOverALinkAsSlowAsItCouldBeWrittenOver() {
        bucket.direct.create("slot", ByteBuffer.allocate(4 << 20));
        FaultyRelay.Fault slowLink = upstream -> {
            byte[] reply = upstream.forward();
            Platform.system().sleep(Duration.ofMillis(reply.length / 800));
            return reply;
        };
        relay.enforceDeadlines();
        relay.script(slowLink, slowLink, slowLink, slowLink);

        assertThat(store.read("slot")).hasSize(4 << 20);
    }

    @Test
    void aSilentStoreIsNotWaitedForAsIfItWereSendingALongListing() {
        relay.script(STALL, STALL, STALL);

        assertFailsWith(ErrorCode.BUSY, "Could not list s3://", () -> store.list("", "", 1000));
        assertThat(relay.requests())
                .filteredOn(head -> head.contains("max-keys=1000"))
                .hasSizeLessThan(2);
    }

    @Test
    void onlyAMissingKeyCountsAsAbsent() {
        relay.script(error(404, "NoSuchBucket"), error(403, "AccessDenied"));

        assertFailsWith(ErrorCode.BUSY, "NoSuchBucket", () -> store.read("slot"));
        assertFailsWith(ErrorCode.BUSY, "AccessDenied", () -> store.read("slot"));
    }

    @Test
    void aReplyThatBreaksOffIsFetchedAgain() {
        byte[] content = randomBytes(100_000);
        bucket.direct.create("part", ByteBuffer.wrap(content));
        relay.script(CUT_REPLY, PASS, CUT_REPLY);

        byte[] range = new byte[content.length];
        assertThat(store.read("part")).isEqualTo(content);
        store.read("part", 0, range, 0, range.length);
        assertThat(range).isEqualTo(content);
    }

    @Test
    void bytesFromAServerThatIgnoresRangesAreNotUsed() {
        bucket.direct.create("part", ByteBuffer.wrap(randomBytes(300_000)));
        relay.script(answer(200, "x".repeat(50_000)));

        byte[] range = new byte[1];
        store.read("part", 270_000, range, 0, 1);

        assertThat(range).containsExactly(randomBytes(300_000)[270_000]);
    }

    @Test
    void anUploadIsSentAgainFromItsSpill() {
        relay.script(error(500, "InternalError"), LOSE_REPLY);
        try (Upload upload = store.upload("part")) {
            upload.write(ByteBuffer.wrap(randomBytes(1_000_000)));
            upload.finish();
        }

        assertThat(bucket.direct.read("part")).isEqualTo(randomBytes(1_000_000));
    }

    @Test
    void aBatchDeleteThatFailsForOneKeyIsRepeated() {
        bucket.direct.create("a");
        relay.script(answer(
                200, "<DeleteResult><Error><Key>store/a</Key><Code>InternalError</Code></Error></DeleteResult>"));

        store.delete(List.of("a", "b"));

        assertThat(bucket.direct.read("a")).isNull();
    }

    @Test
    void anAnswerToADeleteThatLeavesKeysOutIsNotBelieved() {
        for (String body : List.of("", "<DeleteResult><Deleted><Key>store/b</Key></Deleted></DeleteResult>")) {
            bucket.direct.create("a");
            relay.script(answer(200, body));

            store.delete(List.of("a", "b"));

            assertThat(bucket.direct.read("a")).isNull();
        }
    }

    @Test
    void onlyTheKeysThatFailedAreSentAgainAndNoneIsLeftInDoubt() {
        bucket.direct.create("a");
        bucket.direct.create("b");
        relay.script(answer(
                200,
                "<DeleteResult><Deleted><Key>store/b</Key></Deleted>"
                        + "<Error><Key>store/a</Key><Code>SlowDown</Code></Error></DeleteResult>"));

        assertThat(store.delete(List.of("a", "b"))).isTrue();

        assertThat(bucket.direct.list("", "", 10)).containsExactly("b");
    }

    @Test
    void aKeyThatTheServerCannotHoldCountsAsDeleted() {
        String refusal =
                "<DeleteResult><Error><Key>store/a</Key><Code>XMinioInvalidObjectName</Code></Error></DeleteResult>";
        bucket.direct.create("a");
        relay.script(answer(200, refusal));

        store.delete(List.of("a"));

        assertThat(bucket.direct.read("a"))
                .as("what a second attempt would delete")
                .isNotNull();
    }

    @Test
    void aRefusalWhoseBodyWasCutOffIsAskedAgain() {
        bucket.direct.create("a", text("x"));

        relay.script(answer(404, "<Error><Co"));
        assertThat(store.read("absent")).isNull();
        relay.script(answer(404, ""), answer(404, ""));
        assertThat(store.size("absent")).isNegative();
        relay.script(answer(400, ""));
        assertThat(store.list("", "", 10)).containsExactly("a");
    }

    @Test
    void aStray404ToAHeadIsNoAbsentObject() {
        bucket.direct.create("a", text("x"));
        relay.script(answer(404, ""));

        assertThat(store.size("a")).isOne();
    }

    @Test
    void aDeleteSaysWhetherAnEarlierAttemptMayStillLand() {
        for (String name : List.of("in a batch", "sent\talone")) {
            assertThat(store.delete(List.of(name))).isTrue();
            relay.script(LOSE_REQUEST);
            assertThat(store.delete(List.of(name))).isFalse();
        }
    }

    @Test
    void theStoresClockIsTheDateOfItsAnswer() {
        String page = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
        relay.script(
                upstream -> "HTTP/1.1 200 OK\r\nDate: Fri, 02 Jan 1970 00:00:01 GMT\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(page.length(), page)
                        .getBytes(UTF_8));

        assertThat(store.clockMillis("")).hasValue(86_401_000);
        assertThat(store.clockMillis("")).isPresent();
    }

    @Test
    void anEmptyPageWithATokenIsNotTheEndOfAListing() {
        String page = "<ListBucketResult>%s</ListBucketResult>";
        relay.script(
                answer(
                        200,
                        page.formatted(
                                "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>")),
                answer(200, page.formatted("<Contents><Key>store/a</Key></Contents>")));

        assertThat(store.list("", "", 10)).containsExactly("a");
    }

    @Test
    void aServerThatOverwritesIsRefusedAtStartUp() {
        relay.script(error(404, "NoSuchKey"), answer(200, ""), answer(200, ""));

        assertFailsWith(
                ErrorCode.BAD_REQUEST,
                "created the same object twice",
                new StoreCheck(store, Platform.system())::require);
    }

    @Test
    void aLocationWithoutAUsableBucketIsRefused() {
        assertFailsWith(ErrorCode.BAD_REQUEST, "names no bucket", () -> Stores.open("s3:///prefix"));
        assertFailsWith(ErrorCode.BAD_REQUEST, "directory bucket", () -> Stores.open("s3://a--use1-az4--x-s3/prefix"));
        assertFailsWith(ErrorCode.BAD_REQUEST, "is not a store", () -> Stores.open("gs://bucket/prefix"));
        assertThat(Stores.open("s3://bucket/a/b/").location()).isEqualTo("s3://bucket/a/b");
    }
}
