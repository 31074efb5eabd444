package dev.ledgerline.core.cluster;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.KeyProgress;
import dev.ledgerline.api.UpkeepStatus;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.ForgottenPaths;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.job.Grant;
import dev.ledgerline.core.write.commit.CommitRequest;
import dev.ledgerline.core.write.commit.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What only a table's sequencer can do. Each is safe to carry out twice, and most are answered with one number. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Request {
    /** The answer where there is no version or task to give. */
    long NOTHING = -1;

    /** A number, and the merge, run or task that the request was about, if any, and whether a commit was skipped. */
    record Answer(
            long number,
            @Nullable RunId job,
            @Nullable RunRef run,
            boolean skipped,
            @Nullable Grant grant,
            @Nullable KeyProgress progress,
            @Nullable UpkeepStatus upkeep) {
        public Answer(long number, @Nullable RunId job, @Nullable RunRef run, boolean skipped) {
            this(number, job, run, skipped, null, null, null);
        }

        static Answer of(long number) {
            return new Answer(number, null, null, false);
        }

        static Answer of(CommitResult commit) {
            return new Answer(commit.version(), null, null, commit.skipped());
        }

        static Answer of(boolean isDone) {
            return of(isDone ? 0 : NOTHING);
        }

        static Answer ofJob(@Nullable RunId job) {
            return new Answer(0, job, null, false);
        }
    }

    Answer answer(Leader leader);

    /** Like {@link #answer}. A kind that comes in crowds leaves its wait for the log to the caller. */
    default Pending<Answer> begin(Leader leader) {
        return Pending.done(answer(leader));
    }

    /** Whether it is carried out so quickly that others can share its call. */
    default boolean isQuick() {
        return false;
    }

    /** The same request, whose age was found safe as of {@code slot}. */
    default Request checkedAt(long slot) {
        return this;
    }

    /** The same for a delivery that may not be the only one to land. */
    default Request repeatedAt(long slot) {
        return checkedAt(slot);
    }

    /** For a log that is being prepared. */
    record Create(String key, String id, TableDefinition definition) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.create(key, id, definition);
            return Answer.of(0);
        }
    }

    /**
     * Ends the log. A repeat is told that it has ended, and the catalog tells by whom.
     *
     * @param tableId null for a log of format 1 or 2 whose last table was dropped
     * @param version if given, it conflicts unless the table is at that one
     * @param highestVersion it conflicts if the table has passed that one
     */
    record Seal(
            CatalogRecord successor,
            @Nullable String tableId,
            @Nullable Long version,
            long highestVersion) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.seal(this);
            return Answer.of(NOTHING);
        }
    }

    /** From an heir, which the sequencer has asked to take over. Only in format 5. */
    record Abdicate(Entry.Fence next) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.abdicate(next);
            return Answer.of(NOTHING);
        }
    }

    record CancelRenames() implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.cancelRenames();
            return Answer.of(NOTHING);
        }
    }

    /** All imported files of {@code sparedVersion} have spares. Null ends the keeping in an empty table. */
    record KeepSpares(String tableId, @Nullable Long sparedVersion) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.keepSpares(tableId, sparedVersion);
            return Answer.of(NOTHING);
        }
    }

    record Commit(CommitRequest commit, @Nullable Findings findings) implements Request {
        public Commit(CommitRequest commit) {
            this(commit, null);
        }

        @Override
        public boolean isQuick() {
            return commit.write() instanceof Write.Lines
                    && commit.options().readVersion() == null
                    && commit.change().runs().allMatch(RunRef::isInline);
        }

        @Override
        public Request checkedAt(long slot) {
            // A key that was minted here has no other copy yet.
            return commit.options().idempotencyKey() == null ? this : repeatedAt(slot);
        }

        @Override
        public Request repeatedAt(long slot) {
            return new Commit(commit.checkedAt(slot), findings);
        }

        @Override
        public Answer answer(Leader leader) {
            return begin(leader).finish();
        }

        @Override
        public Pending<Answer> begin(Leader leader) {
            return leader.commit(commit, findings).map(Answer::of);
        }
    }

    record Checkpoint(boolean full) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.checkpoint(full));
        }
    }

    record OpenMerge(
            String tableId,
            Entry.MergeOpened merge,
            @Nullable Long checkedSlot) implements Request {
        public OpenMerge(String tableId, Entry.MergeOpened merge) {
            this(tableId, merge, null);
        }

        @Override
        public Request checkedAt(long slot) {
            return new OpenMerge(tableId, merge, slot);
        }

        @Override
        public Answer answer(Leader leader) {
            return Answer.ofJob(leader.merges().open(tableId, merge, checkedSlot));
        }
    }

    record CommitMerge(
            RunId id, CommitOptions stated, @Nullable Long gathered) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.merges().commit(id, stated, gathered));
        }
    }

    record AbandonMerge(String tableId, RunId id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.merges().abandon(tableId, id);
            return Answer.of(NOTHING);
        }
    }

    /** The columns whose indexes a coordinator's plans have searched, and those whose they have lacked. */
    record NoteIndexUse(List<String> used, List<String> missed) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.indexing().noteUse(used, missed);
            return Answer.of(NOTHING);
        }
    }

    record TakeLease() implements Request {
        @Override
        public Answer answer(Leader leader) {
            return new Answer(0, null, null, false, leader.lease().orElse(null), null, null);
        }
    }

    record Preview(
            String coordinator,
            Compactor.Size lane,
            @Nullable RunId ready) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return new Answer(0, null, leader.compactor().previews(lane).visit(coordinator, ready), false);
        }
    }

    /** Answered with {@link #NOTHING} if there is no such merge or job. */
    record RenewLease(RunId id, int task) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.renew(id, task) ? task : NOTHING);
        }
    }

    record TellKeyProgress() implements Request {
        @Override
        public Answer answer(Leader leader) {
            return new Answer(0, null, null, false, null, leader.keyFiller().progress(), null);
        }
    }

    /** Answered with the time by which the sequencer judges what has expired. */
    record TellTime() implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.claims().nowMillis());
        }
    }

    record MakeClaim(List<RunId> consumed, @Nullable RunRef dead) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.claims().claim(consumed, dead);
            return Answer.of(NOTHING);
        }
    }

    record AddTombstone(List<RunId> replaced, Claim tombstone) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.claims().addTombstone(replaced, tombstone);
            return Answer.of(NOTHING);
        }
    }

    record ForgetTombstones(List<RunId> tombstones, ForgottenPaths paths) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.claims().forget(tombstones, paths);
            return Answer.of(NOTHING);
        }
    }

    /** Answered with {@link #NOTHING} if there is nothing left to delete. */
    record ShareClaim(RunId id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.claims().share(id) ? 0 : NOTHING);
        }
    }

    record FinishClaim(RunId id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.claims().finish(id);
            return Answer.of(NOTHING);
        }
    }

    /** This and the next five are the steps of {@link Erasures}. One that is not taken is answered with {@link #NOTHING}. */
    record GiveUpEarlier(String tableId) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.erasures(tableId).giveUpEarlier());
        }
    }

    record Expire(String tableId, long version) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.erasures(tableId).expire(version).orElse(NOTHING));
        }
    }

    record Conceal(String tableId, List<RunId> replaced, List<Claim> concealed) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.erasures(tableId).conceal(replaced, concealed));
        }
    }

    record ReplaceKeys(String tableId, RunId replaced, DatedRun keys) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.erasures(tableId).replaceKeys(replaced, keys));
        }
    }

    record RaiseHorizon(String tableId, long slot) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.erasures(tableId).raiseHorizon(slot));
        }
    }

    record RaiseFloor(String tableId, long slot, long version) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.erasures(tableId).raiseFloor(slot, version));
        }
    }

    /** Answered with the pin's version. */
    record Pin(String tableId, String id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.pins().pin(tableId, id, false));
        }
    }

    /** Answered with the hold's version, or with {@link #NOTHING} during packing's turn. */
    record Hold(String tableId, String id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.hold(tableId, id));
        }
    }

    /** Answered with {@link #NOTHING} if it is the writers' turn. */
    record TakeTurn(String id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.packer().turn().take(id) ? 0 : NOTHING);
        }
    }

    record EndTurn(String id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.packer().turn().end(id);
            return Answer.of(NOTHING);
        }
    }

    record TellUpkeep() implements Request {
        @Override
        public Answer answer(Leader leader) {
            return new Answer(0, null, null, false, null, null, leader.packer().status());
        }
    }

    record RenewPin(String tableId, String id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            return Answer.of(leader.pins().renew(tableId, id));
        }
    }

    record ReleasePin(String tableId, String id) implements Request {
        @Override
        public Answer answer(Leader leader) {
            leader.pins().release(tableId, id);
            return Answer.of(NOTHING);
        }
    }
}
