package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Ballast;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.upkeep.Cleaner;
import dev.ledgerline.core.upkeep.Compactor;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One table's background work, in rounds that never throw. A kind of work that fails rests before it is tried again.
 */
final class Chores {
    private static final Logger LOG = LoggerFactory.getLogger(Chores.class);
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);
    private static final Duration CHECK_ROOT_EVERY = Duration.ofSeconds(30);

    private final Store root;
    private final TableLog table;
    private final Desks desks;
    private final Router router;
    private final Feed feed;
    private final Recovery recovery;
    private final RunKeeper keeper;
    private final boolean hasPeers;
    private final SequencerWatch watch;
    private final Map<String, Long> notBeforeNanos = new ConcurrentHashMap<>();
    private final AtomicLong failedRounds = new AtomicLong();

    Chores(
            Store root,
            TableLog table,
            Desks desks,
            Router router,
            Feed feed,
            Recovery recovery,
            RunKeeper keeper,
            Peers peers) {
        this.root = root;
        this.table = table;
        this.desks = desks;
        this.router = router;
        this.feed = feed;
        this.recovery = recovery;
        this.keeper = keeper;
        this.hasPeers = !peers.self().isEmpty();
        this.watch = new SequencerWatch(table, router, peers);
    }

    /** Returns whether there was work. */
    boolean checkpoint() {
        return ifLeading("checkpoint", desk -> desk.checkpointer().runDue());
    }

    /** Returns whether there was work. */
    boolean compact(Compactor.Lane lane) {
        return ifLeading("compaction " + lane, desk -> desk.compactor().runDue(lane));
    }

    /** Returns whether there was work. */
    boolean warm(RunKeeper.Lane lane) {
        return round("warming " + lane, () -> keeper.runDue(lane));
    }

    /** Keeps up with the log, so that the next request finds little to catch up on. */
    void follow() {
        round("following", () -> {
            feed.retry();
            TableState state = table.head().current();
            // Only the sequencer can publish a way around damage.
            if (state.upkeep().hasDiverged() && hasPeers) {
                router.takeOver(state);
            }
            return true;
        });
    }

    void tend() {
        ifLeading("merge upkeep", desk -> {
            desk.merges().tend(keeper::hasResult);
            return true;
        });
    }

    void watch() {
        round("takeover", () -> Ballast.forTakeover(root).releasingOnFailure(() -> {
            watch.look();
            table.takeover().renewIfUnmarked();
            return true;
        }));
    }

    void clean() {
        TableState state = table.head().peek();
        if (state.identity() != null) {
            ifLeading("cleanup", desk -> {
                rest("cleanup", Cleaner.period(state.definition()));
                return Ballast.forFreeing(root).releasingOnFailure(() -> {
                    desk.cleaner().run();
                    return true;
                });
            });
            ifLeading("check of the newest root", desk -> {
                rest("check of the newest root", CHECK_ROOT_EVERY);
                desk.checkpointer().replaceLostRoot();
                return true;
            });
        }
    }

    TableStatus status() {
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
                failedRounds.get());
    }

    private boolean ifLeading(String kind, Predicate<Desk> work) {
        Desk desk = desks.current();
        return desk != null && round(kind, () -> work.test(desk));
    }

    private boolean round(String kind, Supplier<Boolean> work) {
        Long notBefore = notBeforeNanos.get(kind);
        if (notBefore != null && table.storage().platform().nanoTime() - notBefore < 0) {
            return false;
        }
        try {
            return recovery.around(work);
        } catch (NotSequencerException e) {
            return false;
        } catch (RuntimeException e) {
            failedRounds.incrementAndGet();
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

    private void rest(String kind, Duration period) {
        notBeforeNanos.put(kind, table.storage().platform().nanoTime() + period.toNanos());
    }
}
