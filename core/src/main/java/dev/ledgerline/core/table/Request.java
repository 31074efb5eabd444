package dev.ledgerline.core.table;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.commit.CommitRequest;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.snapshot.Findings;
import dev.ledgerline.core.upkeep.Compactor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What only a table's sequencer can do. Each is safe to carry out twice, and most are answered with one number. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
sealed interface Request {
    /** The answer where there is no version or task to give. */
    long NOTHING = -1;

    /** A number, and the compaction that was handed out or the run that is shown, if any. */
    record Answer(
            long number, @Nullable RunId job, @Nullable RunRef run) {
        static Answer of(long number) {
            return new Answer(number, null, null);
        }
    }

    Answer answer(Desk desk);

    /** The same without its shortcuts, which earlier releases cannot decode. */
    default Request plain() {
        return this;
    }

    record Create(String id, TableDefinition definition) implements Request {
        @Override
        public Answer answer(Desk desk) {
            desk.create(id, definition);
            return Answer.of(0);
        }
    }

    record Drop(String id) implements Request {
        @Override
        public Answer answer(Desk desk) {
            desk.drop(id);
            return Answer.of(NOTHING);
        }
    }

    record Commit(CommitRequest commit, @Nullable Findings findings) implements Request {
        Commit(CommitRequest commit) {
            this(commit, null);
        }

        @Override
        public Answer answer(Desk desk) {
            return Answer.of(desk.commit(commit, findings));
        }

        @Override
        public Request plain() {
            return new Commit(commit, null);
        }
    }

    record Checkpoint(boolean full) implements Request {
        @Override
        public Answer answer(Desk desk) {
            return Answer.of(desk.checkpoint(full));
        }
    }

    record OpenMerge(Entry.MergeOpened merge) implements Request {
        @Override
        public Answer answer(Desk desk) {
            desk.merges().open(merge);
            return Answer.of(NOTHING);
        }
    }

    record CommitMerge(RunId id, @Nullable Findings findings) implements Request {
        @Override
        public Answer answer(Desk desk) {
            return Answer.of(desk.merges().commit(id, findings));
        }

        @Override
        public Request plain() {
            return new CommitMerge(id, null);
        }
    }

    record AbandonMerge(RunId id) implements Request {
        @Override
        public Answer answer(Desk desk) {
            desk.merges().abandon(id);
            return Answer.of(NOTHING);
        }
    }

    record TakeLease(RunId merge) implements Request {
        @Override
        public Answer answer(Desk desk) {
            Integer task = desk.merges().lease(merge);
            return Answer.of(task == null ? NOTHING : task);
        }
    }

    record TakeCompaction() implements Request {
        @Override
        public Answer answer(Desk desk) {
            return new Answer(0, desk.compactor().offers().take(), null);
        }
    }

    record Preview(
            String coordinator,
            Compactor.Lane lane,
            @Nullable RunId ready) implements Request {
        @Override
        public Answer answer(Desk desk) {
            return new Answer(0, null, desk.compactor().previews(lane).visit(coordinator, ready));
        }
    }

    /** Answered with {@link #NOTHING} if there is no such merge or compaction. */
    record RenewLease(RunId id, int task) implements Request {
        @Override
        public Answer answer(Desk desk) {
            return Answer.of(
                    desk.merges().renew(id, task) || desk.compactor().offers().renew(id) ? task : NOTHING);
        }
    }

    record MakeClaim(List<RunId> consumed, @Nullable RunRef dead) implements Request {
        @Override
        public Answer answer(Desk desk) {
            desk.claims().claim(consumed, dead);
            return Answer.of(NOTHING);
        }
    }

    /** Answered with {@link #NOTHING} if there is nothing left to delete. */
    record ShareClaim(RunId id) implements Request {
        @Override
        public Answer answer(Desk desk) {
            return Answer.of(desk.claims().share(id) ? 0 : NOTHING);
        }
    }

    record FinishClaim(RunId id) implements Request {
        @Override
        public Answer answer(Desk desk) {
            desk.claims().finish(id);
            return Answer.of(NOTHING);
        }
    }
}
