package dev.ledgerline.core.simulation;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.members.Report;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.tenure.ReadProof;
import dev.ledgerline.core.tenure.Witness;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;

/** Coordinators in simulated time, without the referee of a {@link World}. They call each other in no time. */
final class Bench implements AutoCloseable {
    private static final long START_MILLIS = new ManualClock(0).nowMillis();

    final Scheduler scheduler = new Scheduler(new Trace());
    final FaultyStore store = new FaultyStore();
    final Random random;

    /** That of the coordinators that start from now on. */
    ReadProof proof = ReadProof.STORE;

    /** Whether a question about slots is given up once its patience has run out. */
    boolean arePeersImpatient;

    private final Map<String, Node> nodes = new HashMap<>();
    private final boolean isRemote;
    private final Function<StoreStep, Duration> latency;

    Bench(long seed, boolean isRemote, Function<StoreStep, Duration> latency) {
        this.random = new Random(new SplittableRandom(seed).nextLong());
        this.isRemote = isRemote;
        this.latency = latency;
    }

    Node start(String address) {
        return nodes.computeIfAbsent(address, Node::new);
    }

    /** Makes the coordinators members that know each other. */
    void meet() {
        List<Node> all = new TreeMap<>(nodes).values().stream().toList();
        for (int round = 0; round < 2; round++) {
            all.get(0).sleep(Duration.ofSeconds(11));
            all.forEach(node -> node.ledger.members().tend());
            all.forEach(node -> node.ledger.members().greet());
        }
    }

    void run(Runnable story) {
        Throwable failure = scheduler.run(story, () -> {});
        if (failure != null) {
            throw new AssertionError(failure.getMessage(), failure);
        }
    }

    @Override
    public void close() {
        nodes.values().forEach(node -> node.disk.close());
    }

    final class Node implements Platform, Peers {
        final FaultyStore store = Bench.this.store.newProcess();
        final Resources resources;
        final Ledger ledger;
        final Set<String> suspects = new HashSet<>();
        private final LocalDisk disk = LocalDisk.temporary(1 << 30);
        private final String address;
        private final Scheduler.Group tasks;

        private Node(String address) {
            this.address = address;
            this.tasks = new Scheduler.Group(address);
            if (isRemote) {
                store.moveFarAway();
            }
            store.onEveryStep(step -> scheduler.await(latency.apply(step), step));
            this.resources = Resources.of(this, new SimulatedCores(this), 512 << 20, disk);
            this.ledger = new Ledger(Stores.layered(store, resources), resources, this, proof);
        }

        @Override
        public long nowMillis() {
            return START_MILLIS + scheduler.nowNanos() / 1_000_000;
        }

        @Override
        public long nanoTime() {
            return scheduler.nowNanos();
        }

        @Override
        public long randomLong() {
            return random.nextLong();
        }

        @Override
        public void sleep(Duration duration) {
            scheduler.await(duration, "slept");
        }

        @Override
        public boolean acquire(Semaphore signal, Duration timeout) {
            scheduler.awaitSignal(signal, timeout);
            return signal.tryAcquire();
        }

        @Override
        public void start(Runnable job) {
            scheduler.spawn(tasks, "started", job);
        }

        @Override
        public Lock newLock() {
            return new SimulatedLock(scheduler, random);
        }

        @Override
        public String self() {
            return address;
        }

        @Override
        public Pending<byte[]> call(String peer, String table, byte[] request) {
            return Pending.done(nodes.get(peer).ledger.receive(table, request).finish());
        }

        @Override
        public boolean offersProofs(String peer) {
            return true;
        }

        @Override
        public byte[] slotsAfter(String peer, String table, Feed.Question question, Duration patience) {
            Node asked = nodes.get(peer);
            if (!arePeersImpatient) {
                return asked.ledger.slotsAfter(table, question);
            }
            AtomicReference<byte[]> answer = new AtomicReference<>(new byte[0]);
            Semaphore answered = new Semaphore(0);
            asked.start(() -> {
                answer.set(asked.ledger.slotsAfter(table, question));
                answered.release();
            });
            acquire(answered, patience);
            return answer.get();
        }

        @Override
        public CompletableFuture<Optional<Report>> greet(String peer, long asked, long asker) {
            return CompletableFuture.completedFuture(
                    nodes.get(peer).ledger.members().answer(asked, asker));
        }

        @Override
        public CompletableFuture<Optional<Witness.Answer>> askWitness(String peer, Witness.Question question) {
            return CompletableFuture.completedFuture(
                    canCall(peer) ? nodes.get(peer).ledger.answerAsWitness(question) : Optional.empty());
        }

        @Override
        public double suspicion(String peer) {
            return suspects.contains(peer) ? 1 : 0;
        }

        @Override
        public boolean isAlive(String peer) {
            return true;
        }
    }
}
