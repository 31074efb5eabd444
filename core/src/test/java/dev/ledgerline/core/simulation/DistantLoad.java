package dev.ledgerline.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.ReadProof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Fifty reads and fifty commits a second, at random moments and coordinators, on a store with Amazon's times. */
final class DistantLoad {
    private static final int PER_SECOND = 50;
    private static final int WARM_UP_SECONDS = 2;
    private static final int SECONDS = 30;

    private final Random random = new Random(1);
    private final List<Bench.Node> nodes = new ArrayList<>();
    private final List<Long> readMillis = new ArrayList<>();
    private final List<Long> commitMillis = new ArrayList<>();
    private long gets;
    private long getsPerSecond;
    private int files;

    /** Times are in milliseconds. */
    record Result(long getsPerSecond, long readP50, long readP99, long commitP50, long commitP99) {}

    private DistantLoad() {}

    static Result run(int coordinators, ReadProof proof) {
        DistantLoad load = new DistantLoad();
        try (Bench bench = new Bench(1, true, load::latency)) {
            bench.proof = proof;
            bench.run(() -> load.story(bench, coordinators));
        }
        return new Result(
                load.getsPerSecond,
                percentile(load.readMillis, 50),
                percentile(load.readMillis, 99),
                percentile(load.commitMillis, 50),
                percentile(load.commitMillis, 99));
    }

    private void story(Bench bench, int coordinators) {
        Bench.Node first = bench.start("0");
        first.ledger.create(TableFixture.NAME, TableFixture.FILES_OPTIONAL.withCheckpointInterval(100_000));
        commit(first);
        for (int i = 0; i < coordinators; i++) {
            nodes.add(bench.start(String.valueOf(i)));
            read(nodes.get(i));
        }
        if (bench.proof == ReadProof.WITNESSES) {
            bench.meet();
        }
        offer(first, WARM_UP_SECONDS);
        readMillis.clear();
        commitMillis.clear();
        gets = 0;
        offer(first, SECONDS);
        getsPerSecond = gets / SECONDS;
        first.sleep(Duration.ofSeconds(3));
    }

    private void offer(Bench.Node clock, int seconds) {
        long endNanos = clock.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        while (clock.nanoTime() < endNanos) {
            if (random.nextBoolean()) {
                time(nodes.get(random.nextInt(nodes.size())), DistantLoad::read, readMillis);
            } else {
                time(nodes.get(0), this::commit, commitMillis);
            }
            clock.sleep(Duration.ofNanos((long) (random.nextExponential() * 1e9 / (2 * PER_SECOND))));
        }
    }

    private static void time(Bench.Node node, Consumer<Bench.Node> request, List<Long> millis) {
        long startNanos = node.nanoTime();
        node.start(() -> {
            request.accept(node);
            millis.add((node.nanoTime() - startNanos) / 1_000_000);
        });
    }

    private void commit(Bench.Node node) {
        byte[] add = "{\"add\":{\"path\":\"file-%d\",\"size\":1}}\n"
                .formatted(files++)
                .getBytes(UTF_8);
        node.ledger.table(TableFixture.NAME).commitLines(add, add.length, CommitOptions.NONE);
    }

    private static void read(Bench.Node node) {
        node.ledger.table(TableFixture.NAME).describe(At.newest());
    }

    private Duration latency(StoreStep step) {
        gets += step.kind() == Kind.READ ? 1 : 0;
        return switch (step.kind()) {
            case CREATE -> logNormal(50, 140);
            case READ, LIST, DELETE -> logNormal(25, 100);
            default -> Duration.ZERO;
        };
    }

    /** One request in 200 stalls. */
    private Duration logNormal(double medianMillis, double p99Millis) {
        double stall = random.nextInt(200) == 0 ? random.nextDouble(200, 1000) : 0;
        double millis = medianMillis * Math.pow(p99Millis / medianMillis, random.nextGaussian() / 2.326) + stall;
        return Duration.ofNanos((long) (millis * 1e6));
    }

    private static long percentile(List<Long> millis, int percent) {
        return millis.stream().sorted().toList().get((millis.size() - 1) * percent / 100);
    }
}
