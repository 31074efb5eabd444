package dev.ledgerline.server.iceberg;

import dev.ledgerline.server.http.Exchange;

/** What a load tells of a client that plans for itself. That decides which files it must be kept from. */
public enum Client {
    /** Polars loads tables through it too. */
    PYICEBERG,

    /** Has said that it finds the columns of a file without field ids by the table's name mapping. */
    BY_MAPPING,

    /** May go by position, as Flink does, or by today's names, as ClickHouse does. */
    ANY;

    public static Client of(Exchange exchange) {
        if (Reader.isPyIceberg(exchange)) {
            return PYICEBERG;
        }
        return Reader.claimsNameMapping(exchange) ? BY_MAPPING : ANY;
    }
}
