package dev.ledgerline.core.store;

import java.nio.ByteBuffer;

/** An object being written, by one thread at a time. Closing it before {@link #finish} leaves nothing behind. */
public interface Upload extends AutoCloseable {
    /** Consumes the buffer's remaining bytes. The caller may reuse the buffer on return. */
    void write(ByteBuffer bytes);

    /** Makes the object visible and durable. */
    void finish();

    @Override
    void close();
}
