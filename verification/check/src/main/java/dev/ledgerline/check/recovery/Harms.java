package dev.ledgerline.check.recovery;

import static dev.ledgerline.check.recovery.RecoveryLoad.NAME;

import dev.ledgerline.check.history.Event.Reached;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.process.LocalCluster;
import dev.ledgerline.check.process.Shell;
import dev.ledgerline.check.process.Shell.Harm;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Kills and pauses commands amid their work. Most of a command's time goes to starting up, so the moment counts from
 * its first trace in the store. Thread-safe.
 */
final class Harms {
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(20);
    private static final int LONGEST_DELAY_MILLIS = 1_500;

    private final LocalCluster cluster;
    private final Readers readers;
    private final Recorder recorder;
    private final Random random;
    private final CountDownLatch ended = new CountDownLatch(1);

    /** A command is at work once a name that begins with {@code prefix} has appeared {@code depth} steps below {@code folder}. */
    record Moment(String command, Path folder, int depth, String prefix) {
        private List<File> traces() {
            Stream<File> found = Stream.of(folder.toFile());
            for (int step = 0; step < depth; step++) {
                found = found.flatMap(parent -> Stream.of(Objects.requireNonNullElse(parent.listFiles(), new File[0])));
            }
            return found.filter(file -> file.getName().startsWith(prefix)).toList();
        }
    }

    Harms(LocalCluster cluster, Readers readers, Recorder recorder, Random random) {
        this.cluster = cluster;
        this.readers = readers;
        this.recorder = recorder;
        this.random = random;
    }

    Moment amidAppend(Holder holder) {
        String folder = holder.location().substring(holder.location().lastIndexOf('/') + 1);
        return new Moment("append", cluster.folderOf(folder).resolve("_staging"), 1, "");
    }

    Moment amidBackup() {
        return new Moment("backup", cluster.backupFolderOf(NAME).resolve("data"), 2, "");
    }

    Moment amidRecovery() {
        return new Moment("recover", cluster.folderOf(""), 1, NAME + "~");
    }

    /** A kill, a pause until the name has another table, or nothing. */
    Harm any(Moment moment) {
        return switch (random.nextInt(4)) {
            case 0 -> kill(moment);
            case 1 -> pause(moment, this::awaitNextHolder);
            default -> Harm.NONE;
        };
    }

    Harm killAtTimes(Moment moment) {
        return random.nextBoolean() ? kill(moment) : Harm.NONE;
    }

    private Harm kill(Moment moment) {
        return process -> {
            boolean atWork = await(moment, process, "killed");
            if (atWork) {
                process.destroyForcibly();
            }
            return atWork;
        };
    }

    Harm pause(Moment moment, Crowd.Step meanwhile) {
        return process -> {
            if (await(moment, process, "paused")) {
                Shell.pause(process, meanwhile);
            }
            return false;
        };
    }

    /** Ends the pauses that wait for another table. */
    void relent() {
        ended.countDown();
    }

    boolean hasRelented() {
        return ended.getCount() == 0;
    }

    /** Returns whether the process still runs. Short delays are the likeliest, since the work may be brief. */
    private boolean await(Moment moment, Process process, String fate) throws InterruptedException {
        Set<File> earlier = Set.copyOf(moment.traces());
        while (earlier.containsAll(moment.traces())) {
            if (process.waitFor(10, TimeUnit.MILLISECONDS) || hasRelented()) {
                return false;
            }
        }
        long delayMillis = (long) (LONGEST_DELAY_MILLIS * Math.pow(random.nextDouble(), 3));
        boolean runs = !process.waitFor(delayMillis, TimeUnit.MILLISECONDS);
        if (runs) {
            recorder.add(new Reached(moment.command() + " " + fate + " at work"));
        }
        return runs;
    }

    private void awaitNextHolder() throws InterruptedException {
        Optional<Holder> before = readers.newest();
        long deadline = System.nanoTime() + LONGEST_PAUSE.toNanos();
        while (readers.newest().equals(before) && System.nanoTime() < deadline) {
            if (ended.await(50, TimeUnit.MILLISECONDS)) {
                return;
            }
        }
    }
}
