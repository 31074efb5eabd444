package dev.ledgerline.bench.load;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.model.Hashes;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;

/**
 * The ingest workers. Each has its own connection, and commits once in each period, at a random moment. One that is
 * still waiting for an answer sends its next commit late, and the delay counts. In a run with an overload it does not wait,
 * since that would lower the load, and leave each commit only the rest of its client's patience.
 */
final class Writers {
    private final Session session;
    private final Threads threads;
    private final LoadSettings settings;

    Writers(Session session, Threads threads) {
        this.session = session;
        this.threads = threads;
        this.settings = session.settings();
    }

    List<Runnable> jobs(Shard shard) {
        return Arrays.stream(shard.shareOf(settings.commitRate() == 0 ? 0 : settings.writers()))
                .<Runnable>mapToObj(writer -> () -> write(writer))
                .toList();
    }

    private void write(int writer) {
        long endMicros = settings.total().toMillis() * 1_000;
        try (LedgerlineClient client = session.connect()) {
            TableClient table = client.table(session.table().name());
            List<Future<?>> sent = new ArrayList<>();
            for (long turn = writer; dueMicros(turn) < endMicros; turn += settings.writers()) {
                long commit = session.workload().firstCommit() + turn;
                Actions actions = session.actions(commit);
                long dueMicros = dueMicros(turn);
                session.sleepUntil(dueMicros);
                Runnable send = () -> session.commit(table, commit, actions, dueMicros);
                if (settings.hasOverload() && Double.isFinite(settings.commitRate())) {
                    sent.add(threads.run(send));
                } else {
                    send.run();
                }
            }
            sent.forEach(Threads::await);
        }
    }

    private long dueMicros(long turn) {
        if (Double.isInfinite(settings.commitRate())) {
            return Math.max(0, session.nowMicros());
        }
        long period = turn / settings.writers();
        double moment = Hashes.fraction(Hashes.of(session.model().spec().seed(), turn));
        return settings.dueMicros((period + moment) * settings.writers() / settings.commitRate());
    }
}
