package dev.ledgerline.check.process;

import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.Malformed;
import dev.ledgerline.check.history.Event.Reached;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Load;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Upgrades the coordinators one at a time and then the workers and the store, and stays a while with each mixture. Commands keep the
 * older release throughout.
 *
 * @param sequencerFirst whether each step takes the sequencer if it can, or leaves it for last
 */
public record RollingUpgrade(LocalCluster cluster, String table, Recorder recorder, boolean sequencerFirst)
        implements Load.Trouble {
    @Override
    public void lastFor(Duration duration) throws IOException, InterruptedException {
        List<Coordinator> older = new ArrayList<>(cluster.coordinators());
        long stayMillis = duration.toMillis() / (older.size() + 2);
        Thread.sleep(stayMillis);
        for (int step = 1; !older.isEmpty(); step++) {
            Coordinator next = choose(older);
            older.remove(next);
            long start = recorder.now();
            cluster.upgrade(next);
            next.awaitHealth();
            Thread.sleep(stayMillis);
            recorder.add(new Fault(start, recorder.now(), "upgrade_" + step, next.url(), false));
        }
        for (Program worker : cluster.workers()) {
            cluster.upgrade(worker);
        }
        recorder.add(
                cluster.upgradeStore()
                        ? new Reached("store switched")
                        : new Malformed("", recorder.now(), "`upgrade` refused the store"));
        Thread.sleep(stayMillis);
    }

    private Coordinator choose(List<Coordinator> older) throws IOException, InterruptedException {
        Coordinator sequencer = cluster.sequencer(table).orElse(older.get(0));
        return older.stream()
                .filter(coordinator -> coordinator.equals(sequencer) == sequencerFirst)
                .findFirst()
                .orElse(older.get(0));
    }
}
