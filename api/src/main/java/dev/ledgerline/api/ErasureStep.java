package dev.ledgerline.api;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a step of an erasure.
 *
 * @param patience how long to wait for a merge, a pin or a writer that holds an earlier version
 * @param after the {@link UncommittedFiles#next} of the last page
 * @param discard those files of that page which hold erased rows
 */
public record ErasureStep(
        @Nullable Duration patience,
        @Nullable String after,
        @Nullable List<String> discard,
        @Nullable String author) {
    /** The operation of an erasure's merges and commits. */
    public static final String OPERATION = "erase";

    /** Longer than the pin of a killed backup lasts. */
    public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(90);
}
