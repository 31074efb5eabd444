package dev.ledgerline.core.simulation;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Owners;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.cluster.Health;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.cluster.members.Report;
import dev.ledgerline.core.cluster.members.Shares;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.tenure.ReadProof;
import dev.ledgerline.core.tenure.Witness;
import java.time.Duration;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The coordinators, and the calls to them. A call runs as a task of the coordinator, and outlives a caller that gives
 * up.
 */
final class Network {
    private static final Duration PING = Duration.ofMillis(500);
    private static final int CLIENT_PINGS = 6;

    private final World world;
    private final Scheduler scheduler;
    private final Map<String, Coordinator> coordinators = new TreeMap<>();
    private final IdentityHashMap<Ledger, Shares> shares = new IdentityHashMap<>();
    private final Set<List<String>> cutLinks = new HashSet<>();

    record Coordinator(Machine machine, Ledger ledger) {}

    private static final class Reply<T> {
        Supplier<T> outcome;
        boolean awaited = true;
    }

    Network(World world) {
        this.world = world;
        this.scheduler = world.scheduler;
    }

    /** Starts a coordinator that knows nothing, in the place of any that had its address. */
    void start(String address) {
        Machine machine = new Machine(world, address);
        // In a mixed cluster, each start may be of a process that only probes, as earlier releases did.
        boolean asks = world.chance(world.scenario.askingPercent());
        if (asks) {
            machine.store.moveFarAway();
        }
        ReadProof proof = world.hasWitnesses && world.chance(80) ? ReadProof.WITNESSES : ReadProof.STORE;
        Ledger ledger = new Ledger(
                Stores.layered(machine.store, machine.resources), machine.resources, peersOf(machine), proof);
        shares.put(
                ledger, Shares.attach(ledger.members(), ledger.store(), machine.resources.disk(), lendersOf(machine)));
        Coordinator replaced = coordinators.put(address, new Coordinator(machine, ledger));
        if (replaced != null) {
            replaced.machine.crash();
        }
        machine.loop("checkpoint", Scenario.oneOf(world.random, 100, 100, 1500), ledger::checkpointDue);
        machine.loop("compact", 400, ledger::compactDue);
        machine.loop("warm", 700, ledger::warmDue);
        machine.loop("tidy", 500, () -> {
            try {
                ledger.tidy();
            } catch (StoreException e) {
                scheduler.note(e.detail());
            }
            return false;
        });
    }

    List<Coordinator> coordinators() {
        return List.copyOf(coordinators.values());
    }

    /** Loses what {@code from} sends to {@code to}, requests and replies alike. */
    void cut(String from, String to) {
        cutLinks.add(List.of(from, to));
    }

    void heal() {
        cutLinks.clear();
    }

    /** A client's request to any coordinator. Empty if it was refused or not answered. */
    <T> Optional<T> request(Machine client, Function<Ledger, T> work) {
        return request(client, world.pick(coordinators()), work);
    }

    <T> Optional<T> request(Machine client, Coordinator target, Function<Ledger, T> work) {
        try {
            return Optional.ofNullable(call(client, target, PING, CLIENT_PINGS, Ledger::canRead, work));
        } catch (LedgerlineException | PeerUnreachableException e) {
            return Optional.empty();
        }
    }

    private Peers peersOf(Machine machine) {
        return new Peers() {
            @Override
            public String self() {
                return machine.address;
            }

            @Override
            public Pending<byte[]> call(String address, String table, byte[] request) {
                return call(address, table, request, health -> false);
            }

            @Override
            public Pending<byte[]> call(String address, String table, byte[] request, Predicate<Health> givesUp) {
                return Pending.done(Network.this.call(
                        machine,
                        coordinators.get(address),
                        PING,
                        Integer.MAX_VALUE,
                        ledger -> !givesUp.test(healthOf(ledger, table)),
                        ledger -> ledger.receive(table, request).finish()));
            }

            @Override
            public void tell(String address, String table, byte[] request) {
                Coordinator to = coordinators.get(address);
                if (to != null && isOpen(machine, to.machine)) {
                    scheduler.spawn(to.machine.tasks, "complaint", () -> {
                        scheduler.await(world.faults.latency(true), "complaint from " + machine.address);
                        serve(to.ledger, ledger -> ledger.receive(table, request)
                                .finish());
                    });
                }
            }

            /** As in a rolling upgrade, not all do. */
            @Override
            public boolean offersProofs(String address) {
                return address.hashCode() % 3 != 0;
            }

            @Override
            public byte[] slotsAfter(String address, String table, Feed.Question question, Duration patience) {
                try {
                    byte[] answer = Network.this.call(
                            machine,
                            coordinators.get(address),
                            patience,
                            1,
                            ledger -> true,
                            ledger -> ledger.slotsAfter(table, question));
                    if (question.isForProof()) {
                        world.truth.count(answer.length > 0 ? "proof given" : "proof refused");
                    } else {
                        world.truth.count(
                                answer.length > Long.BYTES
                                        ? "slots fed"
                                        : answer.length > 0 ? "end fed" : "nothing fed");
                    }
                    return answer;
                } catch (PeerUnreachableException e) {
                    world.truth.count("feed silent");
                    return new byte[0];
                }
            }

            @Override
            public CompletableFuture<Optional<Report>> greet(String address, long asked, long asker) {
                Function<Ledger, Optional<Report>> answer =
                        ledger -> ledger.members().answer(asked, asker);
                Coordinator to = coordinators.get(address);
                if (!answers(machine, to, ledger -> ledger.members().id() == asked) || world.faults.strikes()) {
                    return CompletableFuture.completedFuture(Optional.empty());
                }
                // Only a stranger's greeting reads the store, and so needs a task.
                return to.ledger.members().all().stream().anyMatch(member -> member.id() == asker)
                        ? CompletableFuture.completedFuture(answer.apply(to.ledger))
                        : send(machine, address, Members.PATIENCE, answer);
            }

            @Override
            public CompletableFuture<Optional<Witness.Answer>> askWitness(String address, Witness.Question question) {
                return send(machine, address, Witness.PATIENCE, ledger -> {
                    Optional<Witness.Answer> answer = ledger.answerAsWitness(question);
                    answer.ifPresent(given -> world.truth.count(
                            question.isRelease()
                                    ? "witness released"
                                    : given.vouches() ? "witness vouched" : "witness declined"));
                    return answer;
                });
            }

            @Override
            public double suspicion(String address) {
                return answers(machine, coordinators.get(address), ledger -> true) ? 0 : 1;
            }

            @Override
            public boolean isAlive(String address) {
                scheduler.await(world.faults.latency(false), "ping");
                return answers(machine, coordinators.get(address), Ledger::canRead);
            }

            @Override
            public Health health(String address, String table) {
                scheduler.await(world.faults.latency(false), "ping");
                Coordinator to = coordinators.get(address);
                return answers(machine, to, ledger -> true) ? healthOf(to.ledger, table) : Health.SILENT;
            }
        };
    }

