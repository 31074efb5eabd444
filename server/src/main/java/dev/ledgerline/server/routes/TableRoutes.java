package dev.ledgerline.server.routes;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists, creates, describes, alters, renames and drops tables. */
record TableRoutes(Tables tables, Admission lanes) {
    record RenameRequest(@Nullable String to) {}

    List<Route> routes() {
        return List.of(
                Route.of("listTables", "GET /v1/tables?name", Role.READ, this::list)
                        .forAnyTable(),
                Route.of("describeTable", "GET /v1/tables/{table}?version&timestamp&tag", Role.READ, this::describe),
                Route.of("listTags", "GET /v1/tables/{table}/tags", Role.READ, this::tags),
                Route.of("keyProgress", "GET /v1/tables/{table}/keys", Role.READ, this::keyProgress),
                Route.of("describeIndexes", "GET /v1/tables/{table}/indexes", Role.READ, this::indexes),
                Route.of("createTable", "PUT /v1/tables/{table}", Role.ADMIN, this::create),
                Route.of("alterTable", "PATCH /v1/tables/{table}", Role.ADMIN, this::alter),
                Route.of("renameTable", "POST /v1/tables/{table}/rename", Role.ADMIN, this::rename),
                Route.of("dropTable", "DELETE /v1/tables/{table}?version", Role.ADMIN, this::drop));
    }

    private void list(Exchange exchange) {
        String name = exchange.query().optionalText("name");
        exchange.runIn(lanes.reads(), () -> {
            List<String> names = Tables.visibleTo(
                    exchange,
                    () -> name == null
                            ? tables.ledger().tables()
                            : tables.ledger().tablesNamed(name));
            exchange.sendJson(200, Map.of("tables", names));
        });
    }

    private void describe(Exchange exchange) {
        At at = Tables.at(exchange);
        exchange.answerIn(lanes.reads(), () -> tables.openToRead(exchange).describe(at));
    }

    private void tags(Exchange exchange) {
        exchange.answerIn(
                lanes.reads(), () -> Map.of("tags", tables.open(exchange).tags()));
    }

    private void keyProgress(Exchange exchange) {
        exchange.answerIn(lanes.heavy(), () -> tables.open(exchange).keyProgress());
    }

    private void indexes(Exchange exchange) {
        exchange.answerIn(lanes.reads(), () -> tables.open(exchange).indexes());
    }

    private void create(Exchange exchange) {
        exchange.runWithJson(lanes.commits(), TableDefinition.class, definition -> {
            if (definition.root() != null && exchange.access().isLimited()) {
                throw new LedgerlineException(
                        ErrorCode.FORBIDDEN,
                        "This token is limited to some tables, so it cannot give one a \"root\", under which others'"
                                + " files may lie.");
            }
            String key = CommitRoutes.keyOf(exchange);
            Tables.identified(exchange, tables.ledger().create(exchange.table(), definition, key));
            Tables.sendVersion(exchange, 201, 0);
        });
    }

    private void alter(Exchange exchange) {
        exchange.runWithJson(lanes.commits(), TableChange.class, change -> {
            change.addColumns().forEach(TableRoutes::requireNullable);
            if (change.changeColumns() != null) {
                change.changeColumns()
                        .addFields()
                        .values()
                        .forEach(fields -> fields.forEach(TableRoutes::requireNullable));
            }
            CommitOptions options = CommitOptions.NONE
                    .withIdempotencyKey(CommitRoutes.keyOf(exchange))
                    .withSender(exchange.access().sender());
            Table table = tables.open(exchange);
            long version = table.alter(change, options);
            if (!change.comments().isEmpty()) {
                requireComments(table.describe(At.version(version)), change);
            }
            Tables.sendVersion(exchange, 200, version);
        });
    }

    /** A sequencer of release 0.4.0 passes them over. */
    private static void requireComments(TableInfo altered, TableChange change) {
        if (!Comments.changing(altered.definition(), change.comments()).equals(altered.definition())) {
            throw new LedgerlineException(
                    ErrorCode.INTERNAL,
                    "Version " + altered.version() + " has all of the change but its comments on columns, since a"
                            + " coordinator of an earlier release made it. Set them again once all are upgraded.");
        }
    }

    /** Engines skip null checks on a column that promises no nulls, and would give wrong answers. */
    private static void requireNullable(Field added) {
        if (!added.nullable()) {
            throw LedgerlineException.badRequest(
                    "The new column '" + added.name() + "' must be nullable, since it is null in every earlier row.");
        }
    }

    private void rename(Exchange exchange) {
        exchange.runWithJson(lanes.heavy(), RenameRequest.class, request -> {
            if (request.to() == null) {
                throw LedgerlineException.badRequest("Give the new name as \"to\".");
            } else if (!exchange.access().covers(request.to())) {
                throw new LedgerlineException(
                        ErrorCode.FORBIDDEN,
                        "This token is limited to some tables, and the new name is not among them.");
            }
            tables.openToEnd(exchange).renameTo(request.to(), CommitRoutes.keyOf(exchange));
            exchange.sendNoContent();
        });
    }

    private void drop(Exchange exchange) {
        Long version = exchange.query().optionalNumber("version");
        exchange.runIn(lanes.heavy(), () -> {
            tables.ledger().rebuildRecordIfLost(exchange.table());
            tables.openToEnd(exchange).drop(CommitRoutes.keyOf(exchange), version);
            exchange.sendNoContent();
        });
    }
}
