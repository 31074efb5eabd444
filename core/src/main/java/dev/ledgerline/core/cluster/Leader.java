package dev.ledgerline.core.cluster;

import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Rename;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.checkpoint.Checkpointer;
import dev.ledgerline.core.upkeep.cleanup.Cleaner;
import dev.ledgerline.core.upkeep.cleanup.Pins;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.fill.KeyFiller;
import dev.ledgerline.core.upkeep.indexing.IndexUpkeep;
import dev.ledgerline.core.upkeep.job.Grant;
import dev.ledgerline.core.upkeep.job.JobBoard;
import dev.ledgerline.core.upkeep.pack.Packer;
import dev.ledgerline.core.write.commit.Claims;
import dev.ledgerline.core.write.commit.CommitRequest;
import dev.ledgerline.core.write.commit.Committer;
import dev.ledgerline.core.write.commit.Erasures;
import dev.ledgerline.core.write.commit.SpareKeeping;
import dev.ledgerline.core.write.merge.MergeTracker;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Everything that a process does for a table during one term as its sequencer. Thread-safe. */
public final class Leader {
    private final TableLog table;
    private final BackgroundJobs jobs;
    private final Committer committer;
    private final MergeTracker merges;
    private final Claims claims;
    private final Pins pins;
    private final FindingsCount findingsCount;

    public Leader(TableLog table, Planner planner, BackgroundJobs jobs, FindingsCount findingsCount) {
        this.table = table;
        this.jobs = jobs;
        this.committer = new Committer(table, planner, jobs.checkpointer());
        this.merges = new MergeTracker(table, planner, committer);
        this.claims = new Claims(table);
        this.pins = new Pins(table);
        this.findingsCount = findingsCount;
    }

    /** Begins a log that nobody else knows of yet. */
    void create(String key, String id, TableDefinition definition) {
        // By the later of two clocks, like a commit.
        long timeMillis = Math.max(table.clock().latestMillis(), table.nowMillis());
        Entry created = new Entry.Created(id, definition, timeMillis, key);
        table.sequencer().submit(draft -> draft.exists() ? List.of() : List.of(created));
    }

    void seal(Request.Seal seal) {

        table.sequencer().submit(new Proposal() {
            @Override
            public List<Entry> decide(TableState draft) {
                requireSealable(draft, seal);
                CatalogRecord next = seal.successor();
                return List.of(next.departure() == null ? new Entry.Sealed(next) : new Entry.Renamed(next));
            }

            /** Whoever finds a seal then has no commit to serve that the sequencer has yet to confirm. */
            @Override
            public boolean opensSlot() {
                return true;
            }
        });
    }

    void abdicate(Entry.Fence next) {
        table.takeover().abdicate(table.sequencer(), next);
    }

    void cancelRenames() {
        table.sequencer().submit(draft -> List.of(new Entry.RenamesCancelled()));
    }

    void keepSpares(String tableId, @Nullable Long sparedVersion) {
        if (sparedVersion == null) {
            SpareKeeping.endIfEmpty(table, tableId);
        } else {
            SpareKeeping.begin(table, tableId, sparedVersion);
        }
    }

    private void requireSealable(TableState draft, Request.Seal seal) {
        CatalogRecord own = table.binding().record();
        // The table may have left this name and come back.
        if ((own != null && !seal.successor().follows(own))
                || !Objects.equals(draft.exists() ? draft.id() : null, seal.tableId())) {
            throw LedgerlineException.notFound("The table " + table.name() + " was dropped. Nothing was written.");
        }
        Rename rename = seal.successor().departure();
        if (rename != null && rename.seenSlot() < draft.naming().cancelledSlot()) {
            throw LedgerlineException.conflict(
                    "Another request has claimed a name that was reserved for %s, which was not renamed. To try anew, give it another key."
                            .formatted(table.name()),
                    draft.version());
        }
        Long exact = seal.version();
        if (draft.exists()
                && (draft.version() > seal.highestVersion() || (exact != null && exact != draft.version()))) {
            throw LedgerlineException.conflict(
                    "The table %s has reached version %d meanwhile, and is left as it is."
                            .formatted(table.name(), draft.version()),
                    draft.version());
        }
    }

    Pending<CommitResult> commit(CommitRequest request, @Nullable Findings findings) {
        if (findings != null && findings.alsoAsked() != null) {
            findingsCount.noteUsed();
        } else if (findings != null) {
            findingsCount.noteLost();
        }
        return committer.begin(request, null, findings);
    }

    long checkpoint(boolean full) {
        return full ? jobs.fullCheckpoint().run() : checkpointer().checkpointNow();
    }

    long term() {
        return table.sequencer().term();
    }

    /** A task for a worker. Merges come first, since someone is waiting for them, but packing keeps one worker. */
    Optional<Grant> lease() {
        return packer().isOverdue()
                ? board().take().or(merges::lease)
                : merges.lease().or(board()::take);
    }

    /** Returns whether there is such a task. */
    boolean renew(RunId job, int task) {
        return board().renew(job) || merges.renew(job, task);
    }

    public IndexUpkeep indexing() {
        return jobs.indexing();
    }

    public JobBoard board() {
        return jobs.board();
    }

    public Checkpointer checkpointer() {
        return jobs.checkpointer();
    }

    public Compactor compactor() {
        return jobs.compactor();
    }

    public KeyFiller keyFiller() {
        return jobs.keyFiller();
    }

    public Packer packer() {
        return jobs.packer();
    }

    /** Returns the version that is held, or {@link Request#NOTHING} during packing's turn. */
    long hold(String tableId, String id) {
        TableState state = table.head().peek();
        return state.pin(id).isPresent() || packer().turn().admitsHold(state)
                ? pins.pin(tableId, id, true)
                : Request.NOTHING;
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

    Erasures erasures(String tableId) {
        return new Erasures(table, tableId);
    }

    public Pins pins() {
        return pins;
    }
}