    private Shares.Line lendersOf(Machine borrower) {
        return (address, asked, asker, request, isUrgent) -> send(borrower, address, Owners.TIMEOUT, ledger -> {
            Shares lender = shares.get(ledger);
            byte[] reply = lender.lend(asked, asker, request);
            if (reply.length > request.length) {
                boolean agree = lender.addresses()
                        .equals(shares.get(coordinators.get(borrower.address).ledger)
                                .addresses());
                world.truth.count(agree ? "range lent" : "range lent amid disagreement");
            }
            if (reply.length > 0 && world.faults.strikes()) {
                world.truth.count("lent range damaged");
                reply[world.random.nextInt(reply.length)] ^= 1;
            }
            return reply;
        });
    }

    /** A call that the caller does not wait for. */
    private <T> CompletableFuture<T> send(Machine from, String address, Duration patience, Function<Ledger, T> work) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        scheduler.spawn(from.tasks, "call", () -> {
            try {
                reply.complete(call(from, coordinators.get(address), patience, 1, ledger -> true, work));
            } catch (PeerUnreachableException e) {
                reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    private static Health healthOf(Ledger ledger, String table) {
        if (!ledger.canRead()) {
            return Health.STORELESS;
        }
        return ledger.stuckTables().contains(table) ? Health.STUCK : Health.SOUND;
    }

    private <T> T call(
            Machine from,
            Coordinator to,
            Duration ping,
            int pings,
            Predicate<Ledger> healthy,
            Function<Ledger, T> work) {
        if (to == null) {
            throw new PeerUnreachableException("an old table's log names a coordinator that is long gone");
        }
        Reply<T> reply = new Reply<>();
        Scheduler.Task caller = scheduler.current();
        boolean sent = isOpen(from, to.machine);
        boolean connectionBreaks = world.faults.strikes();
        if (sent) {
            scheduler.spawn(to.machine.tasks, "request", () -> {
                scheduler.await(world.faults.latency(true), "request from " + from.address);
                Supplier<T> outcome = serve(to.ledger, work);
                scheduler.await(world.faults.latency(true), "reply");
                if (reply.awaited) {
                    reply.outcome = isOpen(to.machine, from) && !connectionBreaks ? outcome : null;
                    reply.awaited = false;
                    scheduler.wake(caller);
                }
            });
        }
        int left = pings;
        do {
            scheduler.await(ping, "waited for " + to.machine.address);
        } while (reply.awaited && sent && !connectionBreaks && --left > 0 && answers(from, to, healthy));
        reply.awaited = false;
        if (reply.outcome == null) {
            throw new PeerUnreachableException(to.machine.address + " is silent");
        }
        return reply.outcome.get();
    }

    private <T> Supplier<T> serve(Ledger ledger, Function<Ledger, T> work) {
        try {
            T answer = work.apply(ledger);
            return () -> answer;
        } catch (LedgerlineException e) {
            world.referee.refused(e);
            return () -> {
                throw e;
            };
        }
    }

    private boolean answers(Machine from, Coordinator to, Predicate<Ledger> healthy) {
        return to != null
                && isOpen(from, to.machine)
                && isOpen(to.machine, from)
                && scheduler.isRunning(to.machine.tasks)
                && healthy.test(to.ledger);
    }

    private boolean isOpen(Machine from, Machine to) {
        return !cutLinks.contains(List.of(from.address, to.address));
    }
}
