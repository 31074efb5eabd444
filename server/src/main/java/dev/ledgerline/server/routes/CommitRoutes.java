package dev.ledgerline.server.routes;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.Sender;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.table.CommitUpload;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Parameters;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits and restores. */
record CommitRoutes(Tables tables, ChangeReceiver receiver, Admission lanes) {
    private static final String OPTIONS =
            "?version&readVersion&where&isolation&operation&author&app&epoch&fingerprint&refuseRemoved&besideMerges&storedAfter&schemaVersion&byRow&mergeKey";

    record RestoreRequest(
            @Nullable Long version,
            @Nullable Instant timestamp,
            @Nullable String tag) {}

    /** @param keptColumns those that the table has and the restored version lacked */
    record RestoreReply(
            long version,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> keptColumns) {}

    List<Route> routes() {
        return List.of(
                Route.of("commit", "POST /v1/tables/{table}/commits" + OPTIONS, Role.APPEND, this::commit),
                Route.of(
                        "restore",
                        "POST /v1/tables/{table}/restore?version&operation&author",
                        Role.ADMIN,
                        this::restore));
    }

    private void commit(Exchange exchange) {
        CommitOptions options = optionsOf(exchange);
        receiver.receive(
                exchange,
                lanes.commits(),
                (table, handle) -> exchange.sendJson(200, table.commitHandle(handle, options)),
                table -> {
                    CommitUpload upload = exchange.own(table.newUpload(options));
                    return new ChangeReceiver.Slices(
                            slice -> upload.feed(slice.bytes(), slice.length()),
                            last -> exchange.sendJson(200, upload.commit(last.bytes(), last.length())));
                },
                (table, body) -> exchange.steps()
                        .awaitHoldingOthersBack(
                                table.beginCommit(body.bytes(), body.length(), options),
                                body.length(),
                                lanes.commits(),
                                result -> exchange.sendJson(200, result)));
    }

    private void restore(Exchange exchange) {
        CommitOptions options = optionsOf(exchange);
        exchange.runWithJson(lanes.heavy(), RestoreRequest.class, request -> {
            At at = new At(request.version(), request.timestamp(), request.tag());
            if (at.isNewest()) {
                throw LedgerlineException.badRequest("Say which \"version\" to restore.");
            }
            Table table = tables.open(exchange);
            long version = table.restore(at, options);
            exchange.sendJson(200, new RestoreReply(version, columnsAdded(table, at, version)));
        });
    }

    /** A repeat may come when those versions are gone or damaged. */
    private static List<String> columnsAdded(Table table, At from, long to) {
        try {
            return LedgerlineException.afterWriting("The restore is version " + to, () -> table.describe(At.version(to))
                    .definition()
                    .columnsNotIn(table.describe(from).definition()));
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.OUTCOME_UNKNOWN && !(e.getCause() instanceof CorruptException)) {
                throw e;
            }
            return List.of();
        }
    }

    private static CommitOptions optionsOf(Exchange exchange) {
        Parameters query = exchange.query();
        String isolation = query.optionalText("isolation");
        if (isolation != null && !isolation.equals(MergeRequest.SERIALIZABLE)) {
            throw query.invalid("isolation", MergeRequest.SERIALIZABLE + " or left out");
        }
        requireWith(query, "where", "readVersion");
        requireWith(query, "isolation", "readVersion");
        requireWith(query, "byRow", "readVersion");
        requireWith(query, "app", "epoch");
        requireWith(query, "epoch", "app");
        requireWith(query, "fingerprint", "epoch");
        return new CommitOptions(
                query.optionalNumber("version"),
                keyOf(exchange),
                query.optionalNumber("readVersion"),
                query.optionalText("where"),
                isolation != null,
                query.optionalText("operation"),
                query.optionalText("author"),
                query.optionalText("app"),
                query.optionalNumber("epoch"),
                query.optionalText("fingerprint"),
                query.flag("refuseRemoved"),
                Tables.storedAfter(exchange),
                query.optionalNames("besideMerges"),
                query.optionalNumber("schemaVersion"),
                query.flag("byRow"),
                query.optionalNames("mergeKey"),
                ClientFeatures.sender(exchange)
                        .havingSeenFiles("true".equals(exchange.header(Sender.FILES_SEEN_HEADER))));
    }

    static @Nullable String keyOf(Exchange exchange) {
        String key = exchange.header("Idempotency-Key");
        if (key != null && key.isEmpty()) {
            throw LedgerlineException.badRequest("The Idempotency-Key is empty. Give each write a key of its own.");
        }
        return key;
    }

    /** Alone, the first would promise a check that never happens. */
    private static void requireWith(Parameters query, String given, String needed) {
        if (query.optionalText(given) != null && query.optionalText(needed) == null) {
            throw LedgerlineException.badRequest("'" + given + "' has no effect without '" + needed + "'. Give both.");
        }
    }
}
