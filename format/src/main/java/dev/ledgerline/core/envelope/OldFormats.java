package dev.ledgerline.core.envelope;

import java.io.IOException;

/** Reads bodies of formats 1 and 2 as today's records. A service, since those records lie above this package. */
public interface OldFormats {
    /** A stored body, which decodes as whichever type has its components' names. */
    interface Body {
        <T> T read(Class<T> type) throws IOException;
    }

    <T> T read(Body body, Class<T> type) throws IOException;
}
