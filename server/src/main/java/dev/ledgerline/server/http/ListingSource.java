package dev.ledgerline.server.http;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A reply of unknown size that is produced piece by piece, and can be started over until a byte of it is sent. */
public interface ListingSource {
    /** Passes a new source to {@code reader}, which then owns it. If the reader throws, it may be given another. */
    void open(Consumer<Source> reader);

    /** The pieces of one attempt. Used by one thread at a time. */
    interface Source extends AutoCloseable {
        /** The next piece, valid until the next call; null at the end. May block. */
        @Nullable
        ByteBuffer next();

        /** Told of a failure of {@link #next} that came too late for the reply to start over. */
        default void failedMidway(RuntimeException failure) {}

        @Override
        void close();
    }
}
