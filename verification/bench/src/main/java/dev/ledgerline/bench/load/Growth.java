package dev.ledgerline.bench.load;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.model.ActionText;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.bench.synth.Synthesizer;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Progress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;

/**
 * Builds a synthetic table from nothing but commits of JSON Lines, so that its runs and checkpoints are those that a
 * coordinator leaves. The commits go one at a time, since the oracle must know the version of each.
 */
public final class Growth {
    private static final int PREPARED_AHEAD = 4;

    private final Shipments model;
    private final Windows windows;

    private Growth(TableSpec spec) {
        this.model = new Shipments(spec);
        this.windows = new Windows(spec);
    }

    public static void grow(TableSpec spec, LedgerlineClient client, String name) {
        new Growth(spec).commitAll(client.create(name, spec.definition().withRetention(Synthesizer.RETENTION)));
    }

    private void commitAll(TableClient table) {
        long last = windows.lastVersion();
        Deque<Future<Actions>> prepared = new ArrayDeque<>();
        try (Threads threads = new Threads("grow", PREPARED_AHEAD);
                Progress progress = Progress.start("Growing " + table.name(), last, "commits")) {
            for (long version = 1; version <= last; version++) {
                while (prepared.size() < PREPARED_AHEAD && version + prepared.size() <= last) {
                    long next = version + prepared.size();
                    prepared.add(threads.submit(() -> actions(next)));
                }
                table.commit(Threads.await(prepared.remove()), CommitOptions.NONE.withVersion(version));
                progress.add(1);
            }
        }
    }

    private Actions actions(long version) {
        ActionText actions = new ActionText(model);
        StringBuilder text = new StringBuilder();
        windows.addedBy(version).forEach(file -> actions.appendAdd(file, text));
        windows.addedBy(version - windows.lag())
                .filter(model::isDeadRow)
                .forEach(file -> actions.appendRemove(file, text));
        return Actions.jsonLines(text.toString().getBytes(StandardCharsets.UTF_8));
    }
}
