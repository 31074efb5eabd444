package dev.ledgerline.server.http;

import dev.ledgerline.core.runtime.Trace;
import org.jspecify.annotations.Nullable;

/** Is told how requests end. Called from any thread, and must not block. */
public interface Observer {
    /** A request failed, whether or not its client could still be told. */
    void failed(String operation, String table, Problem problem, @Nullable Throwable cause);

    void succeeded(String operation, String table, Trace trace);

    /** A stalled client lost its connection. */
    void cutOff();
}
