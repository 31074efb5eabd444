package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.routes.Tables;
import java.time.Instant;
import java.time.format.DateTimeParseException;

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

    static TableName parse(String name) {
        int mark = name.indexOf('@');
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
