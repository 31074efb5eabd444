package dev.ledgerline.core.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Whether a request's client still waits for it. Only work that cannot have landed is dropped by this. */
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
}
