package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.Allowance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wakes the sleeping and closed tables of this member's share when they need upkeep. It reads each table once, and then
 * goes by what it is told when a table falls asleep, here or elsewhere. Only timing depends on it. Thread-safe, but for {@link #step}.
 */
final class UpkeepSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(UpkeepSchedule.class);

    /** For a change whose writer died before it told anyone. */
    private static final Duration READ_AGAIN_AFTER = Duration.ofDays(1);

    private static final Duration FIRST_RETRY = Duration.ofMinutes(1);
    private static final Duration NOTES_APART = Duration.ofSeconds(30);
    private static final Duration WORKERS_WAIT_FOR = Duration.ofSeconds(30);
    private static final int TABLES_PER_STEP = 16;
    private static final int READ_AT_ONCE = 4;
    private static final int MOST_WOKEN = 128;

    /** A table was woken for work of this date. If that is still due afterwards, the pauses double. */
    private record Attempt(long dueMillis, long pauseMillis, long nextMillis) {}

    private final Resources resources;
    private final OpenTables tables;
    private final TableFinder finder;
    private final TableShares shares;
    private final ChangeNotes notes;
    private final long startMillis;
    private final DueQueue due = new DueQueue();
    private final DueQueue unread = new DueQueue();
    private final DueQueue forWorkers = new DueQueue();
    private final Map<String, Attempt> attempts = new ConcurrentHashMap<>();
    private final Set<String> woken = ConcurrentHashMap.newKeySet();
    private volatile long workersUntilMillis;
    private long nextNotesMillis;

    UpkeepSchedule(Resources resources, OpenTables tables, TableFinder finder, TableShares shares, ChangeNotes notes) {
        this.resources = resources;
        this.tables = tables;
        this.finder = finder;
        this.shares = shares;
        this.notes = notes;
        this.startMillis = resources.clock().nowMillis();
    }

    /** Takes in the names of this member's share that are new to it. */
    void learn(List<String> names) {
        for (String name : names) {
            if (!shares.isOwn(name)) {
                due.remove(name);
            } else if (!due.has(name)) {
                unread.put(name, 0);
            }
        }
    }

    /** For a table that has just fallen asleep. */
    void enter(OpenTable table) {
        TableState state = table.log().head().peek();
        UpkeepNeed need;
        try {
            need = UpkeepNeed.of(table.log(), state);
        } catch (LedgerlineException e) {
            need = new UpkeepNeed(state.timeMillis(), false);
        }
        if (shares.isOwn(table.name())) {
            plan(table.name(), need.dueMillis());
        } else if (table.log().head().leads(state) && table.isNews(need)) {
            notes.leave(table.name());
        }
        if (need.wantsWorkers()) {
            // Workers have found nothing to do, so they come back ever more seldom.
            long pauseMillis = Math.max(FIRST_RETRY.toMillis(), nowMillis() - state.timeMillis());
            forWorkers.put(table.name(), nowMillis() + (hasIdleWorkers() ? pauseMillis : 0));
        }
    }

    void noteIdleWorker() {
        workersUntilMillis = nowMillis() + WORKERS_WAIT_FOR.toMillis();
    }

    /** To be called about twice a second, by one thread, which it may block. */
    void step() {
        if (!shares.areKnown()) {
            return;
        }
        collectChanges();
        woken.removeIf(name -> !tables.isAwake(name));
        int room = Math.min(TABLES_PER_STEP, MOST_WOKEN - woken.size());
        List<String> names = new ArrayList<>(due.takeDue(nowMillis(), room, shares::isOwn));
        names.addAll(unread.takeDue(nowMillis(), room - names.size(), name -> shares.isOwn(name) && !due.has(name)));
        forEach(names, this::visit);
        if (hasIdleWorkers()) {
            forEach(forWorkers.takeDue(nowMillis(), room, name -> true), this::wake);
        }
    }

    private void collectChanges() {
        for (String name : tables.takeClosedAwake()) {
            if (shares.isOwn(name)) {
                due.put(name, nowMillis() + FIRST_RETRY.toMillis());
            } else {
                notes.leave(name);
            }
        }
        if (nowMillis() >= nextNotesMillis) {
            nextNotesMillis = nowMillis() + NOTES_APART.toMillis();
            try {
                notes.take(shares::isOwn).forEach(name -> due.put(name, nowMillis()));
            } catch (LedgerlineException e) {
                LOG.debug("The notes of changed tables are read later: {}", e.detail());
            }
        }
    }

    private void forEach(List<String> names, Consumer<String> work) {
        resources.cores().forEachBlocking(names, READ_AT_ONCE, name -> {
            try {
                work.accept(name);
            } catch (LedgerlineException e) {
                LOG.debug("The upkeep of {} is tried later: {}", name, e.detail());
                Attempt last = attempts.get(name);
                noteAttempt(name, last == null ? 0 : last.dueMillis);
            }
        });
    }

    private void visit(String name) {
        UpkeepNeed need = finder.upkeepNeed(name);
        if (need.wantsWorkers()) {
            forWorkers.put(name, nowMillis());
        }
        if (plan(name, need.dueMillis()) <= nowMillis()) {
            wake(name);
            noteAttempt(name, need.dueMillis());
        }
    }

    /** Returns when the table is next looked at. */
    private long plan(String name, long dueMillis) {
        Attempt last = attempts.computeIfPresent(name, (key, known) -> known.dueMillis == dueMillis ? known : null);
        long millis = Math.min(last == null ? dueMillis : last.nextMillis, nowMillis() + READ_AGAIN_AFTER.toMillis());
        due.put(name, millis);
        return millis;
    }

    private void noteAttempt(String name, long dueMillis) {
        Attempt last = attempts.get(name);
        long pauseMillis =
                last == null ? FIRST_RETRY.toMillis() : Math.min(2 * last.pauseMillis, READ_AGAIN_AFTER.toMillis());
        Attempt attempt = new Attempt(dueMillis, pauseMillis, nowMillis() + pauseMillis);
        attempts.put(name, attempt);
        due.put(name, attempt.nextMillis);
    }

    private void wake(String name) {
        try (Allowance.Share unused = tables.load(name)) {
            OpenTable table = tables.peek(name);
            if (table == null) {
                return;
            }
            woken.add(name);
            String sequencer = table.log().head().peek().sequencerAddress();
            if (shares.isPeer(sequencer)) {
                shares.wake(sequencer, name);
            } else {
                table.maintenance().leadIfAbandoned(startMillis);
            }
        }
    }

    private boolean hasIdleWorkers() {
        return nowMillis() < workersUntilMillis;
    }

    private long nowMillis() {
        return resources.clock().nowMillis();
    }
}
