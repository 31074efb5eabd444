package dev.ledgerline.core.table;

import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Daemons;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.compaction.Compactor.Size;
import dev.ledgerline.core.upkeep.prefetch.RunKeeper;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a ledger's background work. Each kind has threads of its own, so that none waits for another, and more than one
 * if there are several tables, so that a slow table holds up only itself. Only the tables that are awake get any.
 */
public final class Maintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
    private static final Duration STOP_WITHIN = Duration.ofSeconds(2);
    private static final Duration WATCH_EVERY = Duration.ofMillis(250);
    private static final Duration FOLLOW_EVERY = Duration.ofMillis(250);

    /** Among many tables, one that seldom changes is followed only about once in so many commits. */
    private static final int COMMITS_PER_LOOK = 8;

    /** After a look that finds more, a follower looks again at once, while the sequencer has the slots in memory. */
    private static final int MANY_COMMITS = 16;

    /** However many tables are idle, the store is asked about one of them this often. */
    private static final Duration IDLE_LOOKS_APART = Duration.ofMillis(100);

    /** The further threads of a kind only matter while the first is held up. */
    private static final Duration SHORTEST_HELPER_PAUSE = Duration.ofMillis(250);

    /** A table sleeps without waiting for these, since its next request or the schedule sees to them. */
    private static final Set<String> MADE_UP_LATER = Set.of("follow", "audit", "clean", "vacuum", "spread");

    private final CountDownLatch stop = new CountDownLatch(1);
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final Ledger ledger;
    private final Platform platform;
    private final OpenTables tables;
    private final List<Kind> kinds;
    private final Kind watching;
    private final int mostTakeovers;
    private final Semaphore takeovers;

    /** Only the thread that opens tables uses it, once that has started. */
    private int tablesStaffed;

    private record Kind(String name, int mostThreads, Duration pause, TableScheduler<OpenTable> rounds) {}

    private Maintenance(Ledger ledger) {
        this.ledger = ledger;
        this.platform = ledger.platform();
        this.tables = ledger.openTables();
        this.mostTakeovers = ledger.resources().io().mostCalls() / 2;
        this.takeovers = new Semaphore(mostTakeovers);
        this.watching = punctual("watch", WATCH_EVERY, this::watch);
        this.kinds = List.of(
                whileDue("checkpoint", 4, Duration.ofMillis(10), TableMaintenance::checkpoint),
                whileDue("compact-small", 2, Duration.ofMillis(100), maintenance -> maintenance.compact(Size.SMALL)),
                whileDue("compact-large", 1, Duration.ofMillis(500), maintenance -> maintenance.compact(Size.LARGE)),
                whileDue("warm-small", 2, Duration.ofMillis(20), maintenance -> maintenance.warm(RunKeeper.Kind.SMALL)),
                whileDue("warm-large", 1, Duration.ofMillis(50), maintenance -> maintenance.warm(RunKeeper.Kind.LARGE)),
                whileDue(
                        "warm-results",
                        1,
                        Duration.ofMillis(100),
                        maintenance -> maintenance.warm(RunKeeper.Kind.RESULTS)),
                whileDue(
                        "fold-results",
                        1,
                        Duration.ofMillis(100),
                        maintenance -> maintenance.warm(RunKeeper.Kind.FOLDS)),
                whileDue("fill-keys", 1, Duration.ofMillis(100), TableMaintenance::fillKeys),
                whileDue("pack", 2, Duration.ofMillis(250), TableMaintenance::pack),
                every("vacuum", 2, Duration.ofSeconds(1), TableMaintenance::vacuum),
                whileDue("index", 1, Duration.ofMillis(250), TableMaintenance::index),
                every("index-use", 1, Duration.ofMillis(250), TableMaintenance::reportIndexUse),
                punctual("follow", FOLLOW_EVERY, this::follow),
                watching,
                kind("spread", 4, Duration.ofMillis(250), this::spread),
                every("milestone", 8, Duration.ofMillis(500), TableMaintenance::tendMilestones),
                every(
                        "audit",
                        2,
                        Duration.ofMillis(500),
                        maintenance -> maintenance.audit(tables.count(), tables.areFewAwake())),
                every("tend", 2, Duration.ofMillis(500), TableMaintenance::tend),
                every("clean", 4, Duration.ofSeconds(1), TableMaintenance::clean));
    }

    public static Maintenance start(Ledger ledger) {
        Maintenance maintenance = new Maintenance(ledger);
        maintenance.staff();
        maintenance.tick("clock", Duration.ofSeconds(1), ledger.clock()::tend);
        maintenance.tick("discover", Duration.ofMillis(500), () -> {
            maintenance.staff();
            ledger.discover();
        });
        maintenance.tick("migrate", Duration.ofSeconds(10), ledger::migrate);
        maintenance.tick("sleep", Duration.ofSeconds(1), maintenance::putIdleTablesToSleep);
        maintenance.tick("schedule", Duration.ofMillis(500), () -> {
            if (!maintenance.isStoreCrowded()) {
                IoClass.UPKEEP.run(ledger.schedule()::step);
            }
        });
        maintenance.tick("failover", Duration.ofMillis(100), () -> {
            ledger.probeStore();
            maintenance.watchOrphans();
        });
        maintenance.tick("contact", Duration.ofMillis(100), ledger::checkContact);
        maintenance.tick("roster", Duration.ofMillis(250), ledger.members()::tend);
        maintenance.tick("greet", Duration.ofMillis(130), ledger.members()::greet);
        maintenance.tick("ballast", Duration.ofMillis(500), () -> IoClass.UPKEEP.run(ledger::restoreBallast));
        if (Rehearsals.areWorthwhile()) {
            Rehearsals rehearsals = new Rehearsals(maintenance.tables, ledger.planner(), Rehearsals.FEWEST_FILES);
            maintenance.tick("rehearse", Duration.ofSeconds(1), () -> rehearsals.runIfDue(maintenance::pause));
        }
        return maintenance;
    }

    /** Work that is cut off leaves only objects that cleanup deletes. */
    @Override
    public void close() {
        stop.countDown();
        long deadline = platform.nanoTime() + STOP_WITHIN.toNanos();
        try {
            for (Thread thread : threads) {
                TimeUnit.NANOSECONDS.timedJoin(thread, deadline - platform.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Gives each kind a thread for each table, up to its limit. */
    private void staff() {
        for (int count = Math.max(1, tables.count()); tablesStaffed < count; tablesStaffed++) {
            for (Kind kind : kinds) {
                if (tablesStaffed < kind.mostThreads) {
                    Duration pause = tablesStaffed == 0
                            ? kind.pause
                            : Collections.max(List.of(kind.pause, SHORTEST_HELPER_PAUSE));
                    TablesToVisit toVisit = new TablesToVisit(tables, platform);
                    loop(kind.name, pause, () -> kind.rounds.visit(whileWanted(kind, toVisit.next())));
                }
            }
        }
    }

    /** Among many tables, work that can wait stops while calls queue for the store. Its requests would stand before commits. */
    private Iterable<OpenTable> whileWanted(Kind kind, Collection<OpenTable> round) {
        if (!MADE_UP_LATER.contains(kind.name) || tables.areFewAwake()) {
            return round;
        }
        // The large ones must keep up.
        return () -> round.stream()
                .filter(table -> !isStoreCrowded() || table.isLarge() || kind.name.equals("follow"))
                .iterator();
    }

    /** Following a small table among many only spares its next request some time, and so waits for calmer seconds. */
    private boolean mayFollow(OpenTable table) {
        return tables.areFewAwake()
                || table.isLarge()
                || !(ledger.resources().io().wasShortLately() || isStoreCrowded());
    }

    /** Or about to be, by the takeovers of a lost member's tables. */
    private boolean isStoreCrowded() {
        return ledger.resources().io().isCrowded() || takeovers.availablePermits() < mostTakeovers;
    }

    private void putIdleTablesToSleep() {
        new IdleTables(tables, ledger.schedule())
                .afterRounds(kinds.stream()
                        .filter(kind -> !MADE_UP_LATER.contains(kind.name))
                        .map(Kind::rounds)
                        .toList());
        kinds.forEach(kind -> kind.rounds.keepOnly(tables::isAwake));
    }

    /** A takeover mostly waits for the store, so it takes many at once to be done with hundreds in seconds. */
    private void watchOrphans() {
        List<OpenTable> orphans = new LostMembers(ledger.members(), tables).orphans();
        for (int started = 0; started < orphans.size() / 2 && takeovers.tryAcquire(); started++) {
            platform.startAtOnce(() -> {
                attempt(() -> watching.rounds.visit(orphans));
                takeovers.release();
            });
        }
    }

    /** Among many tables, a small one that is only read needs no sequencer. The schedule finds it one for its upkeep. */
    private Duration watch(OpenTable table) {
        TableState state = table.log().head().peek();
        if (state.sequencer() != null || tables.areFewAwake() || table.isLarge() || UpkeepNeed.hasLeases(state)) {
            table.maintenance().watch();
        }
        return WATCH_EVERY;
    }

    private Duration spread(OpenTable table) {
        ledger.spreading().wakeFollowers(table);
        ledger.spreading().handOverIfMisplaced(table);
        return WATCH_EVERY;
    }

    private Duration follow(OpenTable table) {
        TableLog log = table.log();
        if (!mayFollow(table)) {
            ledger.recheckContact(table);
            return FOLLOW_EVERY;
        }
        long versionBefore = log.head().peek().version();
        if (!table.maintenance().keepUp()) {
            ledger.follow(table);
        }
        TableState state = log.head().peek();
        if (state.version() - versionBefore > MANY_COMMITS && !log.head().leads(state)) {
            return Duration.ZERO;
        }
        if (log.log().hasBeenSilentFor(Duration.ZERO)) {
            return FOLLOW_EVERY;
        }
        long quietMillis = log.nowMillis() - state.timeMillis();
        // At random, so that the looks are spread out, and a store that falls silent is soon noticed.
        long idleMillis = Math.floorMod(
                platform.randomLong(), 2 * IDLE_LOOKS_APART.toMillis() * Math.max(1, tables.awakeCount()));
        return Duration.ofMillis(
                Math.max(FOLLOW_EVERY.toMillis(), Math.min(COMMITS_PER_LOOK * quietMillis, idleMillis)));
    }

    private Kind every(String name, int mostThreads, Duration pause, Consumer<TableMaintenance> work) {
        return kind(name, mostThreads, pause, table -> {
            work.accept(table.maintenance());
            return pause;
        });
    }

    /** {@code work} returns whether there was any. */
    private Kind whileDue(String name, int mostThreads, Duration pause, Predicate<TableMaintenance> work) {
        return kind(name, mostThreads, pause, table -> {
            if (!work.test(table.maintenance())) {
                return pause;
            }
            table.activity().noteUse();
            return Duration.ZERO;
        });
    }

    private Kind kind(String name, int mostThreads, Duration pause, Function<OpenTable, Duration> work) {
        return new Kind(name, mostThreads, pause, new TableScheduler<>(platform::nanoTime, this::quietTime, work));
    }

    private Duration quietTime(OpenTable table) {
        return tables.areFewAwake() ? Duration.ZERO : table.activity().quietTime();
    }

    /** For work that looks out for what other processes do, however quiet the table is here. */
    private Kind punctual(String name, Duration pause, Function<OpenTable, Duration> work) {
        return new Kind(name, 8, pause, new TableScheduler<>(platform::nanoTime, table -> Duration.ZERO, work));
    }

    private void tick(String name, Duration pause, Runnable work) {
        loop(name, pause, () -> {
            work.run();
            return false;
        });
    }

    /** Repeats {@code round}, pausing whenever it found no work. */
    private void loop(String name, Duration pause, BooleanSupplier round) {
        Thread thread = Daemons.named(name, () -> repeat(pause, round));
        threads.add(thread);
        thread.start();
    }

    private void repeat(Duration pause, BooleanSupplier round) {
        boolean worked;
        do {
            worked = attempt(round);
        } while (pause(worked ? Duration.ZERO : pause));
    }

    /** Returns false if the work is to stop. */
    private boolean pause(Duration length) {
        try {
            return !stop.await(length.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private static boolean attempt(BooleanSupplier round) {
        try {
            return round.getAsBoolean();
        } catch (RuntimeException e) {
            LOG.warn("Background work failed: {}", e.getMessage());
            return false;
        } catch (Error e) {
            // Such as a thread that could not be started. No other would take this one's place.
            LOG.error("Background work failed, and will run again: {}", e.toString());
            return false;
        }
    }
}
