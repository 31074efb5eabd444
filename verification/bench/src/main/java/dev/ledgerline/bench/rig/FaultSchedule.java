package dev.ledgerline.bench.rig;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.client.TableClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** Does each {@link Fault} to a cluster at its time. */
public final class FaultSchedule implements AutoCloseable {
    /** A fault, and when it really happened. */
    public record Done(Fault fault, int coordinator, long atMicros) {}

    /** The sequencer is looked up this long before, so that a slow answer does not delay the fault. */
    private static final Duration LOOK_UP = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MOST_POLLS = 300;

    private final Cluster cluster;
    private final TableClient table;
    private final long startNanos;
    private final Set<Integer> harmed = ConcurrentHashMap.newKeySet();
    private final Threads threads = new Threads("fault");
    private final List<Future<Done>> done;

    public FaultSchedule(Cluster cluster, TableClient table, List<Fault> faults, long startNanos) {
        this.cluster = cluster;
        this.table = table;
        this.startNanos = startNanos;
        this.done =
                faults.stream().map(fault -> threads.submit(() -> cause(fault))).toList();
    }

    /** Waits for all faults, and throws if one could not be done. */
    public List<Done> await() {
        return done.stream().map(Threads::await).toList();
    }

    private Done cause(Fault fault) {
        Threads.sleepUntil(startNanos + fault.at().minus(LOOK_UP).toNanos());
        int victim = choose(fault, awaitSequencer());
        Threads.sleepUntil(startNanos + fault.at().toNanos());
        long atMicros = (System.nanoTime() - startNanos) / 1_000;
        cluster.harm(victim, fault.harm());
        if (fault.until() != null) {
            Threads.sleep(fault.until().minus(fault.at()));
            cluster.heal(victim, fault.harm());
            harmed.remove(victim);
        }
        return new Done(fault, victim, atMicros);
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

    private int choose(Fault fault, String sequencer) {
        List<String> urls = cluster.advertisedUrls();
        for (int index = 0; index < urls.size(); index++) {
            if (urls.get(index).equals(sequencer) == fault.hitsSequencer() && harmed.add(index)) {
                return index;
            }
        }
        throw new LedgerlineException(
                ErrorCode.BAD_REQUEST, "The fault " + fault + " found no such coordinator that was still unharmed.");
    }

    @Override
    public void close() {
        threads.close();
    }
}
