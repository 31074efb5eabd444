package dev.ledgerline.bench.load;

import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.model.Hashes;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import java.util.Arrays;
import java.util.List;

/**
 * The ingest workers. Each has its own connection, and commits once in each period, at a random moment. One that is
 * still waiting for an answer sends its next commit late, and the delay counts.
 */
final class Writers {
    private final Session session;
    private final LoadSettings settings;

    Writers(Session session) {
        this.session = session;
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
            for (long turn = writer; dueMicros(turn) < endMicros; turn += settings.writers()) {
                long commit = session.workload().firstCommit() + turn;
                Actions actions = session.actions(commit);
                long dueMicros = dueMicros(turn);
                session.sleepUntil(dueMicros);
                session.commit(table, commit, actions, dueMicros);
            }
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
