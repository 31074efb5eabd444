package dev.ledgerline.core.store;

import java.util.function.Predicate;

/**
 * A moment in a call to a {@link FaultyStore} at which a fault can strike.
 *
 * @param name the object's full name, or a listing's prefix
 */
public record StoreStep(Kind kind, String name) {
    /** A create, or the end of an upload, passes {@code CREATE}, then if it wins {@code SYNC}, then {@code CREATED}. */
    public enum Kind {
        /** Nothing is written yet. */
        CREATE,
        /** The object is visible but not durable. Also the one step of {@code makeDurable}. */
        SYNC,
        /** The outcome is settled, and the caller has not heard it. */
        CREATED,
        /** Before a whole read or a size. */
        READ,
        READ_RANGE,
        LIST,
        /** A whole read, a size or a listing has its answer, which the caller has not heard and may grow stale. */
        ANSWER,
        /** Before each object of a delete. */
        DELETE;

        /** Matches this step on any object whose name contains {@code text}. */
        public Predicate<StoreStep> of(String text) {
            // The catalog's folder ends like the log's.
            String part = text.equals("log/") ? "/log/" : text;
            return step -> step.kind == this && ("/" + step.name).contains(part);
        }
    }

    public boolean isWrite() {
        return kind == Kind.CREATE || kind == Kind.SYNC || kind == Kind.CREATED || kind == Kind.DELETE;
    }
}
