package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.simulation.SplitCluster.Coordinator;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No partition stops the writes of the larger side for more than three seconds. {@code -Dsplits=10} tries every size with every loss, and ten seeds. */
@Timeout(1200)
class PartitionsTest {
    private static final int SEEDS = Integer.getInteger("splits", 1);
    private static final Duration PROMISED = Duration.ofSeconds(3);
    private static final Duration SPLIT = Duration.ofSeconds(9);
    private static final Duration BUSY = Duration.ofMillis(200);

    /** A log that is written so seldom stands still for long enough that the smaller side takes it. */
    private static final Duration SELDOM = Duration.ofMillis(2200);

    private SplitCluster cluster;
    private final Set<String> acknowledged = new HashSet<>();
    private int files;

    /** What is lost between the smaller side and the larger. */
    private enum Loss {
        ALL,
        WHAT_THE_FEW_SEND,
        WHAT_THE_MANY_SEND,
        CALLS_OF_THE_FEW,
        CALLS_OF_THE_MANY
    }

    static Stream<Arguments> splits() {
        return Stream.of(List.of(3, 1), List.of(5, 1), List.of(5, 2), List.of(7, 2), List.of(7, 3))
                .flatMap(sizes -> Stream.of(Loss.values())
                        .filter(loss -> SEEDS > 1 || loss == Loss.ALL || sizes.equals(List.of(5, 2)))
                        .map(loss -> Arguments.of(sizes.get(0), sizes.get(1), loss)));
    }

