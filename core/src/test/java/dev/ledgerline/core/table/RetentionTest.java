package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private static final TableDefinition SHORT = TableFixture.DEFINITION
            .withCheckpointInterval(5)
            .withRetention(Duration.ofMinutes(30))
            .withKeyRetention(Duration.ofMinutes(30));

    private static void live(TableFixture fixture, int minutes) {
        for (int i = 0; i < minutes; i++) {
            fixture.clock.advance(Duration.ofMinutes(1));
            fixture.commitRandom(20);
            fixture.settle();
            fixture.ledger().tidy();
        }
    }

    @Test
    void theStoreLevelsOffWhileEveryRetainedVersionStaysReadable() {
        try (TableFixture fixture = new TableFixture(1, SHORT)) {
            live(fixture, 170);
            int objects = fixture.objects("").size();
            live(fixture, 170);

            assertThat(fixture.objects("").size()).isLessThan(objects * 12 / 10);
            // Four roots a minute, for the retention period and up to four minutes between cleanups.
            assertThat(fixture.objects("checkpoints/").size()).isBetween(4 * 31, 4 * (31 + 4));
            assertThat(fixture.failedRounds()).isZero();
            fixture.restart();
            long oldest = fixture.model.version() - 31 * 20;
            fixture.assertVersionsFrom(oldest);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> fixture.filesAt(oldest - 1));
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> fixture.table().commitAt(1));
            assertThat(fixture.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void vacuumDeletesExactlyTheFilesThatNoRetainedVersionLists() {
        try (TableFixture fixture = new TableFixture(2, SHORT)) {
            live(fixture, 40);
            fixture.table().checkpoint(false);
            fixture.clock.advance(Duration.ofMinutes(31));
            long oldest = fixture.model.version();
            fixture.commitRandom(30);
            Set<String> ever = new HashSet<>();
            Set<String> retained = new HashSet<>();
            for (long version = 0; version <= fixture.model.version(); version++) {
                ever.addAll(fixture.model.at(version).keySet());
                retained.addAll(
                        version < oldest ? Set.of() : fixture.model.at(version).keySet());
            }
            ever.forEach(path -> fixture.store.create("t/" + path, ByteBuffer.allocate(1)));

            Set<String> announced = new HashSet<>();
            fixture.table().vacuum().run(true, announced::add);
            assertThat(fixture.store.list("t/part", "", 1000)).hasSameSizeAs(ever);
            Set<String> deleted = new HashSet<>();
            fixture.table().vacuum().run(false, deleted::add);

            assertThat(deleted).isNotEmpty().isEqualTo(announced);
            assertThat(fixture.store.list("t/part", "", 1000).stream().map(name -> name.substring(2)))
                    .containsExactlyInAnyOrderElementsOf(retained);
            assertThat(fixture.table().vacuum().run(false, deleted::add).files())
                    .isZero();
            fixture.table().alter(new TableChange(List.of(), Duration.ofDays(7)));
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> fixture.filesAt(oldest / 2));
        }
    }

    @Test
    void cleanupKeepsTheWayAroundDamageThatNothingHasRead() {
        try (TableFixture fixture = new TableFixture(5, SHORT)) {
            fixture.commitRandom(20);
            fixture.objects("runs/").forEach(run -> fixture.store.flipBit(run, (int) fixture.store.size(run) / 2));
            for (int i = 0; i < 12; i++) {
                fixture.commit(Edit.add("later-" + i, 1));
                fixture.ledger().checkpointDue();
            }

            fixture.clock.advance(Duration.ofMinutes(31));
            fixture.ledger().tidy();

            fixture.restart();
            fixture.assertVersionsFrom(fixture.model.version());
        }
    }

    @Test
    void removalRecordsStopCountingWhenTheyExpire() {
        try (TableFixture fixture = new TableFixture(3, SHORT)) {
            for (int i = 0; i < 6; i++) {
                fixture.commit(Edit.add("a", 1));
                fixture.commit(Edit.remove("a"));
            }
            fixture.settle();
            assertThat(fixture.table().describe(At.newest()).removalRecords()).isEqualTo(6);

            fixture.clock.advance(Duration.ofMinutes(31));
            assertThat(fixture.table().describe(At.newest()).removalRecords()).isZero();
        }
    }

    @Test
    void aDroppedTablesFolderIsLeftAsItIs() {
        try (TableFixture fixture = new TableFixture(4, SHORT)) {
            live(fixture, 5);
            fixture.table().drop();
            List<String> atDrop = fixture.objects("");
            for (int i = 0; i < 4; i++) {
                fixture.clock.advance(Duration.ofMinutes(10));
                fixture.ledger().tidy();
            }

            assertThat(fixture.objects("")).isEqualTo(atDrop);
            fixture.restart();
            assertThat(fixture.ledger()
                            .create(TableFixture.NAME, SHORT)
                            .describe(At.newest())
                            .version())
                    .isZero();
        }
    }

    @Test
    void vacuumDeletesNothingThatIsUnderTheLogsFolderInAnyLetterCase() {
        try (TableFixture fixture = new TableFixture(3, SHORT)) {
            for (String path : List.of("_Ledgerline/log/0", "_Ledgerline2/data")) {
                fixture.store.create("t/" + path, ByteBuffer.allocate(1));
                fixture.commit(Model.Edit.add(path, 1));
                fixture.commit(Model.Edit.remove(path));
            }
            fixture.clock.advance(Duration.ofMinutes(31));

            fixture.table().vacuum().run(false, path -> {});

            assertThat(fixture.store.read("t/_Ledgerline/log/0")).isNotNull();
            assertThat(fixture.store.read("t/_Ledgerline2/data")).isNull();
        }
    }

    @Test
    void aPathThatNoStoreCanHoldDoesNotStopVacuum() {
        try (TableFixture fixture = new TableFixture(3, SHORT)) {
            fixture.store.create("t/real", ByteBuffer.allocate(1));
            for (String path : List.of(".ledgerline-tmp-1", "real")) {
                fixture.commit(Model.Edit.add(path, 1));
                fixture.commit(Model.Edit.remove(path));
            }
            fixture.clock.advance(Duration.ofMinutes(31));

            fixture.table().vacuum().run(false, path -> {});

            assertThat(fixture.store.read("t/real")).isNull();
        }
    }
}
