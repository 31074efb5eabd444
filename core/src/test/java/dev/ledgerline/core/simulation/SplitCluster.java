package dev.ledgerline.core.simulation;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.cluster.Health;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.cluster.members.Report;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.ReadProof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Coordinators in simulated time, with their background work, on a network that can be cut. Unlike in a {@link World}, a
 * silence takes as long to notice as between processes, and at another moment for each of them.
 */
final class SplitCluster implements AutoCloseable {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration PING = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Set<StoreStep.Kind> REQUESTS =
            Set.of(StoreStep.Kind.CREATE, StoreStep.Kind.READ, StoreStep.Kind.LIST, StoreStep.Kind.DELETE);

    final Bench bench;
    final List<Coordinator> all = new ArrayList<>();

    private final boolean isRemote;

    /** Since when a request or its reply has been lost, by caller and callee. */
    private final Map<List<Coordinator>, Cut> cuts = new HashMap<>();

    private record Cut(long sinceNanos, boolean losesRequests) {}

    SplitCluster(long seed, boolean isRemote) {
        Duration roundTrip = Duration.ofMillis(isRemote ? 15 : 1);
        this.bench = new Bench(seed, isRemote, step -> REQUESTS.contains(step.kind()) ? roundTrip : Duration.ZERO);
        this.isRemote = isRemote;
    }

    /** @param isOfRelease05 whether its greetings say nothing of whom it misses */
    Coordinator start(boolean isOfRelease05) {
        Coordinator started = new Coordinator(String.valueOf(all.size()), isOfRelease05);
        all.add(started);
        Members members = started.ledger.members();
        started.repeat(members::tend);
        started.repeat(members::greet);
        started.repeat(() -> TableFixture.followAndWatch(started.ledger));
        return started;
    }

    /** Loses all that {@code from} sends to {@code to}, requests and replies alike. */
    void loseMessages(Coordinator from, Coordinator to) {
        refuseCalls(from, to);
        cuts.putIfAbsent(List.of(to, from), new Cut(nowNanos(), false));
    }

    /** Loses only its requests, as a firewall does that lets replies pass. */
    void refuseCalls(Coordinator from, Coordinator to) {
        cuts.put(List.of(from, to), new Cut(nowNanos(), true));
    }

    void kill(Coordinator dead) {
        all.forEach(other -> refuseCalls(other, dead));
        all.forEach(other -> refuseCalls(dead, other));
        dead.node.store.crash();
    }

    void heal() {
        cuts.clear();
    }

    void sleep(Duration time) {
        bench.scheduler.await(time, "slept");
    }

    long nowNanos() {
        return bench.scheduler.nowNanos();
    }

    @Override
    public void close() {
        bench.close();
    }

    final class Coordinator implements Peers {
        final Bench.Node node;
        final Ledger ledger;

        private final String address;
        private final boolean isOfRelease05;

        /** The wait for its next greeting, and the patience that peers have earned with it. */
        private final long missesAfterNanos = bench.random.nextLong(300_000_000, 1_250_000_000);

        private Coordinator(String address, boolean isOfRelease05) {
            this.address = address;
            this.isOfRelease05 = isOfRelease05;
            this.node = bench.start(address);
            this.ledger = new Ledger(Stores.layered(node.store, node.resources), node.resources, this, ReadProof.STORE);
        }

        private void repeat(Runnable round) {
            node.start(() -> {
                sleep(Duration.ofNanos(bench.random.nextLong(TICK.toNanos())));
                while (true) {
                    round.run();
                    sleep(TICK);
                }
            });
        }

        @Override
        public String self() {
            return address;
        }

        @Override
        public double suspicion(String peer) {
            return (double) silenceNanos(peer) / (double) missesAfterNanos;
        }

        @Override
        public boolean hasJustReplied(String peer) {
            return silenceNanos(peer) < TICK.toNanos();
        }

        @Override
        public Pending<byte[]> call(String peer, String table, byte[] request) {
            return call(peer, table, request, health -> false);
        }

