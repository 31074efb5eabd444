package dev.ledgerline.check.recovery;

import dev.ledgerline.check.history.Event.Malformed;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.load.Load;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.process.LocalCluster;
import dev.ledgerline.check.process.Shelf;
import dev.ledgerline.check.process.Shell;
import dev.ledgerline.check.process.Shell.Harm;
import java.io.IOException;
import java.util.Optional;
import java.util.Random;

/** All the work on the name that is backed up and recovered. It runs beside the rest of the load. */
public final class RecoveryLoad implements AutoCloseable {
    static final String NAME = "recovered";

    private final Crowd clients = new Crowd();
    private final Crowd operators = new Crowd();
    private final Recorder recorder;
    private final Shelf shelf;
    private final NameClient client;
    private final Readers readers;
    private final Commands commands;
    private final Harms harms;
    private final Writers writers;
    private final Owner owner;
    private volatile boolean hasBackup;

    public RecoveryLoad(LocalCluster cluster, Recorder recorder, Random random) {
        Target target = cluster.target(NAME);
        this.recorder = recorder;
        shelf = cluster.openShelf();
        client = new NameClient(target, recorder);
        readers = new Readers(client, shelf, recorder, new Random(random.nextLong()));
        commands = new Commands(new Shell(cluster, target.tokens().admin()), recorder);
        harms = new Harms(cluster, readers, recorder, new Random(random.nextLong()));
        writers = new Writers(client, commands, harms, shelf, recorder, new Random(random.nextLong()));
        owner = new Owner(cluster, client, readers, commands, harms, shelf, recorder, random);
    }

    public void start() {
        readers.workIn(clients);
        writers.workIn(clients, readers);
        operators.add(0, this::own);
        operators.add(1_000, this::backUp);
    }

    /** Begins nothing new once the trouble is over. */
    public Load.Trouble until(Load.Trouble trouble) {
        return duration -> {
            trouble.lastFor(duration);
            dismiss();
        };
    }

    /** Waits for what is under way, and reads the last table back. */
    public void finish() throws IOException, InterruptedException {
        operators.stop();
        clients.stop();
        if (hasBackup) {
            Optional<Holder> last = readers.look();
            if (last.isPresent()) {
                readers.readFiles(last.get());
            } else {
                recorder.add(new Malformed(NAME, recorder.now(), "at the end, no table could be read"));
            }
        }
        client.finish();
    }

    private void own() throws IOException, InterruptedException {
        if (readers.newest().isEmpty()) {
            owner.create();
            readers.look();
        }
        hasBackup = hasBackup || commands.backUp(Harm.NONE).status() == 0;
        if (hasBackup) {
            owner.step();
        }
    }

    private void backUp() throws IOException, InterruptedException {
        if (hasBackup) {
            commands.backUp(harms.any(harms.amidBackup()));
        }
    }

    private void dismiss() {
        operators.dismiss();
        clients.dismiss();
        harms.relent();
    }

    @Override
    public void close() {
        dismiss();
        shelf.close();
    }
}
