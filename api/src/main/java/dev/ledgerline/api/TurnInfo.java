package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.time.Duration;

/**
 * The answer to a packer that wants new merges and holds to wait.
 *
 * @param granted whether they now do
 * @param holds how many earlier holds are still in force
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record TurnInfo(boolean granted, int holds) {
    /** A merge or a hold that has lasted longer than this is not waited for. */
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    /** A turn ends once a writer has waited for so long. */
    public static final Duration LONGEST_WAIT = Duration.ofSeconds(45);
}