    /**
     * Each side has the sequencer of a table that all write, of one that the other side has never opened, and of one that the
     * larger side seldom writes.
     */
    @ParameterizedTest(name = "{1} of {0} are cut off, and {2} is lost")
    @MethodSource("splits")
    void theLargerSideIsServedWhileOthersKeepTheSmallerBusy(int size, int few, Loss loss) {
        for (int seed = 0; seed < SEEDS; seed++) {
            long drawn = 1000L * seed + 100L * List.of(Loss.values()).indexOf(loss) + 10L * size + few;
            inCluster(drawn, size, index -> false, () -> split(drawn, few, loss));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void alsoIfSomeMembersDoNotSayWhomTheyMiss(int seed) {
        inCluster(seed, 5, index -> index % 3 != 0, () -> split(seed, 2, Loss.ALL));
    }

    private void split(long seed, int fewCount, Loss loss) {
        List<Coordinator> drawn = new ArrayList<>(cluster.all);
        Collections.shuffle(drawn, new Random(seed));
        List<Coordinator> few = drawn.subList(0, fewCount);
        List<Coordinator> many = drawn.subList(fewCount, drawn.size());
        for (String kind : List.of("shared", "unopened", "seldom")) {
            create(kind + "-of-few", few.get(0));
            create(kind + "-of-many", many.get(0));
        }
        List<Writers> served = new ArrayList<>();
        List<Writers> others = new ArrayList<>();
        for (String side : List.of("-of-few", "-of-many")) {
            served.add(new Writers("shared" + side, many, BUSY));
            served.add(new Writers("seldom" + side, many, SELDOM));
            others.add(new Writers("shared" + side, few, BUSY));
            others.add(new Writers("seldom" + side, few, BUSY));
        }
        cluster.sleep(Duration.ofSeconds(1));

        cut(few, many, loss);
        others.add(new Writers("unopened-of-few", few, BUSY));
        others.add(new Writers("unopened-of-many", few, BUSY));
        cluster.sleep(Duration.ofMillis(seed % 3 * 1000));
        served.add(new Writers("unopened-of-few", many, BUSY));
        served.add(new Writers("unopened-of-many", many, BUSY));
        cluster.sleep(SPLIT);
        served.forEach(writers -> writers.requireServedInTime(seed));

        cluster.heal();
        cluster.sleep(PROMISED);
        others.forEach(Writers::forgetWaits);
        cluster.sleep(PROMISED.plusSeconds(1));
        Stream.concat(served.stream(), others.stream()).forEach(writers -> writers.requireServedInTime(seed));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoThatAreCutApartKeepWhatTheyHave(boolean areOnlyCallsLost) {
        inCluster(1, 2, index -> false, () -> {
            Coordinator healthy = cluster.all.get(0);
            Coordinator other = cluster.all.get(1);
            create("busy", healthy);
            create("idle", healthy);
            create("read", healthy);
            commit(other, "idle");
            commit(other, "read");
            Writers writers = new Writers("busy", List.of(healthy), BUSY);
            cluster.sleep(Duration.ofSeconds(6));

            cut(List.of(other), List.of(healthy), areOnlyCallsLost ? Loss.CALLS_OF_THE_FEW : Loss.ALL);
            Writers ofIdle = new Writers("idle", List.of(other), SELDOM);
            cluster.sleep(SPLIT.multipliedBy(2));

            assertThat(termsOf("busy", healthy)).as("terms of the busy table").isOne();
            assertThat(sequencerOf("read")).isEqualTo(healthy.self());
            writers.requireServedInTime(1);
            ofIdle.requireServedInTime(1);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void aLoneSurvivorServesAndEndsTheTenureOnceTheStoreShowsItsProcessSilent(int size) {
        inCluster(size, size, index -> false, () -> {
            Coordinator survivor = cluster.all.get(size - 1);
            Coordinator first = cluster.all.get(0);
            List.of("written", "unopened", "read").forEach(table -> create(table, first));
            commit(survivor, "read");
            Writers writers = new Writers("written", List.of(survivor), BUSY);
            Long tenure = TableFixture.logOf(first.ledger.table("read"))
                    .head()
                    .peek()
                    .sequencer()
                    .tenure();
            cluster.sleep(Duration.ofSeconds(1));

            cluster.all.subList(0, size - 1).forEach(cluster::kill);
            Writers ofUnopened = new Writers("unopened", List.of(survivor), BUSY);
            cluster.sleep(SPLIT.plusSeconds(3));

            writers.requireServedInTime(size);
            ofUnopened.requireServedInTime(size);
            assertThat(termsOf("read", survivor)).isOne();
            var ended = new Tenures(survivor.node.store, survivor.node.resources).get(tenure);
            ended.look();
            assertThat(ended.hasEnded(0))
                    .as("whether any term of the tenure has ended")
                    .isTrue();
        });
    }

    @Test
    void theSmallerSideLeavesTheSuccessorOfADeadSequencerAlone() {
        inCluster(1, 5, index -> false, () -> {
            List<Coordinator> few = cluster.all.subList(1, 2);
            List<Coordinator> many = cluster.all.subList(2, 5);
            create("t", cluster.all.get(0));
            new Writers("t", few, BUSY);
            Writers writers = new Writers("t", many.subList(0, 1), BUSY);
            cluster.sleep(Duration.ofSeconds(1));

            cluster.kill(cluster.all.get(0));
            cut(few, many, Loss.ALL);
            TableFixture.takeOver(many.get(0).ledger.table("t"));
            cluster.sleep(SPLIT);

            writers.requireServedInTime(1);
            assertThat(termsOf("t", few.get(0))).as("terms of the smaller side").isZero();
        });
    }

    @Test
    void theDeadDoNotCountAgainstAMajorityOfTheLiving() {
        inCluster(1, 7, index -> false, () -> {
            cluster.all.subList(3, 7).forEach(cluster::kill);
            cluster.sleep(Duration.ofSeconds(6));
            List<Coordinator> few = cluster.all.subList(0, 1);
            List<Coordinator> many = cluster.all.subList(1, 3);
            create("t", few.get(0));
            new Writers("t", few, BUSY);

            cut(few, many, Loss.ALL);
            Writers writers = new Writers("t", many, BUSY);
            cluster.sleep(SPLIT);

            writers.requireServedInTime(1);
        });
    }

    @Test
    void theSmallerSideIsNoMajorityHoweverLongTheSplitLastsAndLeavesNothingBehind() {
        inCluster(1, 3, index -> false, () -> {
            Coordinator alone = cluster.all.get(0);
            cut(List.of(alone), cluster.all.subList(1, 3), Loss.ALL);
            cluster.sleep(Duration.ofMinutes(11));

            assertThat(cluster.all)
                    .extracting(each -> each.ledger.members().majority().isLacking())
                    .containsExactly(true, false, false);
            assertThat(signs()).hasSizeBetween(3, 20);

            cluster.heal();
            cluster.sleep(Duration.ofSeconds(6));
            assertThat(signs()).isEmpty();
        });
    }

    private List<String> signs() {
        return cluster.bench.store.objects().list("_catalog/_coordinators/sign-", "", 1000);
    }

    private void inCluster(long seed, int size, IntPredicate isOfRelease05, Runnable story) {
        acknowledged.clear();
        try (SplitCluster started = new SplitCluster(seed, seed % 4 != 0)) {
            cluster = started;
            cluster.bench.run(() -> {
                IntStream.range(0, size).forEach(index -> cluster.start(isOfRelease05.test(index)));
                cluster.sleep(Duration.ofSeconds(12));
                story.run();
            });
        }
    }

    private void cut(List<Coordinator> few, List<Coordinator> many, Loss loss) {
        BiConsumer<Coordinator, Coordinator> cut =
                switch (loss) {
                    case ALL ->
                        (one, other) -> {
                            cluster.loseMessages(one, other);
                            cluster.loseMessages(other, one);
                        };
                    case WHAT_THE_FEW_SEND -> cluster::loseMessages;
                    case WHAT_THE_MANY_SEND -> (one, other) -> cluster.loseMessages(other, one);
                    case CALLS_OF_THE_FEW -> cluster::refuseCalls;
                    case CALLS_OF_THE_MANY -> (one, other) -> cluster.refuseCalls(other, one);
                };
        few.forEach(one -> many.forEach(other -> cut.accept(one, other)));
    }

    private void create(String table, Coordinator at) {
        at.ledger.create(table, TableFixture.FILES_OPTIONAL.withCheckpointInterval(100_000));
        commit(at, table);
    }

    /** No version is acknowledged twice. */
    private void commit(Coordinator at, String table) {
        byte[] add = "{\"add\":{\"path\":\"file-%d\",\"size\":1}}\n"
                .formatted(files++)
                .getBytes(UTF_8);
        long version = at.ledger
                .table(table)
                .commitLines(add, add.length, CommitOptions.NONE)
                .version();
        assertThat(acknowledged.add(table + "@" + version))
                .as("%s@%d is new", table, version)
                .isTrue();
    }

    private String sequencerOf(String table) {
        return cluster.all.get(0).ledger.table(table).describe(At.newest()).sequencer();
    }

    private static long termsOf(String table, Coordinator at) {
        return TableFixture.logOf(at.ledger.table(table)).leadership().terms();
    }

    /** Clients that each know one coordinator. They take turns to begin a write, and repeat it until it is acknowledged. */
    private final class Writers {
        private final String table;
        private final List<Long> waitingSinceNanos = new ArrayList<>();
        private long countsFromNanos;
        private long longestNanos;

        Writers(String table, List<Coordinator> at, Duration apart) {
            this.table = table;
            at.get(0).node.start(() -> {
                for (int turn = 0; ; turn++) {
                    Coordinator next = at.get(turn % at.size());
                    if (waitingSinceNanos.size() < 2 * at.size()) {
                        next.node.start(() -> write(next));
                    }
                    cluster.sleep(apart);
                }
            });
        }

        private void write(Coordinator at) {
            Long sinceNanos = cluster.nowNanos();
            waitingSinceNanos.add(sinceNanos);
            while (true) {
                try {
                    commit(at, table);
                    break;
                } catch (LedgerlineException refused) {
                    cluster.sleep(BUSY);
                }
            }
            waitingSinceNanos.remove(sinceNanos);
            noteWait(sinceNanos);
        }

        private void noteWait(long sinceNanos) {
            longestNanos = Math.max(longestNanos, cluster.nowNanos() - Math.max(sinceNanos, countsFromNanos));
        }

        void forgetWaits() {
            countsFromNanos = cluster.nowNanos();
            longestNanos = 0;
        }

        void requireServedInTime(long seed) {
            waitingSinceNanos.forEach(this::noteWait);
            assertThat(Duration.ofNanos(longestNanos))
                    .as("the longest wait of a write to %s, with seed %d", table, seed)
                    .isLessThan(PROMISED);
        }
    }
}
