package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.run.RunId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The kind of a {@link CommitRequest}, with what only that kind has. */
public sealed interface Write {
    /** What the log and the history call it. */
    default CommitKind kind() {
        return CommitKind.COMMIT;
    }

    /** The change of the table's definition that comes with it. */
    default @Nullable TableChange alteration() {
        return null;
    }

    /** The merge that it ends. */
    default @Nullable RunId merge() {
        return null;
    }

    /** The id of the columns by which a coordinator read its lines. The table may have others by now. */
    default @Nullable Integer schemaId() {
        return null;
    }

    /** Lines of actions, of which a coordinator has made runs that no other commit can have. */
    record Lines(@Override Integer schemaId) implements Write {}

    /**
     * Runs that the sender has made.
     *
     * @param inlineIds the ids that its inline runs had in a client's handle, if it had any
     */
    record Handle(@Nullable List<RunId> inlineIds) implements Write {}

    /** An append by one of Iceberg's writers. */
    record Stock(StockAppend append) implements Write {}

    record Merge(@Override RunId merge) implements Write {
        @Override
        public CommitKind kind() {
            return CommitKind.MERGE;
        }
    }

    record Restore(long version) implements Write {
        @Override
        public CommitKind kind() {
            return CommitKind.RESTORE;
        }
    }

    record Alter(@Override TableChange alteration) implements Write {
        @Override
        public CommitKind kind() {
            return CommitKind.ALTER;
        }
    }

    /** It may remove paths that are not live, to keep the removal records of another log. */
    record Import(@Override @Nullable TableChange alteration) implements Write {
        @Override
        public CommitKind kind() {
            return CommitKind.IMPORT;
        }
    }

    /** A write without its actions. It gets the objection, unless it is a repeat. */
    record Objected(
            Objection objection,
            @Override @Nullable RunId merge,
            @Override @Nullable Integer schemaId) implements Write {}
}
