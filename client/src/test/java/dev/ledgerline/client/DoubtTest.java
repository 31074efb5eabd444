package dev.ledgerline.client;

import static dev.ledgerline.client.FakeCoordinator.cutOff;
import static dev.ledgerline.client.FakeCoordinator.ok;
import static dev.ledgerline.client.FakeCoordinator.plan;
import static dev.ledgerline.client.FakeCoordinator.problem;
import static dev.ledgerline.client.FakeCoordinator.reply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.client.FakeCoordinator.Received;
import java.io.EOFException;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client believes only a coordinator's whole answer, and tells its callers' failures from the network's. */
class DoubtTest extends Fakes {
    private static final String ADD = "{\"add\":{\"path\":\"a\",\"size\":1}}\n";
    private static final String END = "{\"end\":{\"version\":12,\"files\":1}}\n";
    private static final String COMMIT = "{\"commit\":{\"version\":12}}\n";

    /** As Scala and Kotlin throw. */
    @SuppressWarnings("unchecked")
    private static <E extends Exception> void throwUndeclared(Exception checked) throws E {
        throw (E) checked;
    }

    static Stream<Exception> checkedExceptions() {
        return Stream.of(new EOFException("the source is cut off"), new SQLException("the source is cut off"));
    }

    @ParameterizedTest
    @MethodSource("checkedExceptions")
    void aSourceThatThrowsACheckedExceptionCommitsNothing(Exception failure) throws Exception {
        Iterable<byte[]> pieces = () -> Stream.of(ADD, ADD, "")
                .map(line -> {
                    if (line.isEmpty()) {
                        throwUndeclared(failure);
                    }
                    return line.getBytes(UTF_8);
                })
                .iterator();
        for (Actions actions : List.of(Actions.streamed(sink -> throwUndeclared(failure)), Actions.jsonLines(pieces))) {
            FakeCoordinator fake = answering(version(1));

            assertThatThrownBy(() -> table(fake).commit(actions)).hasMessageContaining("the source is cut off");
            assertThatThrownBy(() -> table(fake).merge("m").putResult(0, actions))
                    .hasMessageContaining("the source is cut off");

            assertThat(fake.received).isEmpty();
        }
    }

