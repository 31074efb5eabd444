package dev.ledgerline.core.table;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.AdoptedColumn;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SteadyClock;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import dev.ledgerline.core.write.commit.CommitRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.Lock;

/** Writes a new table's history straight into a store, at the times that its caller gives. Not thread-safe. */
public final class TableSeeder {
    private final SetClock clock;
    private final Ledger ledger;
    private final Table table;

    private TableSeeder(SetClock clock, Ledger ledger, Table table) {
        this.clock = clock;
        this.ledger = ledger;
        this.table = table;
    }

    public static TableSeeder create(
            Store root, Resources resources, String name, TableDefinition definition, Instant createdAt) {
        SetClock clock = new SetClock(resources.platform(), createdAt);
        Ledger ledger = Ledger.embedded(
                root,
                new Resources(
                        clock,
                        clock.steady,
                        resources.cores(),
                        resources.memory(),
                        resources.cache(),
                        resources.replays(),
                        resources.slotsAhead(),
                        resources.largeSlots(),
                        resources.restores(),
                        resources.disk(),
                        resources.io()));
        return new TableSeeder(clock, ledger, ledger.create(name, definition));
    }

    /** The slot to write the runs of the commits with. */
    public long bornSlot() {
        return table.log().head().peek().slot();
    }

    /**
     * Logs a change as the next version. Nothing is looked up: the caller says which live rows it ends. It may also remove
     * paths that the history never added, which stand for files that compaction has long since dropped.
     */
    public void commit(Change change, List<Rows> killed, Instant time) {
        clock.set(time);
        TableLog log = table.log();
        CommitRequest request = CommitRequest.of(log.current().id(), change, CommitOptions.NONE, clock);
        log.sequencer()
                .submit(draft -> List.of(new Entry.Commit(
                        draft.version() + 1,
                        Math.max(clock.nowMillis, draft.timeMillis()),
                        "commit",
                        null,
                        null,
                        change,
                        killed,
                        request.key(),
                        false,
                        null,
                        null,
                        null,
                        null)));
        table.maintenance().checkpoint();
    }

    /** Logs that plans have just used these columns. The caller stores the indexes of the runs that it has written. */
    public void adopt(List<IndexedColumn> columns) {
        List<AdoptedColumn> adopted = columns.stream()
                .map(column -> new AdoptedColumn(column.id(), clock.nowMillis))
                .toList();
        table.log().sequencer().submit(draft -> List.of(new Entry.ColumnsAdopted(adopted)));
    }

    /** Logs that a vacuum deleted the files of these paths at that time. */
    public static void addTombstone(Table table, RunRef paths, Instant time) {
        table.router().send(new Request.AddTombstone(List.of(), Claim.tombstone(paths, time.toEpochMilli())));
    }

    /** Writes a checkpoint, as a running coordinator would have left it, and hands the table over. */
    public void finish() {
        boolean worked = true;
        while (worked) {
            worked = ledger.compactDue(Compactor.Size.SMALL);
        }
        table.checkpoint(false);
        ledger.close();
    }

    private static final class SetClock implements Platform {
        private final Platform real;
        private final SteadyClock steady;
        private volatile long nowMillis;

        SetClock(Platform real, Instant now) {
            this.real = real;
            this.nowMillis = now.toEpochMilli();
            this.steady = new SteadyClock(this);
        }

        void set(Instant now) {
            nowMillis = now.toEpochMilli();
            steady.adoptStep();
        }

        @Override
        public long nowMillis() {
            return nowMillis;
        }

        /** Cancels the monotonic count, since this clock stands still. */
        @Override
        public long suspendedMillis() {
            return -real.nanoTime() / 1_000_000;
        }

        @Override
        public long nanoTime() {
            return real.nanoTime();
        }

        @Override
        public long randomLong() {
            return real.randomLong();
        }

        @Override
        public void sleep(Duration duration) {
            real.sleep(duration);
        }

        @Override
        public Lock newLock() {
            return real.newLock();
        }
    }
}
