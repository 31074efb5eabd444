package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.cluster.CurrentLeader;
import dev.ledgerline.core.cluster.FindingsCount;
import dev.ledgerline.core.cluster.Leader;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.Recovery;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Ballast;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.upkeep.cleanup.Cleaner;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.erasure.MissedErasures;
import dev.ledgerline.core.upkeep.prefetch.IndexReporter;
import dev.ledgerline.core.upkeep.prefetch.RunKeeper;
import dev.ledgerline.core.upkeep.vacuum.Vacuum;
import dev.ledgerline.core.upkeep.vacuum.VacuumSchedule;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One table's background work, in rounds that never throw. A kind of work that fails rests before it is tried again.
 */
final class TableMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(TableMaintenance.class);
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);
    private static final Duration AUDITS_APART = Duration.ofSeconds(2);
    private static final Duration IDLE_AUDITS_APART = Duration.ofSeconds(10);
    private static final Duration MOVING_WITHIN = Duration.ofMillis(500);
    private static final Duration CHECK_ROOT_EVERY = Duration.ofSeconds(30);
    private static final Duration ABANDONED_AFTER = Duration.ofMinutes(5);
    private static final Duration QUIET_FOR_HANDOVER = Duration.ofMillis(500);
    private static final Duration HANDOVERS_APART = Duration.ofMinutes(1);

    private final Store root;
    private final TableLog table;
    private final CurrentLeader currentLeader;
    private final Router router;
    private final Feed feed;
    private final Recovery recovery;
    private final RunKeeper keeper;
    private final IndexReporter reporter;
    private final MissedErasures missedErasures;
    private final boolean hasPeers;
    private final Activity activity;
    private final Lock auditing;
    private final AtomicInteger leadersRounds = new AtomicInteger();
    private final Map<String, Long> notBeforeNanos = new ConcurrentHashMap<>();
    private final AtomicLong failedRounds = new AtomicLong();

    /** Where the log stood when a takeover last found the store full. */
    private volatile long fullAtSlot = Long.MIN_VALUE;

    private volatile long keptUpSlot = -1;
    private volatile long auditedSlot = -1;
    private volatile long auditedNanos;
    private volatile boolean hasSlept;

    TableMaintenance(
            Store root,
            TableLog table,
            CurrentLeader currentLeader,
            Router router,
            Feed feed,
            Recovery recovery,
            RunKeeper keeper,
            IndexReporter reporter,
            Peers peers,
            Activity activity) {
        this.activity = activity;
        this.auditing = table.storage().platform().newLock();
        this.root = root;
        this.table = table;
        this.currentLeader = currentLeader;
        this.router = router;
        this.feed = feed;
        this.recovery = recovery;
        this.keeper = keeper;
        this.reporter = reporter;
        this.missedErasures = new MissedErasures(table);
        this.hasPeers = !peers.self().isEmpty();
        this.auditedNanos = table.storage().platform().nanoTime();
    }

    /** Returns whether there was work. */
    boolean checkpoint() {
        return ifLeading("checkpoint", leader -> leader.checkpointer().runDue());
    }

    /** Returns whether there was work. */
    boolean compact(Compactor.Size lane) {
        return ifLeading("compaction " + lane, leader -> leader.compactor().runDue(lane));
    }

    /** Returns whether there was work. */
    boolean warm(RunKeeper.Kind lane) {
        return round("warming " + lane, () -> keeper.runDue(lane));
    }

    /** Returns whether there was work. */
    boolean fillKeys() {
        return ifLeading("filling of keys", leader -> leader.keyFiller().runDue());
    }

    /** Returns whether there was work. */
    boolean index() {
        return ifLeading("indexing", leader -> leader.indexing().runDue());
    }

    /** Returns whether there was work. */
    boolean pack() {
        return ifLeading("packing", leader -> IoClass.UPKEEP.call(leader.packer()::runDue));
    }

    void vacuum() {
        TableState state = table.head().peek();
        if (VacuumSchedule.dueMillis(state).orElse(Long.MAX_VALUE) <= table.nowMillis() && !isResting("next vacuum")) {
            ifLeading("vacuum", leader -> {
                Vacuum vacuum = new Vacuum(table, table.dataFiles(), Ballast.forFreeing(root), router, recovery);
                try {
                    return IoClass.UPKEEP
                                    .call(() -> vacuum.run(false, path -> {}))
                                    .files()
                            > 0;
                } finally {
                    // Under a name of its own, since a failure sets a short rest.
                    rest("next vacuum", VacuumSchedule.rest(state.definition()));
                }
            });
        }
    }

    void reportIndexUse() {
        round("report on indexes", () -> {
            reporter.runDue();
            return true;
        });
    }

    /** Keeps up with the log, so that the next request finds little to catch up on. */
    void follow() {
        round("following", () -> {
            feed.retry();
            TableState state = table.served(table.head().current());
            missedErasures.clearIfDue(state);
            // Only the sequencer can publish a way around damage.
            if (state.upkeep().hasDiverged() && hasPeers) {
                router.takeOver(state, "a way around damage must be published");
            }
            return true;
        });
    }

    /**
     * Follows by the sequencer's word alone, and returns whether that will do. It does while the log moves, since each write
     * has asked the store all that a read would.
     */
    boolean keepUp() {
        return round("following", () -> {
            long before = keptUpSlot;
            if (table.log().hasBeenSilentFor(MOVING_WITHIN) || !table.head().keepUp()) {
                return false;
            }
            TableState state = table.served(table.head().peek());
            keptUpSlot = state.slot();
            return !state.upkeep().hasDiverged()
                    && (state.slot() != before || table.head().sinceLastMove().compareTo(MOVING_WITHIN) < 0);
        });
    }

    void tendMilestones() {
        table.takeover().tendMilestones();
    }

    void recordMilestone() {
        table.takeover().recordMilestone();
    }

    /** Looks for lost slots, if it is time to. However many logs stand still, few are audited each second. */
    void audit(int openTables, boolean areFewAwake) {
        TableState state = table.head().peek();
        // Where listings cost, a follower leaves it to the sequencer, whose findings end the term.
        boolean isUrgent = state.slot() != auditedSlot
                && ((areFewAwake && !root.isRemote()) || table.head().leads(state));
        auditEvery(isUrgent ? AUDITS_APART : idleAuditsApart(openTables));
    }

    private static Duration idleAuditsApart(int openTables) {
        return IDLE_AUDITS_APART.multipliedBy(1 + openTables / 10);
    }

    private void auditEvery(Duration period) {
        long slot = table.head().peek().slot();
        long nowNanos = table.storage().platform().nanoTime();
        if (slot >= 0 && nowNanos - auditedNanos >= period.toNanos()) {
            round("audit", () -> {
                table.head().auditAsUsual();
                return true;
            });
            // Only now, so that a request which wakes the table does not pass an audit that is under way.
            auditedSlot = slot;
            auditedNanos = nowNanos;
            ifLeading("catalog upkeep", leader -> {
                table.binding().renewRecord();
                return true;
            });
        }
    }

    /** Makes up for an audit that fell due while the table slept, so that no request is answered which that would have stopped. */
    void auditAfterSleep(int openTables) {
        if (hasSlept) {
            LockWaits.await(auditing, "checking the log");
            try {
                if (hasSlept) {
                    auditEvery(idleAuditsApart(openTables));
                    hasSlept = false;
                }
            } finally {
                auditing.unlock();
            }
        }
    }

    /** Whether it is waiting for something that no request will announce. Reads nothing. */
    boolean mustStayAwake() {
        Leader leader = currentLeader.current();
        return UpkeepNeed.hasLeases(table.head().peek())
                || leadersRounds.get() > 0
                || (leader != null && leader.board().hasOffers())
                || table.leadership().hasBeenStuckFor(Duration.ZERO)
                || table.log().hasBeenSilentFor(Duration.ZERO);
    }

    void noteSleep() {
        hasSlept = true;
        activity.noteSleep();
    }

    /** For upkeep that is due. A stranger that has committed lately, and since this process began, may be at work behind a partition. */
    void leadIfAbandoned(long processStartMillis) {
        long latelyMillis = Math.max(processStartMillis, table.nowMillis() - ABANDONED_AFTER.toMillis());
        TableState state = table.head().peek();
        if (hasPeers && state.exists() && (state.sequencer() == null || state.timeMillis() < latelyMillis)) {
            takeOver(() -> router.takeOver(state, "its upkeep is due"));
        }
    }

    /** Only between commits, and while none of its work would be lost. */
    void handOverIfQuiet() {
        if (!mustStayAwake() && table.head().sinceLastMove().compareTo(QUIET_FOR_HANDOVER) >= 0) {
            ifLeading("handover", leader -> {
                rest("handover", HANDOVERS_APART);
                router.handOver();
                return true;
            });
        }
    }

    void tend() {
        ifLeading("merge upkeep", leader -> {
            leader.merges().tend();
            return true;
        });
        ifLeading("pin upkeep", leader -> {
            leader.pins().tend();
            return true;
        });
    }

    void watch() {
        takeOver(() -> {
            router.watch();
            table.takeover().renewIfDue();
        });
    }

    private void takeOver(Runnable attempt) {
        round("takeover", () -> {
            // The fences of many tables would use up the room that an operator has just made for one.
            if (table.head().peek().slot() == fullAtSlot && !Ballast.isRoomSpare(root)) {
                rest("takeover", REST_AFTER_FAILURE);
                return false;
            }
            try {
                attempt.run();
                return true;
            } catch (LedgerlineException e) {
                if (StoreException.tellsOfFullStore(e)) {
                    fullAtSlot = table.head().peek().slot();
                }
                Ballast.forTakeover(root).releaseAfter(e);
                throw e;
            }
        });
    }

    void clean() {
        TableState state = table.head().peek();
        if (state.exists()) {
            ifLeading("cleanup", leader -> {
                rest("cleanup", Cleaner.period(state.definition()));
                return Ballast.forFreeing(root).releasingOnFailure(() -> {
                    leader.cleaner().run();
                    return true;
                });
            });
            ifLeading("check of the newest root", leader -> {
                rest("check of the newest root", CHECK_ROOT_EVERY);
                leader.checkpointer().replaceLostRoot();
                return true;
            });
        }
    }

    boolean isFilled() {
        return !table.head().peek().exists() || keeper.isFilled();
    }

    TableStatus status(FindingsCount findings) {
        TableState state = table.head().peek();
        return new TableStatus(
                table.name(),
                state.version(),
                state.files().liveFiles(),
                state.upkeep().checkpointVersion(),
                state.definition().checkpointInterval(),
                state.files().runs().size(),
                keeper.coldRows(state),
                state.merges().size(),
                state.sequencerAddress(),
                table.head().leads(state),
                table.leadership().terms(),
                failedRounds.get(),
                findings.used(),
                findings.lost());
    }

    private boolean ifLeading(String kind, Predicate<Leader> work) {
        Leader leader = currentLeader.current();
        if (leader == null) {
            return false;
        }
        leadersRounds.incrementAndGet();
        try {
            return round(kind, () -> work.test(leader));
        } finally {
            leadersRounds.decrementAndGet();
        }
    }

    private boolean round(String kind, Supplier<Boolean> work) {
        if (isResting(kind)) {
            return false;
        }
        try {
            return recovery.around(work);
        } catch (NotSequencerException | TableEndedException e) {
            return false;
        } catch (RuntimeException e) {
            failedRounds.incrementAndGet();
            if (currentLeader.current() != null) {
                activity.noteUse();
            }
            rest(kind, REST_AFTER_FAILURE);
            LOG.warn(
                    "The {} of {} failed: {}",
                    kind,
                    table.name(),
                    e.getMessage(),
                    e instanceof LedgerlineException ? null : e);
            return false;
        }
    }

    private boolean isResting(String kind) {
        Long notBefore = notBeforeNanos.get(kind);
        return notBefore != null && table.storage().platform().nanoTime() - notBefore < 0;
    }

    private void rest(String kind, Duration period) {
        notBeforeNanos.put(kind, table.storage().platform().nanoTime() + period.toNanos());
    }
}