    @Test
    void aSourceThatFailsAfterALostReplyLeavesTheOutcomeUnknown() throws IOException {
        FakeCoordinator fake = answering(null, version(1));
        AtomicInteger attempts = new AtomicInteger();
        Actions once = Actions.streamed(sink -> {
            if (attempts.getAndIncrement() > 0) {
                throw LedgerlineException.badRequest("The spool is gone.");
            }
            sink.remove("a");
        });

        LedgerlineException failure = failureOf(() -> table(fake).commit(once));

        assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(failure.detail())
                .contains("spool is gone", fake.received.get(0).key());
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 302, 400, 401, 403, 404, 409, 410, 413, 500, 502})
    void aProxysOwnStatusNeverSaysThatNothingWasWritten(int status) throws IOException {
        FakeCoordinator fake = answering(reply(status, "Content-Type: text/html\r\n", "<html>"));
        TableClient table = client(Duration.ZERO, fake).table("t").withId("first");

        LedgerlineException failure = failureOf(() -> table.commit(ONE_FILE));

        assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(failure.detail()).contains(fake.received.get(0).key());
        assertThat(failureOf(() -> table.merge("m").describe()).code())
                .isNotIn(ErrorCode.NOT_FOUND, ErrorCode.CONFLICT, ErrorCode.VERSION_EXPIRED, ErrorCode.CORRUPT);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 404, 500})
    void aStrayStatusAmongACoordinatorsAnswersIsTriedAgain(int status) throws IOException {
        TableClient table = table(answering(version(1), reply(status, "", ""), version(2)));
        table.commit(ONE_FILE);

        assertThat(table.commitForResult(ONE_FILE, CommitOptions.NONE).followsLostReply())
                .isTrue();
    }

    static Stream<Arguments> everyKindOfReply() {
        return Stream.of(
                call(version(12), table -> table.commit(ONE_FILE), 12L),
                call(
                        problem(ErrorCode.CONFLICT),
                        table -> failureOf(() -> table.commit(ONE_FILE)).code(),
                        ErrorCode.CONFLICT),
                call(
                        plan(12, ADD + END),
                        table -> table.plan(PlanRequest.where(null)).toList().size(),
                        1),
                call(ok(ADD + END), table -> seen(sink -> table.actions(12, sink)), List.of("a")),
                call(
                        ok(COMMIT + ADD + END),
                        table -> seen(sink -> table.changes(11, null, Duration.ZERO, sink)),
                        List.of("a")));
    }

    private static Arguments call(String reply, Function<TableClient, Object> call, Object expected) {
        return Arguments.of(reply, call, expected);
    }

    @ParameterizedTest(name = "reply {index}")
    @MethodSource("everyKindOfReply")
    void aReplyThatIsCutAtAnyByteIsAskedForAgain(String reply, Function<TableClient, Object> call, Object expected)
            throws IOException {
        String whole = cutOff(reply, 0);
        AtomicInteger length = new AtomicInteger();
        AtomicInteger turn = new AtomicInteger();
        FakeCoordinator.Script cutOnce =
                request -> turn.getAndIncrement() == 0 ? whole.substring(0, length.get()) : whole;
        FakeCoordinator[] fakes = {coordinator(cutOnce), coordinator(cutOnce)};
        Stream.of(fakes).forEach(fake -> fake.hangsUp = true);

        for (; length.get() < whole.length(); length.incrementAndGet()) {
            turn.set(0);
            try (LedgerlineClient client = client(Duration.ofSeconds(30), fakes)) {
                assertThat(call.apply(client.table("t").withId("first")))
                        .as("cut after %s bytes", length)
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void aListenersCheckedExceptionReachesTheCaller() throws IOException {
        Paths failing = new Paths() {
            @Override
            public void add(DataFile file) {
                throwUndeclared(new IOException("the copy failed"));
            }
        };
        TableClient feed = table(answering(ok(COMMIT + ADD + END)));
        TableClient vacuum = table(answering(ok("{\"remove\":{\"path\":\"a\"}}\n" + END)));

        assertThatThrownBy(() -> feed.changes(11, null, Duration.ZERO, failing)).hasMessageContaining("copy failed");
        assertThatThrownBy(() -> feed.actions(12, failing)).hasMessageContaining("copy failed");
        assertThatThrownBy(() -> vacuum.vacuum(true, path -> failing.add(null))).hasMessageContaining("copy failed");
    }

    @Test
    void aFeedNamesItsTableFromTheFirstPollOn() throws IOException {
        FakeCoordinator fake = answering(version(11), null, ok(COMMIT + ADD + END));

        client(Duration.ofSeconds(30), fake).table("t").follow(11, new Paths(), () -> false);

        assertThat(fake.received).extracting(Received::tableId).containsExactly(null, "first", "first");
    }

    @Test
    void aRestoreKeepsItsConditionAndItsTable() throws IOException {
        FakeCoordinator fake =
                answering(version(3), problem(ErrorCode.NOT_FOUND), version(5).replace("first", "second"));
        TableClient table = client(Duration.ofSeconds(30), fake).table("t");

        assertThat(failureOf(() -> table.restore(1, CommitOptions.NONE.withVersion(4)))
                        .code())
                .isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(fake.received.get(1).target()).endsWith("/restore?version=4");
    }

    @Test
    void anotherThreadsReadNeverRedirectsACommitThatRestsOnARead() throws IOException {
        FakeCoordinator fake = answering(version(1), version(1).replace("first", "second"), version(2));
        TableClient table = client(Duration.ofSeconds(30), fake).table("t");
        table.checkpoint(false);
        CompletableFuture.runAsync(() -> table.checkpoint(false), job -> new Thread(job).start())
                .join();

        table.commit(ONE_FILE, CommitOptions.NONE.withReadVersion(1));

        assertThat(fake.received.get(2).tableId()).isEqualTo("first");
    }

    @Test
    void aSplitResumesForAsLongAsItGetsFurther() throws IOException {
        int files = 20;
        AtomicInteger replies = new AtomicInteger();
        FakeCoordinator fake = coordinator(request -> {
            int sent = replies.incrementAndGet();
            String lines = IntStream.range(0, sent)
                    .mapToObj(file -> ADD.replace("\"a\"", "\"" + file + "\""))
                    .collect(Collectors.joining());
            return plan(12, sent < files ? lines : lines + END.replace(":1}", ":" + files + "}"));
        });

        assertThat(table(fake).plan(PlanRequest.ALL, 12, new Split(null, null)).toList())
                .hasSize(files);
    }

    private static List<String> seen(Consumer<Paths> read) {
        Paths paths = new Paths();
        read.accept(paths);
        return paths.added;
    }

    private static class Paths implements ChangeListener {
        final List<String> added = new ArrayList<>();

        @Override
        public void commit(CommitInfo commit) {}

        @Override
        public void add(DataFile file) {
            added.add(file.path());
        }

        @Override
        public void remove(String path, boolean dataChange) {}
    }
}
