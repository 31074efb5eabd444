package dev.ledgerline.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PositionException;
import dev.ledgerline.client.transport.Refusal;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Response;
import dev.ledgerline.client.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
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
        NewestPosition position,
        @Nullable String pinnedId,
        List<String> features) {
    /** A position goes stale when keys are forgotten, which takes longer than a round trip. */
    private static final int MAX_RENEWALS = 3;

    TableRoutes pinnedTo(String id) {
        return new TableRoutes(transport, path, floor, position, id, features);
    }

    TableRoutes knowing(String feature) {
        List<String> all =
                Stream.concat(features.stream(), Stream.of(feature)).distinct().toList();
        return new TableRoutes(transport, path, floor, position, pinnedId, all);
    }

    Request read(String method, String route) {
        return positioned(pinned(Request.read(method, path + route)));
    }

    Request write(String method, String route) {
        return positioned(pinned(Request.write(method, path + route)));
    }

    /** A create or a drop. It is about the name, whose keys are kept for good, so its position need not be fresh. */
    Request nameChange(String method, @Nullable String key) {
        return keyed(position.statedIn(pinned(Request.write(method, path))), key);
    }

    /** Likewise. */
    Request rename(@Nullable String key) {
        return keyed(position.statedIn(pinned(Request.write("POST", path + "/rename"))), key);
    }

    private Request positioned(Request request) {
        Request stated = request.header(DeletionVector.HEADER, String.join(",", features));
        return position.statedIn(stated.onSuccess(position::note));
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

    /** Like {@link #change}, for a write whose key is kept for a time. Its position keeps a late copy of it out. */
    <T> T keyedChange(Request request, @Nullable String key, boolean anyTable, Function<Request, T> send) {
        return change(keyed(request, key), anyTable, named -> withFreshPosition(named, send));
    }

    private <T> T withFreshPosition(Request request, Function<Request, T> send) {
        for (int renewals = 0; ; renewals++) {
            if (renewals > 0 || !position.isFresh()) {
                transport.send(
                        positioned(Request.read("GET", path).header("Cache-Control", "no-cache")), this::description);
            }
            try {
                return send.apply(position.statedIn(request));
            } catch (Refusal refusal) {
                // The transport passes this on only if no other copy can have arrived.
                if (refusal.position() != PositionException.Reason.STALE) {
                    throw refusal;
                } else if (renewals == MAX_RENEWALS) {
                    throw LedgerlineException.busy("The table forgets keys faster than this write can be sent."
                            + " Nothing was written. Split it, so that each part is sent within the keyRetention.");
                }
            }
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
        return transport.send(positioned(Request.read("GET", path)), reply -> {
            floor.raise(reply, description(reply).path("version").asLong());
            return VersionFloor.tableId(reply);
        });
    }

    private JsonNode description(Response reply) throws IOException {
        JsonNode table = reply.json(JsonNode.class);
        if (table.has("keyRetention")) {
            position.noteKeyRetention(Json.mapper().treeToValue(table.get("keyRetention"), Duration.class));
        }
        return table;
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
