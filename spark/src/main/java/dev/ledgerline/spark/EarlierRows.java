package dev.ledgerline.spark;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the running statement for rows that were made before it, where the plan does not show what they rest on.
 *
 * <p>Untraced rows may or may not come from the target. Keeping what was written since would be wrong for new rows, and
 * removing it for old ones, so the statement is refused.
 */
final class EarlierRows {
    private final TableRef table;
    private final TableMemory memory;
    private final List<TableMemory.Held> looks;

    /** @param table at the version whose files the statement replaces */
    EarlierRows(TableRef table) {
        this.table = table;
        this.memory = Provenance.memory(table);
        this.looks = memory.use(RunningStatement.untraced(table));
    }

    /** For a statement that keeps appended rows, or has read them. */
    void requireUnchanged() {
        for (TableMemory.Held held : looks) {
            Predicate<CommitInfo> counts = countsFor(held.look()).and(commit -> !Changes.isAppend(commit));
            if (Changes.since(held.unchangedUntil, table, counts)
                    .mayTouch(held.look().where())) {
                throw refusal(held.look());
            }
            held.unchangedUntil = Math.max(held.unchangedUntil, table.version());
        }
    }

    /** For a statement that removes the files of {@code where} unread. */
    void requireComplete(@Nullable String where) {
        for (TableMemory.Held held : looks) {
            Changes changes = Changes.since(held.completeUntil, table, countsFor(held.look()));
            if (changes.isEmpty()) {
                held.completeUntil = Math.max(held.completeUntil, table.version());
            } else if (changes.mayTouch(Read.both(where, held.look().where()))) {
                throw refusal(held.look());
            }
        }
    }

    /** A program knows what it has written since it collected rows. It cannot know when an RDD has read its own. */
    private Predicate<CommitInfo> countsFor(Look look) {
        return commit -> look.way() == Source.Way.RDD || !memory.isOwn(commit.version());
    }

    /**
     * An append conflicts on what its rows read, but not with its own application. Once that has removed files, these
     * rows may be the only copy of theirs, so nothing stops them.
     */
    Effect appending() {
        long read = RunningStatement.read(table).map(Read::oldest).orElse(Long.MAX_VALUE);
        if (memory.lastOwnRemoval() > read) {
            return Effect.append();
        }
        Predicate<CommitInfo> counts = commit -> !memory.isOwn(commit.version()) && !Changes.isAppend(commit);
        for (TableMemory.Held held : looks) {
            Look look = held.look();
            if (look.way() == Source.Way.RDD && memory.lastOwnRemoval() <= look.version()) {
                if (Changes.since(look.version(), table, counts).mayTouch(look.where())) {
                    throw refusal(look);
                }
                read = Math.min(read, table.version());
            }
        }
        if (read == Long.MAX_VALUE) {
            return Effect.append();
        }
        long own = Math.max(read, memory.lastOwn());
        // If others have come between, the coordinator finds the conflict and words it.
        return Effect.appendAfterReading(
                Changes.since(read, table.at(own), counts).isEmpty() ? own : read);
    }

    private LedgerlineException refusal(Look look) {
        memory.refuse();
        return LedgerlineException.conflict(
                "This application read " + table.name() + " at version " + look.version() + ", and that read is out of"
                        + " date. Spark cannot tell whether these rows were made from it, so later writes might be lost."
                        + " Nothing was committed. If they were, read the table again and make them anew. If not, run"
                        + " REFRESH TABLE on it and repeat the statement.",
                table.version());
    }
}
