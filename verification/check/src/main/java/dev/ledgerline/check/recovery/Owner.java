package dev.ledgerline.check.recovery;

import static dev.ledgerline.check.recovery.RecoveryLoad.NAME;

import dev.ledgerline.check.history.Event.Command;
import dev.ledgerline.check.history.Event.Job;
import dev.ledgerline.check.history.Event.Offer;
import dev.ledgerline.check.history.Event.Removal;
import dev.ledgerline.check.history.Event.Run;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.process.LocalCluster;
import dev.ledgerline.check.process.Shelf;
import dev.ledgerline.check.process.Shell.Harm;
import dev.ledgerline.check.recovery.NameClient.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;

/** Ends one table of the name after another, in every way that the manual allows or warns of. Not thread-safe. */
final class Owner {
    private static final int LONGEST_DELAY_MILLIS = 6_000;
    private static final int LONGEST_LIFE_MILLIS = 3_000;

    private final LocalCluster cluster;
    private final NameClient client;
    private final Readers readers;
    private final Commands commands;
    private final Harms harms;
    private final Shelf shelf;
    private final Recorder recorder;
    private final Random random;
    private final List<Ending> endings = new ArrayList<>();

    private enum Ending {
        REPLACE,
        DROP_AND_CREATE,
        DROP_AND_RECOVER,
        DROP_AND_RECOVER_ITS_FOLDER,
        REMOVE_AND_REPLACE,
        REMOVE_DROP_AND_CREATE,
        /** A recovery is paused, and wakes to find that another table has the name. */
        OVERTAKE_A_RECOVERY
    }

    Owner(
            LocalCluster cluster,
            NameClient client,
            Readers readers,
            Commands commands,
            Harms harms,
            Shelf shelf,
            Recorder recorder,
            Random random) {
        this.cluster = cluster;
        this.client = client;
        this.readers = readers;
        this.commands = commands;
        this.harms = harms;
        this.shelf = shelf;
        this.recorder = recorder;
        this.random = random;
    }

    void create() throws InterruptedException {
        String definition = """
                {"schema":[{"name":"serial","type":"long"}],"checkpointInterval":10,"retention":"%s"}
                """.formatted(Offer.RETENTION);
        send(Kind.CREATE, "PUT", definition, "");
    }

    /** Needs a backup. The first step is a recovery, so that even the shortest run has one. */
    void step() throws IOException, InterruptedException {
        Optional<Holder> served = readers.look();
        if (served.isEmpty()) {
            // The last step has failed halfway.
            recover(Job.REPLACE, Optional.empty());
            return;
        }
        Holder holder = served.get();
        Ending ending = nextEnding();
        boolean removesServedFolder = ending == Ending.REMOVE_AND_REPLACE || ending == Ending.REMOVE_DROP_AND_CREATE;
        if (!removesServedFolder && random.nextBoolean()) {
            holder.keepFolder();
        }
        Thread.sleep(random.nextInt(LONGEST_LIFE_MILLIS));
        // Or few backups would ever finish.
        if (ending != Ending.REPLACE && random.nextBoolean()) {
            commands.backUp(harms.killAtTimes(harms.amidBackup()));
        }
        if (ending != Ending.REPLACE && harms.hasRelented()) {
            return;
        }
        if (removesServedFolder && remove(holder)) {
            Thread.sleep(random.nextInt(LONGEST_LIFE_MILLIS));
        }
        cluster.behindSequencersBack(NAME, recorder, () -> end(holder, ending));
    }

    private Ending nextEnding() {
        if (endings.isEmpty()) {
            endings.addAll(List.of(Ending.values()));
            Collections.shuffle(endings.subList(1, endings.size()), random);
        }
        return endings.remove(0);
    }

    private void end(Holder holder, Ending ending) throws IOException, InterruptedException {
        switch (ending) {
            case REPLACE, REMOVE_AND_REPLACE -> recover(Job.REPLACE, Optional.empty());
            case DROP_AND_CREATE, REMOVE_DROP_AND_CREATE -> dropAndCreate(holder);
            case DROP_AND_RECOVER -> {
                drop(holder);
                recover(Job.RECOVER, Optional.empty());
            }
            case DROP_AND_RECOVER_ITS_FOLDER -> {
                if (drop(holder)) {
                    recover(Job.RECOVER, Optional.of(holder));
                }
            }
            case OVERTAKE_A_RECOVERY ->
                commands.recover(
                        Job.REPLACE, Optional.empty(), harms.pause(harms.amidRecovery(), () -> dropAndCreate(holder)));
        }
        if (readers.look().filter(next -> !next.equals(holder)).isPresent()) {
            remove(holder);
        }
    }

    private void dropAndCreate(Holder holder) throws IOException, InterruptedException {
        if (drop(holder) && random.nextBoolean()) {
            remove(holder);
        }
        create();
        readers.look();
    }

    private boolean drop(Holder holder) throws InterruptedException {
        return send(Kind.DROP, "DELETE", "", holder.id());
    }

    /** Half of the first attempts are killed, and then repeated. */
    private void recover(Job job, Optional<Holder> dropped) throws IOException, InterruptedException {
        Run run = commands.recover(job, dropped, harms.killAtTimes(harms.amidRecovery()));
        if (run.status() == Command.KILLED) {
            readers.look();
            commands.recover(job, dropped, Harm.NONE);
        }
    }

    private boolean remove(Holder holder) throws IOException {
        if (holder.keepsFolder()) {
            return false;
        }
        long start = recorder.now();
        shelf.remove(holder.location());
        recorder.add(new Removal(start, recorder.now(), holder.id()));
        return true;
    }

    /** A copy of each arrives late, when the name may have had several other tables. */
    private boolean send(Kind kind, String method, String body, String table) throws InterruptedException {
        String key = UUID.randomUUID().toString();
        Request request = new Request(Question.about(kind, key, Question.NONE), method, "", key, body, table);
        client.late(request, random.nextInt(LONGEST_DELAY_MILLIS));
        return client.untilSettled(request).answer().succeeded();
    }
}
