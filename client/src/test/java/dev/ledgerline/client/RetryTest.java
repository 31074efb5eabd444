package dev.ledgerline.client;

import static dev.ledgerline.client.FakeCoordinator.problem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.FakeCoordinator.Received;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetryTest extends Fakes {
    @Test
    void everyCopyOfACommitCarriesTheSameKeyAndBody() throws IOException {
        FakeCoordinator fake = answering(null, problem(ErrorCode.BUSY), problem(ErrorCode.OUTCOME_UNKNOWN), version(7));
        Actions actions = Actions.streamed(sink -> sink.remove("a"));

        assertThat(table(fake).commit(actions)).isEqualTo(7);

        List<Received> copies = fake.received.stream()
                .filter(request -> request.method().equals("POST"))
                .toList();
        assertThat(copies)
                .extracting(Received::key)
                .hasSizeGreaterThan(1)
                .doesNotContainNull()
                .containsOnly(copies.get(0).key());
        assertThat(copies).extracting(Received::body).containsOnly("{\"remove\":{\"path\":\"a\"}}\n");
    }

    @Test
    void twoCommitsNeverShareAMintedKeyButDoShareAConnection() throws IOException {
        FakeCoordinator fake = answering(version(1), version(2));
        TableClient table = table(fake);

        table.commit(ONE_FILE);
        table.commit(ONE_FILE);

        assertThat(fake.received).extracting(Received::key).hasSize(2).doesNotHaveDuplicates();
        assertThat(fake.received)
                .extracting(Received::connection)
                .containsOnly(fake.received.get(0).connection());
    }

    @Test
    void aConflictIsNotRetriedAndCarriesTheCurrentVersion() throws IOException {
        FakeCoordinator fake = answering(problem(ErrorCode.CONFLICT), version(1));

        LedgerlineException failure = failureOf(() -> table(fake).commit(ONE_FILE));

        assertThat(failure.code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(failure.currentVersion()).hasValue(9);
    }

    @Test
    void givingUpAfterALostReplyNamesTheKeyToRepeatWith() throws IOException {
        FakeCoordinator fake = answering(null, problem(ErrorCode.BUSY));

        LedgerlineException failure = failureOf(() ->
                client(Duration.ofMillis(200), fake).table("t").withId("first").commit(ONE_FILE));

        assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(failure.detail()).contains(fake.received.get(0).key());
    }

    @Test
    void anAbandonmentWhoseReplyIsLostSucceedsThoughItsRepeatFindsNoMerge() throws IOException {
        FakeCoordinator fake = answering(null, problem(ErrorCode.NOT_FOUND));
        MergeClient merge = table(fake).merge("m");

        merge.abandon();

        assertThat(fake.received).hasSize(2);
        assertThat(failureOf(merge::abandon).code()).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void givingUpOnRefusalsAloneSaysThatNothingWasWritten() throws IOException {
        TableClient table = client(Duration.ofMillis(200), answering(problem(ErrorCode.BUSY)))
                .table("t")
                .withId("first");

        assertThat(failureOf(() -> table.commit(ONE_FILE)).code()).isEqualTo(ErrorCode.BUSY);
    }

    @Test
    void aSourceThatFailsHalfwayNeverLooksLikeAWholeCommit() throws Exception {
        FakeCoordinator fake = answering(version(1));
        Actions failing = Actions.streamed(sink -> {
            IntStream.range(0, 10_000).forEach(i -> sink.remove("file-" + i));
            throw new UncheckedIOException(new IOException("The source's own disk failed"));
        });

        assertThatThrownBy(() -> table(fake).commit(failing)).hasMessageContaining("own disk");

        fake.brokenUploads.await();
        assertThat(fake.received).isEmpty();
    }

    @Test
    void aRefusalInTheMiddleOfAnUploadIsReported() throws IOException {
        FakeCoordinator fake = answering(version(1));
        fake.refusalBeforeBody = problem(ErrorCode.SPILL_CAP_EXCEEDED);
        Actions endless =
                Actions.streamed(sink -> LongStream.iterate(0, i -> i + 1).forEach(i -> sink.remove("f" + i)));

        assertThat(failureOf(() -> table(fake).commit(endless)).code()).isEqualTo(ErrorCode.SPILL_CAP_EXCEEDED);
    }

    @Test
    void aRefusalThatMayComeBeforeTheKeyLeavesALostReplysOutcomeUnknown() throws IOException {
        for (ErrorCode code :
                List.of(ErrorCode.UNAUTHORIZED, ErrorCode.FORBIDDEN, ErrorCode.BAD_REQUEST, ErrorCode.TOO_LARGE)) {
            TableClient lostFirst = table(answering(null, problem(code)));
            TableClient refusedAtOnce = table(answering(problem(code)));

            assertThat(failureOf(() -> lostFirst.commit(ONE_FILE)).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
            assertThat(failureOf(() -> refusedAtOnce.commit(ONE_FILE)).code()).isEqualTo(code);
        }
    }

    @Test
    void everyCopyOfADropCarriesOneKeyAndTheTablesId() throws IOException {
        FakeCoordinator fake = answering(version(3), problem(ErrorCode.OUTCOME_UNKNOWN), version(3));
        client(Duration.ofSeconds(30), fake).table("t").drop();

        List<Received> copies = fake.received.stream()
                .filter(request -> request.method().equals("DELETE"))
                .toList();
        assertThat(copies)
                .extracting(Received::key)
                .hasSize(2)
                .doesNotContainNull()
                .containsOnly(copies.get(0).key());
        assertThat(copies).extracting(Received::tableId).containsOnly("first");
    }

    @Test
    void aCommitFollowsTheNameToANewTableOnlyIfNoCopyCanHaveReachedTheOld() throws IOException {
        String second = version(0).replace("first", "second");
        FakeCoordinator refusing = answering(version(3), problem(ErrorCode.NOT_FOUND), second);
        client(Duration.ofSeconds(30), refusing).table("t").commit(ONE_FILE);
        assertThat(refusing.received).extracting(Received::tableId).containsExactly(null, "first", null, "second");

        FakeCoordinator unsure =
                answering(version(3), problem(ErrorCode.OUTCOME_UNKNOWN), problem(ErrorCode.NOT_FOUND), second);
        TableClient table = client(Duration.ofSeconds(30), unsure).table("t");
        assertThat(failureOf(() -> table.commit(ONE_FILE)).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(unsure.received).extracting(Received::tableId).doesNotContain("second");
    }

    @Test
    void aCommitThatRestsOnAReadNeverFollowsTheName() throws IOException {
        FakeCoordinator fake =
                answering(version(3), problem(ErrorCode.NOT_FOUND), version(5).replace("first", "second"));
        TableClient table = client(Duration.ofSeconds(30), fake).table("t");
        assertThat(failureOf(() -> table.commit(ONE_FILE, CommitOptions.NONE.withReadVersion(3)))
                        .code())
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void usersTextStaysInsideItsPartOfTheRequest() throws IOException {
        FakeCoordinator fake = answering(version(1));
        TableClient table = client(Duration.ZERO, fake).table("a b?c").withId("first");

        table.commit(ONE_FILE, CommitOptions.NONE.withAuthor("Zoë&version=3 +"));

        assertThat(fake.received.get(0).target())
                .isEqualTo("/v1/tables/a%20b%3Fc/commits?author=Zo%C3%AB%26version%3D3%20%2B");
        assertThat(failureOf(() -> table.commit(ONE_FILE, CommitOptions.NONE.withIdempotencyKey("a\r\nb: c")))
                        .code())
                .isEqualTo(ErrorCode.BAD_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " , ", "ftp://127.0.0.1", "http://", "127.0.0.1:99999", "http://me:secret@127.0.0.1"})
    void aBadUrlIsRefusedBeforeAnythingIsSent(String urls) {
        LedgerlineException failure = failureOf(() -> LedgerlineClient.connect(urls));

        assertThat(failure.code()).isEqualTo(ErrorCode.BAD_REQUEST);
        assertThat(failure.detail()).doesNotContain("secret");
    }
}
