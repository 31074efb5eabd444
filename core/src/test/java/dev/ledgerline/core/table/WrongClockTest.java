package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store's clock is right, and the coordinator's is not. */
class WrongClockTest {
    private static final Duration MONTH = Duration.ofDays(30);
    private static final CommitOptions KEYED = CommitOptions.NONE.withIdempotencyKey("once");

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private Cluster.Node node = cluster.start();

    @BeforeEach
    void giveTheStoreAClock() {
        cluster.store.setClock(() -> cluster.clock.nanoTime() / 1_000_000);
        node.append(1);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private long vacuum() {
        return node.table().vacuum().run(false, path -> {}).files();
    }

    @Test
    void aFastClockEndsNothingEarly() {
        long removal = node.send(Edit.remove("file-1"), KEYED);
        cluster.model.apply(Edit.remove("file-1"));
        node.append(12);

        cluster.clock.setWrongBy(MONTH);
        node = cluster.start();
        node.table().checkpoint(false);
        node.ledger.clean();
        node.ledger.compactDue(Compactor.Size.SMALL);

        assertThat(vacuum()).isZero();
        assertThat(node.files(At.version(1))).containsOnlyKeys("file-1");
        assertThat(node.table().describe(At.newest()).removalRecords()).isOne();
        assertThat(node.send(Edit.remove("file-1"), KEYED)).isEqualTo(removal);

        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.files(At.version(1)));
        assertThat(vacuum()).isOne();
    }

    @Test
    void aClockThatJumpsAbandonsNoMerge() {
        String merge = node.table().merges().open(MergeRequest.of(null, 1)).id();
        node.ledger.tidy();

        cluster.clock.setWrongBy(MONTH);
        node.ledger.tidy();

        assertThat(node.table().merges().get(merge).state()).isEqualTo(MergeInfo.OPEN);
    }

    @Test
    void aSlowClockDoesNotBackdateARemoval() {
        cluster.clock.advance(MONTH);
        cluster.clock.setWrongBy(MONTH.negated());
        cluster.start().commit(Edit.remove("file-1"));

        cluster.clock.setWrongBy(Duration.ZERO);

        assertThat(vacuum()).isZero();
    }

