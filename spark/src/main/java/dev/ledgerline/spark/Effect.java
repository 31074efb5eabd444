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
 */
record Effect(
        String operation, @Nullable Read read, @Nullable FileSelection replaced, PartitionFilter partitions) {
    /** The condition travels in a URL. Leaving it out only makes conflicts more likely. */
    private static final int LONGEST_STATED_CONDITION_BYTES = 1500;

    static Effect append() {
        return new Effect("append", null, null, PartitionFilter.ALL);
    }

    /** The first rows of a new table. They conflict with a replacement that has come in between. */
    static Effect filling() {
        return new Effect("append", new Read(0, 0, null), null, PartitionFilter.ALL);
    }

    static Effect appendAfterReading(long version) {
        return new Effect("merge", new Read(version, version, null), null, PartitionFilter.ALL);
    }

    static Effect replacing(String operation, FileSelection files, PartitionFilter partitions) {
        return new Effect(operation, Read.of(files), files, partitions);
    }

    Effect alsoReading(Read more) {
        return new Effect(operation, read == null ? more : read.and(more), replaced, partitions);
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
