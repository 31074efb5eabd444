package dev.ledgerline.spark.transaction;

import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.transaction.provenance.TableMemory;
import dev.ledgerline.spark.write.Effect;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an append that rest on an earlier read of its target, through a checkpoint or an RDD. A job may keep rows,
 * delete them and append them again, so its own commits stop the append only if they can have added one of its keys.
 *
 * @param scan what the statement itself reads of the table, by which it sees the keys that were added since
 * @param isLookup whether some rows may be here because the table lacked them
 * @param isOfItsBatch whether a stream has read the table for this very append. As in any one statement, others' appends
 *     meanwhile then count as coming afterwards
 */
public record KeptRows(@Nullable Read scan, boolean isLookup, boolean isOfItsBatch) {

    /** Moves the append's read past the commits that cannot stop it. No other commit of the application may be under way. */
    public Effect afterOwnCommits(Effect append, Read read, TableMemory memory, TableRef table) {
        long since = read.oldest();
        boolean isBlindToAppends = isLookup && scan == null;
        if (isLookup && memory.lastOwnInsert() > since) {
            return append.from(read, append.isSerializable() || isBlindToAppends);
        }
        // These rows may then be the only copy of those that the job has removed.
        boolean mayPutBack = memory.lastOwnRemoval() > since;
        if (mayPutBack && !isLookup && !append.isSerializable()) {
            return Effect.append();
        }
        boolean appendsCount = append.isSerializable() || (isBlindToAppends && !mayPutBack && !isOfItsBatch);
        long own = Math.min(Math.max(since, memory.lastOwn()), scan == null ? Long.MAX_VALUE : scan.oldest());
        Changes others = Changes.since(
                since,
                table.at(own),
                commit -> !memory.isOwn(commit.version()) && (appendsCount || !Changes.isAppend(commit)));
        // If others have come between, the coordinator finds the conflict and words it.
        return append.from(others.isEmpty() ? new Read(own, own, read.where()) : read, appendsCount);
    }
}
