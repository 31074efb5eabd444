package dev.ledgerline.core.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Whose request this is, and whether its client still waits for it. Only work that cannot have landed is dropped by this. */
public interface RequestContext {
    /** Of a caller that waits for as long as it takes. */
    RequestContext PATIENT = new RequestContext() {
        @Override
        public @Nullable Duration timeLeft() {
            return null;
        }

        @Override
        public boolean hasClientLeft() {
            return false;
        }
    };

    /** Until the limit that the client has stated, if it has. Negative once that has passed. */
    @Nullable
    Duration timeLeft();

    /** May cost a system call. */
    boolean hasClientLeft();

    /** Whose turn it takes in a queue. Empty if nobody's but this process's. */
    default String account() {
        return "";
    }
}
