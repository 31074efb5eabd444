package dev.ledgerline.core.cluster;

import org.jspecify.annotations.Nullable;

/** Runs before each delivery of a request to a sequencer, and may refuse it for its age. */
public interface AgeCheck {
    AgeCheck NONE = unansweredNanos -> {};

    /** Is told when the first delivery that may have landed began, or null if there was none. */
    void run(@Nullable Long unansweredNanos);
}
