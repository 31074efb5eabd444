package dev.ledgerline.spark.stream;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.apache.spark.sql.connector.read.streaming.Offset;

/** What a stream's checkpoint holds. Spark stores no start for the first batch, so each offset has the stream's origin too. */
public final class StreamOffset extends Offset {
    /** Before the first batch, when the origin is still open. */
    public static final StreamOffset UNSTARTED = new StreamOffset("{}");

    private final String json;

    public record Progress(String tableId, StreamPosition origin, StreamPosition reached) {}

    StreamOffset(String json) {
        this.json = json;
    }

    public static StreamOffset of(Progress progress) {
        return new StreamOffset(new String(Json.toBytes(progress), StandardCharsets.UTF_8));
    }

    static Optional<Progress> progressIn(Offset offset) {
        try {
            return offset.equals(UNSTARTED)
                    ? Optional.empty()
                    : Optional.of(Json.mapper().readValue(offset.json(), Progress.class));
        } catch (IOException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    "The checkpoint is not that of a stream from a Ledgerline table. Give the query a new checkpointLocation.",
                    e);
        }
    }

    @Override
    public String json() {
        return json;
    }
}
