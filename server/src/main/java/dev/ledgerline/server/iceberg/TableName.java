package dev.ledgerline.server.iceberg;

import static java.util.function.Predicate.isEqual;
import static java.util.function.Predicate.not;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.core.catalog.FormerNames;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.MarkedVersion;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.routes.Tables;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A table as an Iceberg client names it. Metadata can list only the last few of a week's millions of versions, so
 * {@code shipments@1234} and {@code shipments@2026-12-01T08:00:00Z} name the table as it was then.
 */
record TableName(String table, At at) {
    /** May block. */
    Table open(Ledger ledger, Exchange exchange) {
        Tables.admit(ledger, exchange, table);
        return ledger.table(table);
    }

    /**
     * Like {@link #open}, but follows a rename that has left the name free. Kafka Connect keeps its uncommitted files under
     * the name that it wrote them for, drops them if that is not found, and stops for good at any other error.
     */
    void withFormerToo(Ledger ledger, Exchange exchange, Consumer<Table> use) {
        FormerNames.Found tried = null;
        LedgerlineException absence = null;
        while (true) {
            try {
                String name = tried == null ? table : tried.name();
                Tables.admit(ledger, exchange, name);
                Table found = ledger.table(name, tried == null ? null : tried.tableId());
                if (absence != null && !name.equals(table) && !mayHaveSink(found)) {
                    throw absence;
                }
                use.accept(found);
                return;
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.NOT_FOUND || !at.isNewest() || Reader.isPyIceberg(exchange)) {
                    throw e;
                }
                absence = Objects.requireNonNullElse(absence, e);
                tried = ledger.follow(table).filter(not(isEqual(tried))).orElseThrow(() -> e);
                if (!exchange.access().covers(tried.name())) {
                    throw new LedgerlineException(
                            ErrorCode.FORBIDDEN,
                            "The table " + table + " was renamed, and this token does not cover its new name.");
                }
            }
        }
    }

    /** A table that the token does not cover makes no spelling ambiguous, since that would tell of it. May block. */
    static void requireOneMeaning(Ledger ledger, Exchange exchange) {
        Namespaces.requireOneMeaning(
                exchange.path().levels("namespace"),
                parse(exchange.path().text("table")).table(),
                twin -> exchange.access().covers(twin) && ledger.has(twin));
    }

    private boolean mayHaveSink(Table renamed) {
        MarkedVersion newest = renamed.describeWithMarks(At.newest());
        return newest.takesAppends() || newest.sinks().mayUse(table);
    }

    static TableName parse(String name) {
        int mark = name.replace('~', '@').indexOf('@');
        if (mark < 0) {
            return new TableName(name, At.newest());
        }
        String when = name.substring(mark + 1);
        if (At.isTag(when)) {
            return new TableName(name.substring(0, mark), At.tag(when));
        }
        try {
            At at = when.matches("\\d{1,18}") ? At.version(Long.parseLong(when)) : At.timestamp(Instant.parse(when));
            return new TableName(name.substring(0, mark), at);
        } catch (DateTimeParseException e) {
            throw LedgerlineException.badRequest(
                    "After the @ in '" + name + "' comes a version, a tag, or a time such as 2026-12-01T08:00:00Z.");
        }
    }
}
