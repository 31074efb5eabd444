package dev.ledgerline.core.cluster;

import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.checkpoint.Checkpointer;
import dev.ledgerline.core.cleanup.Cleaner;
import dev.ledgerline.core.commit.Claims;
import dev.ledgerline.core.commit.CommitRequest;
import dev.ledgerline.core.commit.Committer;
import dev.ledgerline.core.compaction.Compactor;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.merge.MergeTracker;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Findings;
import dev.ledgerline.core.state.Identity;
import dev.ledgerline.core.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Everything that a process does for a table during one term as its sequencer. Thread-safe. */
public final class Leader {
    private final TableLog table;
    private final BackgroundJobs jobs;
    private final Committer committer;
    private final MergeTracker merges;
    private final Claims claims;

    public Leader(TableLog table, Planner planner, BackgroundJobs jobs) {
        this.table = table;
        this.jobs = jobs;
        this.committer = new Committer(table, planner, jobs.checkpointer());
        this.merges = new MergeTracker(table, planner, committer);
        this.claims = new Claims(table);
    }

    /** Returns the id of the table that {@code key} has created, now or before. */
    String create(String key, String id, TableDefinition definition, @Nullable Long checkedSlot) {
        long arrivedMillis = table.clock().latestMillis();
        return once(key, id, NameRefusal.ofCreate(table.name(), key), draft -> {
            Identity last = draft.identity();
            if (checkedSlot != null
                    && last != null
                    && last.createdSlot() > checkedSlot
                    && last.mayHaveForgottenKeys()) {
                // Its key may have been pushed out since, so its sender must check its age again.
                throw new NotSequencerException();
            }
            requireRefusalsKeptSince(checkedSlot, draft);
            return List.of(new Entry.Created(id, definition, dateOf(arrivedMillis), key));
        });
    }

    /** Sends a request back to have its age checked again, if a refusal of it may have been pushed out meanwhile. */
    private static void requireRefusalsKeptSince(@Nullable Long checkedSlot, TableState draft) {
        Identity last = draft.identity();
        if (checkedSlot != null && last != null && draft.slot() - 1 > checkedSlot && last.mayHaveForgottenRefusals()) {
            throw new NotSequencerException();
        }
    }

    /** Returns the id of the table that {@code key} has dropped, now or before. */
    String drop(String key, String id, @Nullable Long version, @Nullable Long checkedSlot) {
        String dropped = once(key, id, NameRefusal.ofDrop(table.name(), key, id, version), draft -> {
            table.requireSame(draft, id);
            if (version != null) {
                requireRefusalsKeptSince(checkedSlot, draft);
            }
            return List.of(new Entry.Dropped(key));
        });
        if (!table.head().peek().exists()) {
            jobs.endAfterDrop(table);
        }
        return dropped;
    }

    private String once(String key, String id, NameRefusal refusal, Proposal write) {
        if (refusal.in(table.head().peek()) != null) {
            // Writers that all create their table if it is absent must not make commits wait for an empty log.
            decide(key, refusal, draft -> List.of(), false);
        }
        // Behind a lost drop, a create would leave a void slot of version 0, which misleads a search of the log.
        return Objects.requireNonNullElse(decide(key, refusal, write, true), id);
    }

    /** Returns the table of an earlier write with this key, if any. A refusal is thrown once it is durable. */
    private @Nullable String decide(String key, NameRefusal refusal, Proposal write, boolean opensSlot) {
        AtomicReference<@Nullable String> earlier = new AtomicReference<>();
        AtomicReference<@Nullable LedgerlineException> conflict = new AtomicReference<>();
        long arrivedMillis = table.clock().latestMillis();
        table.sequencer().submit(new Proposal() {
            @Override
            public List<Entry> decide(TableState draft) {
                earlier.set(draft.tableOfKey(key));
                conflict.set(earlier.get() == null ? refusal.in(draft) : null);
                if (conflict.get() != null) {
                    return refusal.isLoggedIn(draft) ? List.of() : List.of(refusal.entry(draft, dateOf(arrivedMillis)));
                }
                return earlier.get() == null ? write.decide(draft) : List.of();
            }

            @Override
            public boolean opensSlot() {
                return opensSlot;
            }
        });
        LedgerlineException refused = conflict.get();
        if (refused != null) {
            throw refused;
        }
        return earlier.get();
    }

    /** By the later of two clocks, since a key that is dated too early makes the older ones seem to be kept too. */
    private long dateOf(long arrivedMillis) {
        return Math.max(arrivedMillis, table.nowMillis());
    }

    Pending<CommitResult> commit(CommitRequest request, @Nullable Findings findings) {
        return committer.begin(request, null, findings);
    }

    long checkpoint(boolean full) {
        return full ? jobs.fullCheckpoint().run() : checkpointer().checkpointNow();
    }

    long term() {
        return table.sequencer().term();
    }

    public Checkpointer checkpointer() {
        return jobs.checkpointer();
    }

    public Compactor compactor() {
        return jobs.compactor();
    }

    public Cleaner cleaner() {
        return jobs.cleaner();
    }

    public MergeTracker merges() {
        return merges;
    }

    Claims claims() {
        return claims;
    }
}
