package dev.ledgerline.core.tenure;

import dev.ledgerline.core.envelope.Tag;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A coordinator that a tenure's records name, and that vouches for its terms.
 *
 * @param id new with each start, so a restarted process never speaks for the one before
 */
public record Witness(@Tag("i") long id, @Tag("a") String address) {
    /** How long a question waits for its answer. */
    public static final Duration PATIENCE = Duration.ofMillis(150);

    /**
     * To the process {@code asked}.
     *
     * @param term the one to vouch for. Unused in a release
     * @param isRelease says that a record is durable, so that the witness must look again before it next vouches
     */
    public record Question(long asked, long tenure, long term, boolean isRelease) {}

    /** A witness's word, and what {@code Platform.machine} gives there. */
    public record Answer(boolean vouches, String machine) {}

    /** Reaches {@link Tenures#answer} in another process. */
    public interface Line {
        /** Does not block. Completes exceptionally or empty if there is no answer, in time or at all. */
        CompletableFuture<Optional<Answer>> ask(String address, Question question);
    }
}
