package dev.ledgerline.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.CommitOptions;
import org.jspecify.annotations.Nullable;

/**
 * What a write does besides adding its files.
 *
 * @param operation its name in the table's history
 * @param readVersion the version whose rows it depends on, if any. Only then can it conflict
 * @param replaced the files that it removes
 */
record Effect(
        String operation,
        @Nullable Long readVersion,
        @Nullable FileSelection replaced) {
    /** The condition travels in a URL. Leaving it out only makes conflicts more likely. */
    private static final int LONGEST_STATED_CONDITION_BYTES = 1500;

    static Effect append() {
        return new Effect("append", null, null);
    }

    static Effect appendAfterReading(long version) {
        return new Effect("merge", version, null);
    }

    static Effect replacing(String operation, FileSelection files) {
        return new Effect(operation, files.table().version(), files);
    }

    CommitOptions stateIn(CommitOptions options) {
        String where = replaced == null ? null : replaced.where();
        boolean fits = where != null && where.getBytes(UTF_8).length <= LONGEST_STATED_CONDITION_BYTES;
        CommitOptions named = options.withOperation(operation);
        return readVersion == null ? named : named.withReadVersion(readVersion).withWhere(fits ? where : null);
    }
}
