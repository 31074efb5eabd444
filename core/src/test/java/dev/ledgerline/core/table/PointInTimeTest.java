package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.store.MemoryStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A versioned bucket that is set back loses what was written since, and does not regain what was deleted. */
class PointInTimeTest {
    private static final Duration RETENTION = Duration.ofMinutes(30);

    private final TableFixture fixture = new TableFixture(
            1, TableFixture.DEFINITION.withCheckpointInterval(5).withRetention(RETENTION));

    private record Point(MemoryStore objects, long version, Map<String, Long> files) {}

    @AfterEach
    void close() {
        fixture.close();
    }

    private void live(int minutes) {
        for (int i = 0; i < minutes; i++) {
            fixture.commitRandom(7);
            fixture.settle();
            idle(1);
        }
    }

    private void idle(int minutes) {
        for (int i = 0; i < minutes; i++) {
            fixture.clock.advance(Duration.ofMinutes(1));
            fixture.ledger().tidy();
        }
    }

    private Point now() {
        return new Point(fixture.store.copy(), fixture.model.version(), fixture.model.newest());
    }

    private void setBackTo(Point point) {
        fixture.store.delete(fixture.store.names().stream()
                .filter(name -> point.objects.size(name) < 0)
                .toList());
        fixture.restart();
    }

    private void assertWhole(Point point) {
        assertThat(fixture.table().verify().problems()).isEmpty();
        assertReadable(point);
    }

    private void assertReadable(Point point) {
        fixture.restart();
        assertThat(fixture.table().history(Long.MAX_VALUE, 1).get(0).version()).isEqualTo(point.version);
        fixture.restart();
        assertThat(fixture.table().commitAt(point.version).info().version()).isEqualTo(point.version);
        fixture.restart();
        At time = At.timestamp(Instant.ofEpochMilli(fixture.clock.nowMillis()));
        assertThat(fixture.table().describe(time).version()).isEqualTo(point.version);
        assertThat(fixture.filesAt(point.version)).isEqualTo(point.files);
    }

    /** The table is younger than its retention at the point, or older. */
    @ParameterizedTest
    @ValueSource(ints = {20, 45})
    void anyPointWithinTheRetentionGivesATableThatWorksAndIsCleanedUp(int minutes) {
        live(minutes);
        Point point = now();
        live(25);
        setBackTo(point);

        assertWhole(point);
        fixture.restart();
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> fixture.filesAt(point.version - 19 * 7));

        fixture.restart();
        fixture.table().checkpoint(false);
        fixture.ledger().tidy();
        assertThat(fixture.failedRounds()).isZero();
        assertThat(fixture.objects("floor/")).hasSize(1);
    }

    @Test
    void oneFromBeforeTheRetentionWasShortenedWorksAndIsSoundOnceItIsShortenedAgain() {
        fixture.table().alter(new TableChange(List.of(), Duration.ofDays(7)));
        fixture.model.apply(new Model.Edit(Map.of(), Set.of()));
        live(45);
        Point point = now();
        fixture.table().alter(new TableChange(List.of(), RETENTION));
        idle(10);
        setBackTo(point);

        assertReadable(point);
        assertThat(fixture.table().verify().problems()).isNotEmpty().allMatch(problem -> problem.contains("log/"));

        fixture.table().alter(new TableChange(List.of(), RETENTION));
        assertThat(fixture.table().verify().problems()).isEmpty();
    }

    @Test
    void lostFirstSlotsWithinTheRetentionAreDamageUntilTheyArePutBack() {
        live(5);
        Point point = now();
        List<String> lost = fixture.objects("log/").stream()
                .sorted()
                .skip(1)
                .limit(Log.MAX_IN_FLIGHT + 12)
                .toList();
        fixture.store.delete(lost);
        fixture.restart();

        assertThat(fixture.table().verify().problems())
                .anyMatch(problem -> problem.contains(TableFixture.firstTermSlot(1)));
        assertRefused(ErrorCode.CORRUPT, () -> fixture.table().commitAt(1));
        assertRefused(ErrorCode.CORRUPT, () -> fixture.filesAt(1));
        fixture.table().checkpoint(false);
        idle(5);
        assertThat(fixture.objects("floor/")).isEmpty();

        lost.forEach(name -> fixture.store.create(name, ByteBuffer.wrap(requireNonNull(point.objects.read(name)))));
        assertThat(fixture.table().verify().problems()).isEmpty();
        assertThat(fixture.table().commitAt(1).info().version()).isOne();
    }

    @Test
    void historyLeavesOutNoRetainedVersionWhoseSlotIsLost() {
        live(5);
        long oldestRoot = fixture.table()
                .log()
                .roots()
                .newestFirst()
                .mapToLong(RootName::slot)
                .min()
                .orElseThrow();
        fixture.store.delete(fixture.objects("log/").stream()
                .sorted()
                .limit(oldestRoot)
                .skip(1)
                .toList());
        fixture.restart();

        assertRefused(ErrorCode.CORRUPT, () -> fixture.table().history(Long.MAX_VALUE, 100));
        assertRefused(ErrorCode.CORRUPT, () -> fixture.table().history(3, 1));
        assertThat(fixture.table().history(Long.MAX_VALUE, 5)).hasSize(5);
        assertThat(fixture.table().history(0, 5)).isEmpty();
        assertThat(fixture.table().readableHistory(Long.MAX_VALUE, 100)).hasSize(30);
    }

    @Test
    void soDoesOneAtWhichCheckpointsWereBehind() {
        for (int i = 0; i < 22; i++) {
            fixture.commit(Model.Edit.add("file-" + i, 1));
        }
        fixture.clock.advance(Duration.ofMinutes(20));
        Point point = now();
        fixture.clock.advance(Duration.ofMinutes(1));
        fixture.settle();
        idle(25);
        setBackTo(point);

        assertWhole(point);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneJustBeforeADrop(boolean isNameUsedAgain) {
        live(5);
        Point point = now();
        fixture.table().drop();
        if (isNameUsedAgain) {
            Table next = fixture.ledger()
                    .create(
                            TableFixture.NAME,
                            TableFixture.DEFINITION.withCheckpointInterval(1).withRetention(Duration.ofSeconds(1)));
            for (int i = 0; i < 9; i++) {
                TableFixture.commit(next, Model.Edit.add("next-" + i, 1), true, CommitOptions.NONE);
                fixture.settle();
            }
        }
        idle(29);
        setBackTo(point);

        assertWhole(point);
    }

    @Test
    void aNameThatIsDroppedMoreOftenThanItsRetentionIsStillCleanedUp() {
        TableDefinition definition = fixture.table().describe(At.newest()).definition();
        List<Integer> objects = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            TableFixture.commit(fixture.table(), Model.Edit.add("file", 1), true, CommitOptions.NONE);
            idle(5);
            fixture.table().drop();
            idle(5);
            fixture.ledger().create(TableFixture.NAME, definition);
            objects.add(fixture.objects("").size());
        }

        assertThat(objects.get(11)).isLessThanOrEqualTo(objects.get(5) + 3);
        fixture.restart();
        assertThat(fixture.table().verify().problems()).isEmpty();
    }

    @Test
    void aLostSlotThatHasExpiredStopsNeitherReadsNorCleanup() {
        live(5);
        fixture.store.delete(fixture.objects(TableFixture.firstTermSlot(1)));
        fixture.restart();
        assertRefused(ErrorCode.CORRUPT, () -> fixture.table().commitAt(1));

        fixture.clock.advance(RETENTION);
        live(1);

        assertWhole(now());
        assertThat(fixture.objects("floor/")).hasSize(1);
    }
}
