package dev.ledgerline.spark;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.LedgerlineException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the running statement for rows that were made before it, where the plan does not show what they rest on.
 *
 * <p>Untraced rows may or may not come from the target. Keeping what was written since would be wrong for new rows, and
 * removing it for old ones, so the statement is refused.
 */
final class EarlierRows {
    private static final Set<String> ROUNDS = Set.of("overwrite", "merge");

    private final TableRef table;
    private final TableMemory memory;
    private final List<TableMemory.Held> looks;

    /** Many looks have been checked up to the same version. */
    private final Map<Question, Changes> asked = new HashMap<>();

    private record Question(long since, Source.Way way, boolean isUsed, boolean withAppends) {}

    /** @param table at the version whose files the statement replaces */
    EarlierRows(TableRef table) {
        this.table = table;
        this.memory = Provenance.memory(table);
        this.looks = memory.behind(RunningStatement.untraced(table));
    }

    /** For a statement that has read the files that it replaces. */
    EarlierRows requireUnchanged() {
        for (TableMemory.Held held : looks) {
            if (changes(held, held.unchangedUntil, false).mayTouch(held.look().where())) {
                throw refusal(held.look());
            }
            held.unchangedUntil = Math.max(held.unchangedUntil, table.version());
        }
        return this;
    }

    /** For a statement that removes the rows of {@code where} which it is not given. */
    EarlierRows requireComplete(@Nullable String where) {
        for (TableMemory.Held held : looks) {
            Changes changes = changes(held, held.completeUntil, true);
            if (changes.isEmpty()) {
                held.completeUntil = Math.max(held.completeUntil, table.version());
            } else if (changes.mayTouch(Read.both(where, held.look().where()))) {
                throw refusal(held.look());
            }
        }
        return this;
    }

    /** Comes after the last check. */
    void letThrough() {
        looks.forEach(held -> held.isUsed = true);
    }

    private Changes changes(TableMemory.Held held, long since, boolean withAppends) {
        return asked.computeIfAbsent(
                new Question(since, held.look().way(), held.isUsed, withAppends),
                question -> Changes.since(since, table, commit -> counts(commit, question)));
    }

    /**
     * A program knows what it has written since it collected rows. It cannot know when an RDD has read its own, but a loop
     * of overwrites or merges must pass its earlier rounds.
     */
    private boolean counts(CommitInfo commit, Question question) {
        boolean isEarlierRound = question.isUsed() && ROUNDS.contains(commit.operation());
        return (question.withAppends() || !Changes.isAppend(commit))
                && (!memory.isOwn(commit.version()) || (question.way() == Source.Way.RDD && !isEarlierRound));
    }

    private LedgerlineException refusal(Look look) {
        memory.refuse();
        return LedgerlineException.conflict(
                "This application read " + table.name() + " at version " + look.version() + ", and that read is out of"
                        + " date. Spark cannot tell whether these rows were made from it, so later writes might be lost."
                        + " Nothing was committed. If they were, repeat that read and make them anew. If not, run"
                        + " REFRESH TABLE on it and repeat the statement.",
                table.version());
    }
}
