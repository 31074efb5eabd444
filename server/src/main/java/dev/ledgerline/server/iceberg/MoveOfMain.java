package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import org.jspecify.annotations.Nullable;

/**
 * A request that only moves {@code main}. That is a rollback, or a repeat by a Java writer that has found its {@link
 * OwnSnapshot} in the table. Nothing in the request tells which.
 */
record MoveOfMain(long snapshotId, Requirements requirements) {
    /** Null for any other request. */
    static @Nullable MoveOfMain of(JsonNode request) {
        JsonNode updates = request.path("updates");
        JsonNode move = updates.path(0);
        if (updates.size() != 1 || !move.path("action").asText().equals("set-snapshot-ref")) {
            return null;
        }
        AppendRequest.requirePlainMain(move);
        return new MoveOfMain(AppendRequest.idOf(move), Requirements.of(request.path("requirements")));
    }

    /** Passes if the table is as both would leave it. */
    void requireDone(TableInfo newest, @Nullable OwnSnapshot own) {
        if (snapshotId <= newest.version()) {
            throw AppendRequest.refusal("a rollback");
        }
        // No writer's id is shown before its append has landed.
        if (!new OwnSnapshot(snapshotId, newest.version()).equals(own)) {
            throw LedgerlineException.badRequest(
                    "If this repeats an append, that has landed: do not write its rows again. If it is a rollback, it is refused,"
                            + " since Ledgerline's Iceberg catalog is read-only but for appends.");
        }
    }
}
