package dev.ledgerline.bench.rig;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.client.TableClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Does each {@link Fault} to a cluster at its time. */
public final class FaultSchedule implements AutoCloseable {
    /** A fault, and when it really happened. */
    public record Done(Fault fault, int coordinator, long atMicros) {
        public String describe() {
            return "Fault " + fault + (fault.harm().hitsStore() ? "" : " (coordinator " + coordinator + ")");
        }
    }

    private static final int NO_COORDINATOR = -1;

    /** The sequencer is looked up this long before, so that a slow answer does not delay the fault. */
    private static final Duration LOOK_UP = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MOST_POLLS = 300;

    private final Cluster cluster;
    private final TableClient table;
    private final long startNanos;
    private final Set<Integer> harmed = ConcurrentHashMap.newKeySet();
    private final Threads threads = new Threads("fault");
    private final List<Future<List<Done>>> done;

    public FaultSchedule(Cluster cluster, TableClient table, List<Fault> faults, long startNanos) {
        this.cluster = cluster;
        this.table = table;
        this.startNanos = startNanos;
        this.done =
                faults.stream().map(fault -> threads.submit(() -> cause(fault))).toList();
    }

    /** Waits for all faults, and throws if one could not be done. */
    public List<Done> await() {
        return done.stream().map(Threads::await).flatMap(List::stream).toList();
    }

    private List<Done> cause(Fault fault) {
        Threads.sleepUntil(startNanos + fault.at().minus(LOOK_UP).toNanos());
        List<Integer> victims = victimsOf(fault);
        Threads.sleepUntil(startNanos + fault.at().toNanos());
        List<Done> hits = new ArrayList<>();
        for (int victim : victims) {
            hits.add(new Done(fault, victim, (System.nanoTime() - startNanos) / 1_000));
            cluster.harm(victim, fault.harm());
        }
        if (fault.until() != null) {
            Threads.sleep(fault.until().minus(fault.at()));
            victims.forEach(victim -> cluster.heal(victim, fault.harm()));
        }
        if (fault.until() != null || !fault.harm().lasts()) {
            victims.forEach(harmed::remove);
        }
        return hits;
    }

    private List<Integer> victimsOf(Fault fault) {
        if (fault.whom() == Fault.Whom.STORE) {
            return List.of(NO_COORDINATOR);
        } else if (fault.whom() == Fault.Whom.ALL) {
            return places().filter(cluster::hasStarted).boxed().toList();
        }
        String sequencer = awaitSequencer();
        int victim = places().filter(index -> cluster.hasStarted(index) == (fault.harm() != Fault.Harm.JOIN))
                .filter(index ->
                        cluster.advertisedUrls().get(index).equals(sequencer) == (fault.whom() == Fault.Whom.SEQUENCER))
                .filter(harmed::add)
                .findFirst()
                .orElseThrow(() -> LedgerlineException.badRequest(
                        "The fault " + fault + " found no such coordinator that was still unharmed."));
        return List.of(victim);
    }

    /** A table has none until its first commit. */
    private String awaitSequencer() {
        String sequencer = table.describe().sequencer();
        for (int poll = 0; poll < MOST_POLLS && !cluster.advertisedUrls().contains(sequencer); poll++) {
            Threads.sleep(POLL);
            sequencer = table.describe().sequencer();
        }
        return sequencer;
    }

    private IntStream places() {
        return IntStream.range(0, cluster.advertisedUrls().size());
    }

    @Override
    public void close() {
        threads.close();
    }
}
