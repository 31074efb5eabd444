package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.Position;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.vacuum.TombstoneLimit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No path is committed after vacuum took its file, although the table no longer knows which those were. */
class ForgottenPathsTest {
    private static final Duration LONGER = Cluster.RETENTION.plusMinutes(1);
    private static final TombstoneLimit NOTHING = new TombstoneLimit(0, Duration.ZERO);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node node = cluster.start("a");
    private final Cluster.Node other = cluster.start("b");

    @BeforeEach
    void lead() {
        node.commit(Edit.add("first", 1));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private void letDie(String... paths) {
        for (String path : paths) {
            node.commit(Edit.add(path, 1));
            node.commit(Edit.remove(path));
        }
        cluster.clock.advance(LONGER);
    }

    private void vacuumAndForget() {
        other.table().vacuum().run(false, path -> {}, NOTHING);
        assertThat(claims()).noneMatch(Claim::isTombstone);
    }

    private List<Claim> claims() {
        return other.table().log().current().layout().claims();
    }

    private Position position() {
        Table table = node.table();
        table.describe(At.newest());
        return table.position();
    }

    private static void assertCannotAdd(Cluster.Node at, String path, Position storedAfter) {
        assertRefused(
                ErrorCode.CONFLICT, () -> at.send(Edit.add(path, 1), CommitOptions.NONE.withStoredAfter(storedAfter)));
    }

    private void storeAgain(String path) {
        cluster.store.delete(List.of(cluster.dataFile(path)));
        cluster.store.create(cluster.dataFile(path));
    }

    @Test
    void aDeletedFileStaysRefusedUntilItIsBackAlsoAfterACheckpointCleanupAndARestart() {
        letDie("m");
        vacuumAndForget();
        assertCannotAdd(node, "m", null);

        node.outliveRetention();
        Cluster.Node restarted = cluster.start();

        assertCannotAdd(restarted, "m", null);
        restarted.commit(Edit.add("m", 1));
        assertThat(restarted.table().log().current().features().writers()).contains("forgotten-paths");
        cluster.assertDurable();
    }

    @Test
    void onlyFilesBetweenTheForgottenPathsAreLookedFor() {
        letDie("day=2/x", "day=3/x");
        vacuumAndForget();
        letDie("day=5/\uD83D\uDE00");
        vacuumAndForget();

        List.of("day=2/x", "day=3/x", "day=4/x", "day=5/\uFB01", "day=5/\uD83D\uDE00")
                .forEach(path -> assertCannotAdd(node, path, null));
        List<StoreStep> steps = node.store.recordSteps();
        List.of("day=2/w", "day=5/\uD83D\uDE00x", "day=6/x")
                .forEach(path -> node.send(Edit.add(path, 1), CommitOptions.NONE));

        assertThat(steps).noneMatch(step -> step.name().contains("day="));
    }

    @Test
    void filesThatWereStoredAfterTheDeletesAreNotLookedFor() {
        letDie("m-1", "m-9");
        vacuumAndForget();
        Position start = position();
        String merge = other.table().merges().open(MergeRequest.of(null, 1)).id();
        other.handIn(merge, 0, Edit.add("m-6", 1));
        List<StoreStep> steps = node.store.recordSteps();

        other.send(Edit.add("m-5", 1), CommitOptions.NONE.withStoredAfter(start));
        other.table().merges().commit(merge, CommitOptions.NONE.withStoredAfter(start));

        assertThat(node.files(At.newest())).containsKeys("m-5", "m-6");
        assertThat(steps).noneMatch(step -> step.name().startsWith("t/m-"));
    }

    @Test
    void aMergeCannotAddADeletedFile() {
        Position start = position();
        letDie("m");
        vacuumAndForget();
        String merge = other.table().merges().open(MergeRequest.of(null, 1)).id();
        other.handIn(merge, 0, Edit.add("m", 1));

        assertRefused(
                ErrorCode.CONFLICT,
                () -> other.table().merges().commit(merge, CommitOptions.NONE.withStoredAfter(start)));
    }

    @Test
    void aPositionOfAnotherLogOrHistoryCountsForNothing() {
        letDie("m");
        vacuumAndForget();
        Position own = position();

        assertCannotAdd(node, "m", new Position("0123456789abcdef", own.slot(), own.digest()));
        assertCannotAdd(node, "m", new Position(own.incarnation(), own.slot(), own.digest() + 1));
        assertCannotAdd(node, "m", new Position(own.incarnation(), own.slot() + 100, own.digest()));
    }

    @Test
    void aWriterWhoStoredJustBeforeTheDeleteIsRefusedWhateverItHasSeenSince() {
        letDie("m");
        AtomicReference<Position> start = new AtomicReference<>();
        other.pauseAt(Kind.DELETE.of("t/m"), () -> {
            node.append(2);
            start.set(position());
            storeAgain("m");
        });
        vacuumAndForget();

        assertThat(start.get()).isNotNull();
        assertCannotAdd(node, "m", start.get());
        Table upToDate = node.table().forRequestAfter(position());
        assertRefused(
                ErrorCode.CONFLICT, () -> TableFixture.commit(upToDate, Edit.add("m", 1), true, CommitOptions.NONE));
    }

    @Test
    void aCommitThatStandsStillAfterItsLookLooksAgain() {
        letDie("m-1", "m-9");
        vacuumAndForget();
        letDie("m-5");
        storeAgain("m-6");
        node.pauseAt(step -> step.name().equals("t/m-6"), this::vacuumAndForget);

        assertRefused(
                ErrorCode.CONFLICT,
                () -> node.send(new Edit(Map.of("m-5", 1L, "m-6", 1L), Set.of()), CommitOptions.NONE));
        assertThat(cluster.hasDataFile("m-5")).isFalse();
    }

    @Test
    void theClaimOfAPausedVacuumIsNeverForgottenSinceItsDeleteMayStillCome() {
        letDie("m");
        Cluster.Node paused = cluster.start("c");
        paused.pauseAt(Kind.DELETE.of("t/m"), () -> {
            vacuumAndForget();
            storeAgain("m");
            assertCannotAdd(node, "m", position());
            assertCannotAdd(node, "m", null);
        });

        paused.table().vacuum().run(false, path -> {}, NOTHING);

        assertThat(claims()).extracting(Claim::status).containsExactly(Claim.Status.SPENT);
    }

    @Test
    void aTableShedsItsOldTombstonesAndTheStoreLosesBothCopies() {
        TombstoneLimit forGood = new TombstoneLimit(Long.MAX_VALUE, Duration.ZERO);
        letDie("m-1", "m-2", "m-3", "m-4");
        other.table().vacuum().run(false, path -> {}, forGood);
        String old = claims().get(0).ref().objectNames().get(0);
        TombstoneLimit limit = new TombstoneLimit(2, Duration.ofDays(1));
        other.table().vacuum().run(false, path -> {}, limit);
        assertThat(claims()).hasSize(1);
        assertThat(cluster.objects(old)).hasSize(2);

        cluster.clock.advance(Duration.ofDays(2));
        other.table().vacuum().run(false, path -> {}, limit);
        IntStream.range(0, 4).forEach(round -> node.outliveRetention());

        assertThat(claims()).isEmpty();
        assertThat(cluster.objects(old)).isEmpty();
        IntStream.rangeClosed(1, 4).forEach(i -> assertCannotAdd(node, "m-" + i, null));
    }
}
