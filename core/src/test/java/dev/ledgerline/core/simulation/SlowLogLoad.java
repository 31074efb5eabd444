package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sixteen coordinators read and write one table, on a store that is slow for a while. Its four cores serve requests in turn,
 * so whatever the coordinators ask of it makes it slower. Every read must hold all that was answered before it.
 */
final class SlowLogLoad {
    static final int FOLLOWERS = 15;

    private static final int SLOW_SECONDS = 20;
    private static final int COMMITS_PER_SECOND = 40;
    private static final int READS_PER_SECOND = 120;
    private static final int CORES = 4;
    private static final Pace CALM = new Pace(25, 50, 2);

    /**
     * The store's times in milliseconds.
     *
     * @param work what a read takes of a core. A write takes three times as much, and a listing ten times
     */
    record Pace(int read, int write, int work) {}

    /** The requests are the followers', while the store is slow. The last figure is of the commits from 5 s after that. */
    record Result(
            long listings,
            long listingsOfLog,
            long reads,
            long writes,
            long newTerms,
            long refused,
            long readP50,
            long readP99,
            long commitP99,
            long commitP99After) {}

    private final Random random = new Random(1);
    private final Bench bench = new Bench(1, true, this::latency);
    private final PriorityQueue<Long> coresFreeNanos = new PriorityQueue<>();
    private final List<Bench.Node> nodes = new ArrayList<>();
    private final List<StoreStep> ofFollowers = new ArrayList<>();
    private List<Long> readMillis = new ArrayList<>();
    private List<Long> commitMillis = new ArrayList<>();
    private Pace pace = CALM;
    private long answeredVersion;
    private long refused;
    private int files;

    private SlowLogLoad() {
        IntStream.range(0, CORES).forEach(core -> coresFreeNanos.add(0L));
        bench.arePeersImpatient = true;
    }

    static Result run(Pace slow) {
        SlowLogLoad load = new SlowLogLoad();
        Result[] result = new Result[1];
        try (Bench bench = load.bench) {
            bench.run(() -> result[0] = load.story(slow));
        }
        System.out.println(slow + ": " + result[0]);
        return result[0];
    }

    private Result story(Pace slow) {
        startAll();
        offer(2);
        List<Long> reads = new ArrayList<>();
        List<Long> commits = new ArrayList<>();
        readMillis = reads;
        commitMillis = commits;
        List<List<StoreStep>> recorded =
                nodes.stream().skip(1).map(node -> node.store.recordSteps()).toList();
        pace = slow;
        offer(SLOW_SECONDS);
        pace = CALM;
        recorded.forEach(ofFollowers::addAll);
        readMillis = new ArrayList<>();
        commitMillis = new ArrayList<>();
        offer(5);
        commitMillis = new ArrayList<>();
        offer(3);
        nodes.get(0).sleep(Duration.ofSeconds(10));
        long terms = nodes.stream()
                .mapToLong(node -> TableFixture.logOf(table(node)).leadership().terms())
                .sum();
        return new Result(
                count(Kind.LIST),
                ofFollowers.stream().filter(Kind.LIST.of("log/")).count(),
                count(Kind.READ) + count(Kind.READ_RANGE),
                count(Kind.CREATE),
                terms - 1,
                refused,
                percentile(reads, 50),
                percentile(reads, 99),
                percentile(commits, 99),
                percentile(commitMillis, 99));
    }

    private void startAll() {
        IntStream.rangeClosed(0, FOLLOWERS).forEach(i -> nodes.add(bench.start(String.valueOf(i))));
        nodes.get(0).ledger.create(TableFixture.NAME, TableFixture.FILES_OPTIONAL.withCheckpointInterval(100_000));
        commit(nodes.get(0));
        nodes.forEach(this::read);
        for (Bench.Node node : nodes) {
            repeat(node, TableFixture::follow);
            repeat(node, TableFixture::tend);
        }
    }

    private static void repeat(Bench.Node node, Consumer<Table> round) {
        node.start(() -> {
            while (true) {
                round.accept(table(node));
                node.sleep(Duration.ofMillis(250));
            }
        });
    }

    private void offer(int seconds) {
        Bench.Node clock = nodes.get(0);
        long endNanos = clock.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        int perSecond = COMMITS_PER_SECOND + READS_PER_SECOND;
        while (clock.nanoTime() < endNanos) {
            if (random.nextInt(perSecond) < READS_PER_SECOND) {
                time(nodes.get(random.nextInt(nodes.size())), this::read, readMillis);
            } else {
                time(nodes.get(0), this::commit, commitMillis);
            }
            clock.sleep(Duration.ofNanos((long) (random.nextExponential() * 1e9 / perSecond)));
        }
    }

    private void time(Bench.Node node, Consumer<Bench.Node> request, List<Long> millis) {
        long startNanos = node.nanoTime();
        node.start(() -> {
            try {
                request.accept(node);
            } catch (LedgerlineException e) {
                refused++;
            }
            millis.add((node.nanoTime() - startNanos) / 1_000_000);
        });
    }

    private void commit(Bench.Node node) {
        byte[] add = "{\"add\":{\"path\":\"file-%d\",\"size\":1}}\n"
                .formatted(files++)
                .getBytes(UTF_8);
        long version =
                table(node).commitLines(add, add.length, CommitOptions.NONE).version();
        answeredVersion = Math.max(answeredVersion, version);
    }

    private void read(Bench.Node node) {
        long before = answeredVersion;
        long version = table(node).describe(At.newest()).version();
        assertThat(version).isGreaterThanOrEqualTo(before);
        answeredVersion = Math.max(answeredVersion, version);
    }

    private static Table table(Bench.Node node) {
        return node.ledger.table(TableFixture.NAME);
    }

    private Duration latency(StoreStep step) {
        return switch (step.kind()) {
            case CREATE -> served(3, pace.write);
            case READ, READ_RANGE, DELETE -> served(1, pace.read);
            case LIST -> served(10, pace.read);
            default -> Duration.ZERO;
        };
    }

    private Duration served(int times, int waitMillis) {
        long nowNanos = bench.scheduler.nowNanos();
        long doneNanos = Math.max(nowNanos, coresFreeNanos.remove()) + 1_000_000L * times * pace.work;
        coresFreeNanos.add(doneNanos);
        return Duration.ofNanos(doneNanos - nowNanos + (long) (waitMillis * random.nextDouble(0.7e6, 1.3e6)));
    }

    private long count(Kind kind) {
        return ofFollowers.stream().filter(step -> step.kind() == kind).count();
    }

    private static long percentile(List<Long> millis, int percent) {
        return millis.isEmpty()
                ? Long.MAX_VALUE
                : millis.stream().sorted().toList().get((millis.size() - 1) * percent / 100);
    }
}
