package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.CommitOptions;
import org.jspecify.annotations.Nullable;

/**
 * What a write does besides adding its files.
 *
 * @param operation its name in the table's history
 * @param read the files whose rows it depends on, if any. Only then can it conflict
 * @param replaced the files that it removes, as far as they are in {@code partitions}
 * @param passesOwn whether the commits of its own application cannot stop it
 */
record Effect(
        String operation,
        @Nullable Read read,
        @Nullable FileSelection replaced,
        PartitionFilter partitions,
        boolean passesOwn) {
    /** The condition travels in a URL. Leaving it out only makes conflicts more likely. */
    private static final int LONGEST_STATED_CONDITION_BYTES = 1500;

    static Effect append() {
        return new Effect("append", null, null, PartitionFilter.ALL, false);
    }

    /** The first rows of a new table. They conflict with a replacement that has come in between. */
    static Effect filling() {
        return new Effect("append", new Read(0, 0, null), null, PartitionFilter.ALL, false);
    }

    static Effect appendAfterReading(long version) {
        return new Effect("merge", new Read(version, version, null), null, PartitionFilter.ALL, false);
    }

    /** For rows that are known to come from {@code version} through a checkpoint or an RDD. */
    static Effect appendOfKeptRows(long version) {
        return new Effect("merge", new Read(version, version, null), null, PartitionFilter.ALL, true);
    }

    static Effect replacing(String operation, FileSelection files, PartitionFilter partitions) {
        return new Effect(operation, Read.of(files), files, partitions, false);
    }

    Effect alsoReading(Read more) {
        return new Effect(operation, read == null ? more : read.and(more), replaced, partitions, passesOwn);
    }

    /**
     * Moves the read past the application's own commits, if it may pass them. Once those have removed files, these rows
     * may be the only copy of theirs, so nothing stops them.
     */
    Effect after(TableMemory memory, TableRef table) {
        if (!passesOwn || read == null) {
            return this;
        }
        if (memory.lastOwnRemoval() > read.oldest()) {
            return append();
        }
        long own = Math.max(read.oldest(), memory.lastOwn());
        Changes others = Changes.since(
                read.oldest(), table.at(own), commit -> !memory.isOwn(commit.version()) && !Changes.isAppend(commit));
        // If others have come between, the coordinator finds the conflict and words it.
        return others.isEmpty() ? appendAfterReading(own) : this;
    }

    CommitOptions stateIn(CommitOptions options) {
        CommitOptions named = options.withOperation(operation);
        if (read == null) {
            return named;
        }
        String where = read.where();
        boolean fits = where != null && where.getBytes(UTF_8).length <= LONGEST_STATED_CONDITION_BYTES;
        return named.withReadVersion(read.oldest()).withWhere(fits ? where : null);
    }
}
