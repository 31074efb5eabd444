package dev.ledgerline.core.runtime;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Lets work give up a permit or a core before it waits for the store, however deep in that work the wait begins. Code
 * that is about to wait calls {@link #announce}. {@link Cores} passes that on from a job to the thread that waits for it.
 */
public final class StoreWaits {
    private static final ThreadLocal<@Nullable Watch> CURRENT = new ThreadLocal<>();

    /** Acts on the first wait in one piece of work, which any of its threads may announce. */
    static final class Watch {
        private final @Nullable Watch outer = CURRENT.get();
        private final AtomicBoolean armed = new AtomicBoolean(true);
        private final Runnable action;

        Watch(Runnable action) {
            this.action = action;
        }

        /** On the thread that made this watch. */
        void over(Runnable work) {
            CURRENT.set(this);
            try {
                work.run();
            } finally {
                CURRENT.set(outer);
            }
        }

        /** Returns false if it has acted already. */
        boolean disarm() {
            return armed.getAndSet(false);
        }

        private void announce() {
            if (disarm()) {
                action.run();
            }
            if (outer != null) {
                outer.announce();
            }
        }
    }

    private StoreWaits() {}

    /** The calling thread is about to wait for a remote store, or for another thread that may be doing so. */
    public static void announce() {
        Turns.leave();
        announcer().run();
    }

    /** Runs {@code work}, and {@code release} once: before the work's first wait for the store, or else at its end. */
    public static void holding(Runnable release, Runnable work) {
        Watch watch = new Watch(release);
        try {
            watch.over(work);
        } finally {
            if (watch.disarm()) {
                release.run();
            }
        }
    }

    /** Announces a wait on behalf of the calling thread, from any thread. */
    static Runnable announcer() {
        Watch watch = CURRENT.get();
        return watch == null ? () -> {} : watch::announce;
    }
}
