package dev.ledgerline.client;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Runs a caller's code in the middle of reading a reply. */
final class Callbacks {
    /** Scala and Kotlin throw checked exceptions whatever a method declares. */
    interface Callback {
        void run() throws IOException;
    }

    private Callbacks() {}

    /** Its failure is made unchecked, or it would be taken for a broken connection, and its line skipped. */
    static void run(Callback callback) {
        try {
            callback.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
