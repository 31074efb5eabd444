package dev.ledgerline.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.transport.Refusal;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of the client that talk about one table share.
 *
 * @param pinnedId the only table that requests may reach; null for whichever has the name
 */
record TableRoutes(
        Transport transport,
        String path,
        VersionFloor floor,
        @Nullable String pinnedId) {
    TableRoutes pinnedTo(String id) {
        return new TableRoutes(transport, path, floor, id);
    }

    Request read(String method, String route) {
        return pinned(Request.read(method, path + route));
    }

    Request write(String method, String route) {
        return pinned(Request.write(method, path + route));
    }

    private Request pinned(Request request) {
        return pinnedId == null ? request : request.header(VersionFloor.TABLE_ID, pinnedId);
    }

    /**
     * Sends a request that changes the table. Every copy of it names the table's id, so that one which is held up
     * cannot reach the next table of this name.
     *
     * @param anyTable whether it makes as much sense for a table that took the name before this call
     */
    <T> T change(Request request, boolean anyTable, Function<Request, T> send) {
        String id = knownId();
        try {
            return send.apply(request.with(VersionFloor.TABLE_ID, id));
        } catch (Refusal refusal) {
            if (refusal.code() != ErrorCode.NOT_FOUND) {
                throw refusal;
            } else if (refusal.followsLostReply()) {
                throw isGone(id)
                        ? new LedgerlineException(
                                ErrorCode.OUTCOME_UNKNOWN,
                                refusal.detail() + " The write may have happened before that.")
                        : refusal;
            }
            String newest = pinnedId == null ? newestId() : id;
            if (!anyTable || newest.equals(id)) {
                throw refusal;
            }
            return pinnedTo(newest).change(request, false, send);
        }
    }

    /**
     * Runs reads that go on from {@code version} of the table that this client last saw, and so must never reach the
     * next table of its name. From version 0, the table that has the name now will do.
     */
    <T> T continuing(long version, Function<TableRoutes, T> reads) {
        String id = version == 0 && pinnedId == null ? newestId() : knownId();
        try {
            return reads.apply(pinnedTo(id));
        } catch (Refusal refusal) {
            if (refusal.code() == ErrorCode.NOT_FOUND && pinnedId == null) {
                // The caller has been told, so its next call may be about the next table.
                floor.forget(id);
            }
            throw refusal;
        }
    }

    private String knownId() {
        return pinnedId != null ? pinnedId : floor.tableId().isEmpty() ? newestId() : floor.tableId();
    }

    private boolean isGone(String id) {
        try {
            return !newestId().equals(id);
        } catch (LedgerlineException e) {
            return true;
        }
    }

    private String newestId() {
        return transport.send(Request.read("GET", path), reply -> {
            floor.raise(reply, reply.json(JsonNode.class).path("version").asLong());
            return VersionFloor.tableId(reply);
        });
    }

    /** Sends a write that answers with a version. */
    long version(Request request) {
        return result(request).version();
    }

    CommitResult result(Request request) {
        return transport.send(request, reply -> {
            JsonNode answer = reply.json(JsonNode.class);
            JsonNode version = answer.path("version");
            if (!version.isIntegralNumber()) {
                throw new LedgerlineException(ErrorCode.INTERNAL, reply.url() + " answered a write without a version.");
            }
            floor.raise(reply, version.asLong());
            return new CommitResult(version.asLong(), answer.path("skipped").asBoolean(), reply.followsLostReply());
        });
    }

    /** Sends a read whose reply is an object with one list. */
    <T> List<T> list(Request request, String field, Class<T> type) {
        List<T> items = new ArrayList<>();
        transport
                .send(request, JsonNode.class)
                .path(field)
                .forEach(item -> items.add(Json.mapper().convertValue(item, type)));
        return items;
    }

    /** Gives a write the key that makes it safe to send again, minting one if the caller has none. */
    static Request keyed(Request request, @Nullable String key) {
        return request.header(
                Transport.IDEMPOTENCY_KEY, key == null ? UUID.randomUUID().toString() : key);
    }
}
