package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.server.http.Exchange;

/** What a load tells of a client that plans for itself. That decides which files it must be kept from. */
public enum Client {
    /** Polars loads tables through it too. */
    PYICEBERG,

    /** Has said that it finds the columns of a file without field ids by the table's name mapping. */
    BY_MAPPING,

    /** May go by position, as Flink does, or by today's names, as ClickHouse does. */
    ANY;

    /** Refuses a table that the client would misread even with the right files. */
    public void requireReadable(TableDefinition table) {
        CharPadding.requireRemoved(table);
        for (Field column : table.partitionColumns()) {
            if (this == PYICEBERG && column.type() == DataType.Primitive.DOUBLE) {
                throw LedgerlineException.badRequest(
                        "PyIceberg rounds the doubles in manifests to 32 bits, and would leave out partitions of '"
                                + column.name() + "'. Use this catalog without warehouse=manifests.");
            }
        }
    }

    /** Trino needs a scheme. PyIceberg and Polars need none, and with one take some characters for a URL's. */
    public String spell(String location) {
        return this == PYICEBERG || Stores.isRemote(location) ? location : "file://" + location;
    }

    static Client of(Exchange exchange) {
        if (Reader.isPyIceberg(exchange)) {
            return PYICEBERG;
        }
        return Reader.claimsNameMapping(exchange) ? BY_MAPPING : ANY;
    }
}
