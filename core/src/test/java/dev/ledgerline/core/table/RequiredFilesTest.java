package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.Sender;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.log.snapshot.LiveSample;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit needs its files, unless its table has entries alone. */
class RequiredFilesTest {
    private static final long SIZE = 500;

    private final Cluster cluster = new Cluster(TableFixture.DEFINITION);
    private final Cluster.Node node = cluster.start("a");

    @AfterEach
    void close() {
        cluster.close();
    }

    private static Edit adds(String prefix, int count) {
        return new Edit(
                IntStream.range(0, count).boxed().collect(Collectors.toMap(i -> prefix + i, i -> SIZE)), Set.of());
    }

    private void store(Edit edit) {
        edit.adds()
                .forEach((path, size) ->
                        cluster.store.create(cluster.dataFile(path), ByteBuffer.allocate(size.intValue())));
    }

    private void commit(Edit edit) {
        store(edit);
        send(edit);
    }

    private void append(int commits) {
        IntStream.rangeClosed(1, commits).forEach(i -> commit(Edit.add("file-" + i, SIZE)));
    }

    private long send(Edit edit) {
        return node.send(edit, CommitOptions.NONE);
    }

    private void state(String requireFiles) {
        Map<String, String> properties = Collections.singletonMap(TableProperties.REQUIRE_FILES, requireFiles);
        node.table().alter(new TableChange(List.of(), null, properties), CommitOptions.NONE);
    }

    private static void assertLacks(String path, ThrowingCallable commit) {
        assertRefused(ErrorCode.CONFLICT, commit).hasMessageContaining("'" + path + "', which has no file");
    }

    @ParameterizedTest
    @CsvSource({"1,false", "1,true", "10,true", "100,true", "5000,false", "5000,true"})
    void oneAbsentFileRefusesTheCommit(int files, boolean isRemote) {
        commit(adds("real-", 1));
        Cluster.Node other = cluster.start("b");
        if (isRemote) {
            node.store.moveFarAway();
            other.store.moveFarAway();
        }
        Edit edit = adds("day=1/f", files);
        store(edit);
        String lost = "day=1/f" + (files - 1);
        cluster.store.delete(List.of(cluster.dataFile(lost)));

        assertLacks(lost, () -> other.send(edit, CommitOptions.NONE));

        cluster.store.create(cluster.dataFile(lost));
        assertThat(other.send(edit, CommitOptions.NONE)).isEqualTo(2);
    }

    @Test
    void theRefusalLastsAndARepeatOfASuccessNeedsNoFile() {
        append(3);
        CommitOptions first = CommitOptions.NONE.withIdempotencyKey("first");
        CommitOptions second = CommitOptions.NONE.withIdempotencyKey("second");
        assertLacks("late", () -> node.send(Edit.add("late", SIZE), first));
        store(Edit.add("late", SIZE));

        assertLacks("late", () -> node.send(Edit.add("late", SIZE), first));
        assertThat(node.send(Edit.add("late", SIZE), second)).isEqualTo(4);
        cluster.store.delete(List.of(cluster.dataFile("late")));
        assertThat(node.send(Edit.add("late", SIZE), second)).isEqualTo(4);
    }

    @Test
    @Timeout(60)
    void aBacklogOfCommitsSharesOneSampleOfATableOfEntriesAlone() throws InterruptedException {
        send(adds("entry-", 1000));
        Predicate<StoreStep> sampling = Kind.READ.of("/entry-");
        List<StoreStep> steps = node.store.recordSteps();
        // The test's clock lets nobody wait for a turn at the log, so either commit may then be refused.
        Thread second = new Thread(() -> {
            var unused = catchThrowable(() -> send(Edit.add("second", SIZE)));
        });
        node.pauseAt(sampling, () -> {
            second.start();
            while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
        });

        var unused = catchThrowable(() -> send(Edit.add("first", SIZE)));
        second.join();

        assertThat(steps).filteredOn(sampling).hasSize(LiveSample.USUAL_FILES);
    }

    @Test
    void aWritersPositionExcusesNoFile() {
        append(1);
        Table table = node.table();
        table.describe(At.newest());

        assertLacks("x", () -> node.send(Edit.add("x", SIZE), CommitOptions.NONE.withStoredAfter(table.position())));
    }

    @Test
    void aMergeNeedsItsFilesAtItsCommit() {
        append(1);
        Merges merges = node.table().merges();
        String merge = merges.open(MergeRequest.of("FALSE", 1)).id();
        Edit result = adds("m", 400);
        store(result);
        node.handIn(merge, 0, result);
        cluster.store.delete(List.of(cluster.dataFile("m7")));

        assertLacks("m7", () -> merges.commit(merge));

        cluster.store.create(cluster.dataFile("m7"));
        assertThat(merges.commit(merge, CommitOptions.NONE.withIdempotencyKey("anew")))
                .isEqualTo(2);
    }

    @Test
    void aTableOfEntriesAloneIsSoonAskedNothing() {
        send(adds("entry-", 100));
        send(Edit.add("entry-a", SIZE));
        List<StoreStep> steps = node.store.recordSteps();

        IntStream.range(0, 20).forEach(i -> send(Edit.add("entry-b" + i, SIZE)));

        assertThat(node.version()).isEqualTo(22);
        assertThat(steps).noneMatch(step -> step.name().startsWith("t/entry-"));
    }

    @Test
    void itNeedsFilesOnceMostOfItsEntriesHaveThem() {
        send(adds("entry-", 100));
        send(Edit.add("entry-a", SIZE));
        store(adds("real-", 300));
        send(adds("real-", 300));

        assertLacks("x", () -> send(Edit.add("x", SIZE)));
    }