        @Override
        public Pending<byte[]> call(String peer, String table, byte[] request, Predicate<Health> givesUp) {
            long endNanos = nowNanos() + TICK.plus(PING).toNanos();
            AtomicBoolean wasCut = new AtomicBoolean();
            return Pending.done(
                    exchange(peer, () -> at(peer).ledger.receive(table, request).finish(), () -> {
                                wasCut.compareAndSet(false, isCutFrom(peer));
                                return wasCut.get() && nowNanos() >= endNanos;
                            })
                            .orElseThrow(() -> new PeerUnreachableException(peer + " is silent")));
        }

        @Override
        public void tell(String peer, String table, byte[] request) {
            exchange(peer, () -> at(peer).ledger.receive(table, request).finish(), () -> true);
        }

        @Override
        public boolean offersProofs(String peer) {
            return isRemote;
        }

        @Override
        public byte[] slotsAfter(String peer, String table, Feed.Question question, Duration patience) {
            long startNanos = nowNanos();
            BooleanSupplier isHopeless = question.isRollCall()
                    ? () -> nowNanos() - startNanos >= TICK.toNanos() && silenceNanos(peer) >= PING.toNanos()
                    : () -> suspicion(peer) >= 1;
            return exchange(
                            peer,
                            () -> at(peer).ledger.slotsAfter(table, question),
                            () -> nowNanos() - startNanos >= patience.toNanos() || isHopeless.getAsBoolean())
                    .orElse(new byte[0]);
        }

        @Override
        public CompletableFuture<Optional<Report>> greet(String peer, long asked, long asker) {
            CompletableFuture<Optional<Report>> reply = new CompletableFuture<>();
            node.start(() -> {
                if (isCutFrom(peer)) {
                    sleep(Members.PATIENCE);
                    reply.complete(Optional.empty());
                } else {
                    reply.complete(at(peer).answerGreeting(asked, asker));
                }
            });
            return reply;
        }

        private Optional<Report> answerGreeting(long asked, long asker) {
            return ledger.members()
                    .answer(asked, asker)
                    .map(own -> isOfRelease05
                            ? new Report(own.isReady(), own.isWarm(), own.disk(), own.slow(), null)
                            : own);
        }

        @Override
        public boolean isAlive(String peer) {
            return ping(peer, PING) == Health.SOUND;
        }

        @Override
        public Health promptHealth(String peer, String table) {
            return ping(peer, TICK);
        }

        private Health ping(String peer, Duration patience) {
            boolean isLost = isCutFrom(peer);
            sleep(isLost ? patience : Duration.ofMillis(1));
            return isLost ? Health.SILENT : Health.SOUND;
        }

        /** The work goes on at the peer when this process gives up. */
        private Optional<byte[]> exchange(String peer, Supplier<byte[]> work, BooleanSupplier givesUp) {
            AtomicReference<Supplier<byte[]>> reply = new AtomicReference<>();
            Semaphore replied = new Semaphore(0);
            Cut cut = cuts.get(List.of(this, at(peer)));
            if (cut == null || !cut.losesRequests()) {
                at(peer).node.start(() -> {
                    Supplier<byte[]> outcome = outcomeOf(work);
                    if (!isCutFrom(peer)) {
                        reply.set(outcome);
                        replied.release();
                    }
                });
            }
            while (reply.get() == null && !givesUp.getAsBoolean()) {
                node.acquire(replied, POLL);
            }
            return Optional.ofNullable(reply.get()).map(Supplier::get);
        }

        private static Supplier<byte[]> outcomeOf(Supplier<byte[]> work) {
            try {
                byte[] answer = work.get();
                return () -> answer;
            } catch (LedgerlineException e) {
                return () -> {
                    throw e;
                };
            }
        }

        private boolean isCutFrom(String peer) {
            return cuts.containsKey(List.of(this, at(peer)));
        }

        private long silenceNanos(String peer) {
            Cut cut = peer.isEmpty() ? null : cuts.get(List.of(this, at(peer)));
            return cut == null ? 0 : nowNanos() - cut.sinceNanos();
        }

        private Coordinator at(String peer) {
            return all.get(Integer.parseInt(peer));
        }
    }
}
