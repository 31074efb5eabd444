package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.server.http.Exchange;
import java.util.Objects;

/**
 * What a request tells of how its client finds the columns of a file without field ids. That decides what becomes of
 * the files which a reader by position would get wrong.
 */
enum Reader {
    /** May go by position. Its plan is refused. */
    UNKNOWN,

    /**
     * Spark, or a reader that has Spark's options or claims to be Spark. It gets those files with {@link EmptyDeletes},
     * which stop any other. Older coordinators' tokens have a second name for it.
     */
    @JsonAlias("DECLARED")
    LIKE_SPARK,

    /** Applies the name mapping, and needs {@link PyIcebergPartitions}. Polars plans through it too. */
    PYICEBERG;

    static final String HEADER = "Ledgerline-Name-Mapping";

    /**
     * No Java client names its engine. Spark pins every scan to a snapshot and ignores letter case. Unless told otherwise,
     * Flink pins none, and the generic and Arrow readers do neither.
     */
    static Reader of(Exchange exchange, JsonNode request) {
        if (isPyIceberg(exchange)) {
            return PYICEBERG;
        }
        if (claimsNameMapping(exchange)) {
            return LIKE_SPARK;
        }
        boolean likeSpark = request.hasNonNull("snapshot-id")
                && !request.path("case-sensitive").asBoolean(true);
        return likeSpark ? LIKE_SPARK : UNKNOWN;
    }

    static boolean claimsNameMapping(Exchange exchange) {
        return "true".equalsIgnoreCase(exchange.header(HEADER));
    }

    static boolean isPyIceberg(Exchange exchange) {
        return clientOf(exchange).startsWith("PyIceberg");
    }

    static boolean isIcebergForJava(Exchange exchange) {
        return clientOf(exchange).startsWith("Apache Iceberg");
    }

    private static String clientOf(Exchange exchange) {
        return Objects.requireNonNullElse(exchange.header("X-Client-Version"), "");
    }
}