    @Test
    void aClockThatIsPutRightIsFollowed() {
        cluster.clock.setWrongBy(MONTH.negated());
        node = cluster.start();
        node.commit(Edit.remove("file-1"));

        cluster.clock.setWrongBy(Duration.ZERO);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));

        assertThat(vacuum()).isOne();
    }

    @Test
    void aStepOfTheStoresClockDatesNoCommit() {
        cluster.store.setClock(() -> cluster.clock.nowMillis() + MONTH.toMillis());
        cluster.clock.advance(Duration.ofMinutes(11));

        node.append(1);

        assertThat(node.table().log().current().timeMillis()).isEqualTo(cluster.clock.nowMillis());
    }

    @Test
    void aFastClockOfTheStoreEndsNothingEarlyEither() {
        node.commit(Edit.remove("file-1"));

        cluster.store.setClock(() -> cluster.clock.nowMillis() + MONTH.toMillis());
        cluster.clock.advance(Cluster.RETENTION.minusMinutes(1));

        assertThat(vacuum()).isZero();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aClockThatIsPutRightBeforeATableIsOpenedDatesItsCommitsTruly(boolean remote) {
        cluster.clock.advance(MONTH);
        cluster.clock.setWrongBy(MONTH.negated());
        node = remote ? cluster.startRemote("") : cluster.start();
        if (!remote) {
            node.ledger.tidy();
        }
        cluster.clock.setWrongBy(Duration.ZERO);

        node.commit(Edit.remove("file-1"));

        assertThat(node.table().log().current().timeMillis()).isEqualTo(cluster.clock.nowMillis());
    }

    @Test
    void aStoreThatOnceFailedToTellTheTimeIsAskedAgain() {
        node.commit(Edit.remove("file-1"));
        cluster.clock.setWrongBy(MONTH);
        cluster.store.hideClock();
        node = cluster.start();
        node.version();
        cluster.store.setClock(() -> cluster.clock.nanoTime() / 1_000_000);

        assertThat(vacuum()).isZero();
    }

    @Test
    void versionsAreFoundByTimeAfterOneCommitUnderAFastClock() {
        cluster.clock.advance(Duration.ofMinutes(1));
        cluster.clock.setWrongBy(MONTH);
        cluster.start().append(1);
        cluster.clock.setWrongBy(Duration.ZERO);
        Instant second = Instant.ofEpochMilli(cluster.clock.nowMillis());
        node = cluster.start();
        for (int i = 0; i < 2; i++) {
            cluster.clock.advance(Duration.ofMinutes(1));
            node.append(1);
        }

        for (int version = 1; version <= 4; version++) {
            assertThat(node.table()
                            .log()
                            .versions()
                            .at(node.table().log().current(), second.plusSeconds(60L * version - 90)))
                    .isEqualTo(version);
        }
    }

    @Test
    void eachDateInTheHistoryFindsItsVersionAlsoOnceTheWrongDateHasPassed() {
        cluster.clock.advance(Duration.ofMinutes(1));
        cluster.clock.setWrongBy(Duration.ofSeconds(150));
        cluster.start().append(1);
        cluster.clock.setWrongBy(Duration.ZERO);
        node = cluster.start();
        for (int i = 0; i < 4; i++) {
            cluster.clock.advance(Duration.ofMinutes(1));
            node.append(1);
        }

        for (int limit : List.of(1, 3, 6)) {
            assertThat(node.table().history(Long.MAX_VALUE, limit))
                    .hasSize(limit)
                    .allSatisfy(commit -> assertThat(node.table()
                                    .describe(At.timestamp(commit.time()))
                                    .version())
                            .isEqualTo(commit.version()));
        }
    }

    @Test
    void aStoreThatWasSlowBackdatesNothingInTheHistory() {
        cluster.clock.advance(Duration.ofMinutes(5));
        node.append(1);
        cluster.clock.advance(Duration.ofMinutes(1));
        cluster.store.setClock(() -> cluster.clock.nowMillis() - 180_000);
        cluster.start().append(1);
        cluster.store.setClock(cluster.clock::nowMillis);

        Table table = cluster.start().table();
        assertThat(table.history(Long.MAX_VALUE, 1).get(0).time())
                .isEqualTo(table.describe(At.newest()).time())
                .isEqualTo(table.describe(At.newest()).timeAsLogged());
    }

    @Test
    void aDescriptionShowsNoFutureDateAfterOneCommitUnderAFastClock() {
        commitAfterOneUnderAFastClock();

        assertThat(node.table().describe(At.newest()).time())
                .as("the date of a version under a right clock")
                .isBeforeOrEqualTo(Instant.ofEpochMilli(cluster.clock.nowMillis()));
    }

    @ParameterizedTest(name = "after {0} days")
    @ValueSource(ints = {0, 31})
    void theHistoryTheFeedAndDescriptionsShowTheSameDates(int days) {
        Table made = node.table();
        made.alter(new TableChange(List.of(), MONTH.multipliedBy(3)), CommitOptions.NONE);
        cluster.model.apply(new Edit(Map.of(), Set.of()));
        commitAfterOneUnderAFastClock();
        cluster.clock.advance(Duration.ofDays(days));
        Table table = cluster.start().table();

        List<CommitInfo> history = table.history(Long.MAX_VALUE, 10);

        assertThat(history).filteredOn(commit -> commit.loggedTime() != null).hasSize(2);
        for (CommitInfo commit : history) {
            TableInfo described = table.describe(At.version(commit.version()));
            assertThat(table.commitAt(commit.version()).info()).isEqualTo(commit);
            assertThat(described.time()).isEqualTo(commit.time());
            assertThat(described.loggedTime()).isEqualTo(commit.loggedTime());
        }
    }

    @Test
    void aCoordinatorWithTheFastClockReadsByTimeOnlyWhereAllDatesAgree() {
        Instant before = Instant.ofEpochMilli(cluster.clock.nowMillis()).plusSeconds(30);
        cluster.clock.advance(Duration.ofMinutes(1));
        commitAfterOneUnderAFastClock();
        At after = At.timestamp(Instant.ofEpochMilli(cluster.clock.nowMillis()));
        cluster.clock.setWrongBy(MONTH);
        Table fast = cluster.start().table();

        assertRefused(ErrorCode.BUSY, () -> fast.describe(after)).hasMessageContaining("clock");
        assertThat(fast.describe(At.timestamp(before)).version()).isOne();
    }

    @Test
    @KnownBug(value = "fast-clock-spoiled-reads-by-time", failsWith = "the date of a table's creation")
    void aTableThatWasCreatedUnderAFastClockShowsNoFutureDate() {
        cluster.clock.setWrongBy(MONTH);
        cluster.start().ledger.create("early", Cluster.DEFINITION);
        cluster.clock.setWrongBy(Duration.ZERO);

        assertThat(cluster.start().ledger.table("early").describe(At.newest()).time())
                .as("the date of a table's creation")
                .isBeforeOrEqualTo(Instant.ofEpochMilli(cluster.clock.nowMillis()));
    }

    private void commitAfterOneUnderAFastClock() {
        cluster.clock.setWrongBy(MONTH);
        cluster.start().append(1);
        cluster.clock.setWrongBy(Duration.ZERO);
        cluster.clock.advance(Duration.ofMinutes(1));
        node = cluster.start();
        node.append(1);
    }

    @Test
    void theHistoryShowsNoFutureDateAfterOneCommitUnderAFastClock() {
        commitAfterOneUnderAFastClock();

        assertThat(node.table().history(Long.MAX_VALUE, 1).get(0).time())
                .as("the date of a commit under a right clock")
                .isBeforeOrEqualTo(Instant.ofEpochMilli(cluster.clock.nowMillis()));
    }
}
