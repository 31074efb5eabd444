package dev.ledgerline.check.process;

import dev.ledgerline.check.history.Event.Fault;
import dev.ledgerline.check.history.Event.Malformed;
import dev.ledgerline.check.history.Event.Reached;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.load.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;

/**
 * Does one harm after another, mostly to the sequencer, and at the end kills and wipes every coordinator at once.
 *
 * @param lull a rest now and then, without which no sequencer would last long enough to finish a large compaction
 */
public record Saboteur(LocalCluster cluster, String table, Duration lull, Recorder recorder, Random random)
        implements Load.Trouble {
    private static final int ROUNDS_BETWEEN_LULLS = 3;

    private enum Harm {
        KILL,
        PAUSE,
        TERMINATE,
        KILL_AND_WIPE,
        /** Restarts with the local directory as it was several faults ago. */
        KILL_AND_ROLL_BACK,
        /** Pauses about as long as it takes to be deposed, so that waking races with the takeover. */
        STUTTER,
        /** Restarts with every file of the local directory damaged. */
        KILL_AND_DAMAGE,
        /** Pauses another coordinator too, so that on waking each can confirm the other's old view. */
        PAUSE_TWO
    }

    @Override
    public void lastFor(Duration duration) throws IOException, InterruptedException {
        Crowd others = new Crowd();
        Random ofWorkers = new Random(random.nextLong());
        cluster.workers().forEach(worker -> others.add(20_000, () -> harmWorker(worker, ofWorkers)));
        try {
            long deadline = System.nanoTime() + duration.toNanos();
            for (int round = 0; System.nanoTime() < deadline; round++) {
                if (round % ROUNDS_BETWEEN_LULLS == 0) {
                    Thread.sleep(lull.toMillis());
                }
                harmCoordinator(round);
                if (round % ROUNDS_BETWEEN_LULLS == 1) {
                    spoilTenure();
                }
                if (!cluster.cuts().isEmpty()) {
                    cutOff(cluster.cuts().get(round % cluster.cuts().size()));
                }
            }
            killAndWipeAll();
            sleep(2_000, 3_000);
            reviveCoordinators();
        } finally {
            others.stop();
        }
    }

    private void harmCoordinator(int round) throws IOException, InterruptedException {
        if (round % Harm.values().length == 1) {
            for (Coordinator coordinator : cluster.coordinators()) {
                coordinator.backUp();
            }
        }
        Harm harm = Harm.values()[round % Harm.values().length];
        strike(harm, 4, victim -> inflict(harm, victim));
    }

    private void spoilTenure() throws IOException, InterruptedException {
        Thread.sleep(1_000);
        long start = recorder.now();
        if (new LogHarms(cluster, table).spoilTenure()) {
            Thread.sleep(2_000);
            recorder.add(new Fault(start, recorder.now(), "spoil_tenure", "the store", false));
        }
    }

    private void cutOff(Network.Cut cut) throws IOException, InterruptedException {
        Network network = cluster.network().orElseThrow();
        strike(cut, 2, victim -> {
            network.cut(cut, victim.port());
            if (cut == Network.Cut.CUT_TWO_FROM_STORE) {
                network.cut(cut, neighbourOf(victim).port());
            }
            sleep(3_500, 6_000);
            network.heal();
        });
    }

    private interface Blow {
        void hit(Coordinator victim) throws IOException, InterruptedException;
    }

    /** Hits any coordinator one time in {@code anyOneIn}, and otherwise the sequencer. */
    private void strike(Enum<?> kind, int anyOneIn, Blow blow) throws IOException, InterruptedException {
        sleep(1_000, 3_000);
        reviveCoordinators();
        Coordinator any =
                cluster.coordinators().get(random.nextInt(cluster.coordinators().size()));
        Coordinator victim =
                random.nextInt(anyOneIn) == 0 ? any : cluster.sequencer(table).orElse(any);
        long start = recorder.now();
        blow.hit(victim);
        reviveCoordinators();
        victim.awaitHealth();
        recorder.add(new Fault(start, recorder.now(), kind.name().toLowerCase(Locale.ROOT), victim.url(), false));
    }

    /** A pause outlasts the worker's lease, so it wakes to find its task done by another. */
    private void harmWorker(Program worker, Random random) throws IOException, InterruptedException {
        revive(worker);
        if (random.nextBoolean()) {
            worker.signal("KILL");
            worker.awaitExit();
            worker.start();
        } else {
            worker.signal("STOP");
            Thread.sleep(12_000);
            worker.signal("CONT");
        }
    }

    private void inflict(Harm harm, Coordinator victim) throws IOException, InterruptedException {
        switch (harm) {
            case PAUSE -> pause(victim, 3_500, 7_000);
            case STUTTER -> {
                pause(victim, 900, 1_600);
                pause(victim, 900, 1_600);
            }
            case PAUSE_TWO -> {
                neighbourOf(victim).signal("STOP");
                pause(victim, 3_500, 7_000);
                neighbourOf(victim).signal("CONT");
            }
            case KILL, TERMINATE, KILL_AND_WIPE, KILL_AND_ROLL_BACK, KILL_AND_DAMAGE -> {
                victim.signal(harm == Harm.TERMINATE ? "TERM" : "KILL");
                victim.awaitExit();
                if (harm == Harm.KILL_AND_WIPE) {
                    victim.wipe();
                } else if (harm == Harm.KILL_AND_ROLL_BACK) {
                    victim.restoreBackup();
                } else if (harm == Harm.KILL_AND_DAMAGE) {
                    for (Path file : victim.damage(new Random(random.nextLong()))) {
                        recorder.add(new Reached("damage in " + file.getName(file.getNameCount() - 2)));
                    }
                }
                sleep(0, 3_000);
                victim.start();
            }
        }
    }

    private Coordinator neighbourOf(Coordinator coordinator) {
        List<Coordinator> all = cluster.coordinators();
        return all.get((all.indexOf(coordinator) + 1) % all.size());
    }

    private void pause(Coordinator victim, int leastMillis, int mostMillis) throws IOException, InterruptedException {
        victim.signal("STOP");
        sleep(leastMillis, mostMillis);
        victim.signal("CONT");
    }

    /** A process that ends by itself has broken a promise, and the run goes on. */
    private boolean revive(Program program) throws IOException {
        Optional<String> end = program.revive();
        end.ifPresent(how -> recorder.add(new Malformed("", recorder.now(), how)));
        return end.isPresent();
    }

    private void reviveCoordinators() throws IOException, InterruptedException {
        for (Coordinator coordinator : cluster.coordinators()) {
            if (revive(coordinator)) {
                coordinator.awaitHealth();
            }
        }
    }

    private void killAndWipeAll() throws IOException, InterruptedException {
        reviveCoordinators();
        long start = recorder.now();
        for (Coordinator coordinator : cluster.coordinators()) {
            coordinator.signal("KILL");
        }
        for (Coordinator coordinator : cluster.coordinators()) {
            coordinator.awaitExit();
        }
        if (new LogHarms(cluster, table).loseLastSlot()) {
            recorder.add(new Reached("last slot lost"));
        }
        for (Coordinator coordinator : cluster.coordinators()) {
            coordinator.wipe();
            coordinator.start();
        }
        for (Coordinator coordinator : cluster.coordinators()) {
            coordinator.awaitHealth();
        }
        recorder.add(new Fault(start, recorder.now(), "kill_and_wipe_all", "all", true));
    }

    private void sleep(int leastMillis, int mostMillis) throws InterruptedException {
        Thread.sleep(random.nextInt(leastMillis, mostMillis));
    }
}
