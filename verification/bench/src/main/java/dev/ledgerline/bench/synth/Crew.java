package dev.ledgerline.bench.synth;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The processes that write one table together. Each writes the runs of some windows, and leaves notes of them in the table's
 * folder. Shard 0 creates the table and commits them all.
 */
public record Crew(int shard, int shards) {
    public static final Crew ALONE = new Crew(0, 1);

    private static final String NOTES = "_synth/crew/";
    private static final String START = NOTES + "start";
    private static final Duration PATIENCE = Duration.ofMinutes(15);
    private static final Duration POLL = Duration.ofMillis(200);

    /** @param job all that the shards must agree on */
    private record Start(@Tag("j") String job, @Tag("b") long bornSlot) {}

    public Crew {
        if (shard < 0 || shard >= shards) {
            throw LedgerlineException.badRequest("--shard must be from 0 to one less than --shards.");
        }
    }

    public boolean commits() {
        return shard == 0;
    }

    boolean writes(int window) {
        return window % shards == shard;
    }

    void begin(Store table, String job, long bornSlot) {
        if (shards > 1) {
            leave(table, START, new Start(agreed(job), bornSlot));
        }
    }

    /** Waits until shard 0 has created the table, and returns the slot to write runs with. */
    long join(Store root, String name, String job) {
        Placement placement = await(0, () -> Catalog.findPlacement(root, name));
        Start start = read(placement.folder(root), START, 0, Start.class);
        if (!start.job().equals(agreed(job))) {
            throw LedgerlineException.badRequest(
                    "Shard 0 writes " + start.job() + ", and this one would write " + agreed(job) + ".");
        }
        return start.bornSlot();
    }

    void handIn(Store table, int window, WindowRuns runs) {
        leave(table, NOTES + window, runs);
    }

    WindowRuns collect(Store table, int window) {
        return read(table, NOTES + window, window % shards, WindowRuns.class);
    }

    void end(Store table) {
        table.delete(table.list(NOTES, "", Integer.MAX_VALUE));
    }

    private String agreed(String job) {
        return job + " in " + shards + " shards";
    }

    private static void leave(Store table, String name, Object note) {
        table.create(name, ByteBuffer.wrap(Envelope.MESSAGE.seal(note)));
    }

    private static <T> T read(Store table, String name, int author, Class<T> type) {
        return Envelope.MESSAGE.open(name, await(author, () -> table.read(name)), type);
    }

    private static <T> T await(int author, Supplier<@Nullable T> look) {
        Instant end = Instant.now().plus(PATIENCE);
        while (Instant.now().isBefore(end)) {
            T found = look.get();
            if (found != null) {
                return found;
            }
            Threads.sleep(POLL);
        }
        throw LedgerlineException.badRequest(
                "Nothing came from shard " + author + " for " + PATIENCE.toMinutes() + " minutes. Is it running?");
    }
}