    @Test
    void aRestoreCanBringTheRuleBack() {
        append(1);
        state("false");
        send(adds("entry-", 100));
        state(null);
        send(Edit.add("entry-a", SIZE));

        node.table().restore(1, CommitOptions.NONE);

        assertLacks("x", () -> send(Edit.add("x", SIZE)));
    }

    @Test
    void aFewLostFilesDoNotLiftTheRule() {
        append(5);
        cluster.store.delete(List.of(cluster.dataFile("file-1"), cluster.dataFile("file-5")));

        assertLacks("x", () -> send(Edit.add("x", SIZE)));
    }

    @Test
    void thePropertyDecidesEitherWay() {
        state("true");
        assertLacks("first", () -> send(Edit.add("first", SIZE)));
        store(Edit.add("first", SIZE));
        send(Edit.add("first", SIZE));

        state("false");
        List<StoreStep> steps = node.store.recordSteps();

        assertThat(send(Edit.add("later", SIZE))).isEqualTo(4);
        assertThat(steps).noneMatch(step -> step.name().equals("t/later"));
        assertRefused(ErrorCode.BAD_REQUEST, () -> state("no"));
    }

    @Test
    void placeholdersMayFollowRealFilesAndDoNotLiftTheRule() {
        commit(adds("real-", 2));

        IntStream.range(0, 10).forEach(i -> send(Edit.add("placeholder-" + i, 11)));

        assertLacks("x", () -> send(Edit.add("x", 12)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 11})
    void standInsDoNotBringTheRule(int bytes) {
        cluster.store.create(cluster.dataFile("stand-in"), ByteBuffer.allocate(bytes));
        send(Edit.add("stand-in", SIZE));

        assertThat(send(Edit.add("x", SIZE))).isEqualTo(2);
    }

    @Test
    void aPlaceholderAmongStoredOnesNeedsItsFileOnlyWhereTheLookIsFree() {
        commit(Edit.add("stored", 1));
        assertLacks("x", () -> send(Edit.add("x", 1)));

        node.store.moveFarAway();
        List<StoreStep> steps = node.store.recordSteps();
        assertThat(send(Edit.add("x", 1))).isEqualTo(2);
        assertThat(looksAt("x", steps)).isEmpty();

        state("true");
        assertLacks("y", () -> send(Edit.add("y", 1)));
    }

    @Test
    void theReceiverLooksInTheSequencersPlace() {
        commit(adds("real-", 1));
        node.store.moveFarAway();
        Cluster.Node receiver = cluster.startRemote("b");
        receiver.version();
        store(Edit.add("new", SIZE));
        List<StoreStep> received = receiver.store.recordSteps();
        List<StoreStep> sequenced = node.store.recordSteps();

        assertThat(receiver.send(Edit.add("new", SIZE), CommitOptions.NONE)).isEqualTo(2);

        assertThat(looksAt("new", received)).hasSize(1);
        assertThat(looksAt("new", sequenced)).isEmpty();
        assertLacks("x", () -> receiver.send(Edit.add("x", SIZE), CommitOptions.NONE));
    }

    @Test
    void aReceiverThatHasNotHeardOfThePropertyExemptsNoPlaceholder() {
        node.commit(adds("real-", 1));
        node.store.moveFarAway();
        Cluster.Node receiver = cluster.startRemote("b");
        receiver.version();
        Table lagging = receiver.table();
        state("true");
        byte[] add = "{\"add\":{\"path\":\"x\",\"size\":1}}\n".getBytes(StandardCharsets.UTF_8);

        assertLacks("x", () -> lagging.commitLines(add, add.length, CommitOptions.NONE));
    }

    @Test
    void aReceiverThatCannotLookLeavesItToTheSequencer() {
        commit(adds("real-", 1));
        node.store.moveFarAway();
        Cluster.Node receiver = cluster.startRemote("b");
        receiver.version();
        receiver.store.failAlways(Kind.READ.of("t/x"));

        assertLacks("x", () -> receiver.send(Edit.add("x", SIZE), CommitOptions.NONE));
    }

    @Test
    void aWriterThatHasJustSeenItsFilesPaysForNoLook() {
        commit(adds("real-", 1));
        store(Edit.add("new", SIZE));
        List<StoreStep> steps = node.store.recordSteps();

        node.send(Edit.add("new", SIZE), CommitOptions.NONE.withSender(Sender.UNKNOWN.havingSeenFiles(true)));

        assertThat(looksAt("new", steps)).isEmpty();
    }

    @Test
    void neighboursTakeOneListingUntilOneHasBeenInVain() {
        commit(adds("real-", 1));
        node.store.moveFarAway();
        store(adds("near/", 10));
        store(adds("far/", 400));
        List<StoreStep> steps = node.store.recordSteps();

        send(adds("near/", 10));
        send(adds("far/", 10));
        send(adds("far/", 10));

        assertThat(looksAt("near/", steps)).extracting(StoreStep::kind).containsExactly(Kind.LIST);
        assertThat(looksAt("far/", steps)).filteredOn(Kind.LIST.of("")).hasSize(1);
    }

    private List<StoreStep> looksAt(String path, List<StoreStep> steps) {
        String start = cluster.dataFile(path);
        return List.copyOf(steps).stream()
                .filter(step -> step.kind() != Kind.ANSWER && step.name().startsWith(start))
                .toList();
    }

    @Test
    @KnownBug(value = "write-across-a-replaced-folder", failsWith = "the refusal of a deleted file")
    void theFirstFileOfAnEmptyTableIsMissedToo() {
        assertThat(catchThrowable(() -> send(Edit.add("first", SIZE))))
                .as("the refusal of a deleted file")
                .isNotNull();
    }
}
