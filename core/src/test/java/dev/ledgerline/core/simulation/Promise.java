package dev.ledgerline.core.simulation;

import dev.ledgerline.api.LedgerlineException;
import java.util.Map;
import java.util.function.LongSupplier;

/** A check that is told of everything that happens, and throws if that breaks the promise that it is named for. */
interface Promise {
    /**
     * A plan, or its refusal.
     *
     * @param asked the version, or null for the newest
     * @param vacuumedWhenSent the newest version that listed a data file that was gone by then, or -1
     * @param trueMillis the time, which passes for an auditor that waits while the world stands still
     */
    record Read(Long asked, long versionWhenSent, long vacuumedWhenSent, LongSupplier trueMillis) {}

    default void afterStep() {}

    /** {@code version} has become durable, and the model is still at the one before. */
    default void landed(Truth.Version version) {}

    default void acknowledged(Write.Attempt attempt, long version) {}

    default void refused(Write.Attempt attempt, LedgerlineException refusal) {}

    default void skipped(Write write, long version) {}

    default void served(Read read, long version, Map<String, Long> files) {}

    default void refused(Read read, LedgerlineException refusal) {}

    /** Any request was refused. */
    default void refused(LedgerlineException refusal) {}

    default void deleting(String dataFile) {}
}
