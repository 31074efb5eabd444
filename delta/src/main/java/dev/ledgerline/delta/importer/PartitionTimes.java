package dev.ledgerline.delta.importer;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.action.Rounding;
import dev.ledgerline.core.action.Times;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A timestamp partition value without an offset is in its writer's time zone, which a Delta log does not record. */
record PartitionTimes(@Nullable ZoneId writerZone) {
    /** The value as Ledgerline needs it. One that is no timestamp at all is left for the commit to refuse. */
    String resolve(Field column, String value) {
        if (column.type() != DataType.Primitive.TIMESTAMP || value.isEmpty() || Times.hasOffset(value)) {
            return value;
        }
        long micros;
        try {
            micros = Times.parseTimestamp(value, Rounding.EXACT);
        } catch (IllegalArgumentException malformed) {
            return value;
        }
        if (writerZone == null) {
            throw LedgerlineException.badRequest("The partition column '" + column.name() + "' has the timestamp '"
                    + value + "', which is in the time zone of the program that wrote it, and the Delta log does not"
                    + " say which that was. Name it with --writer-time-zone, such as Europe/Oslo or UTC. For Spark it"
                    + " is spark.sql.session.timeZone, and for delta-rs it is UTC.");
        }
        LocalDateTime local = LocalDateTime.ofInstant(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), ZoneOffset.UTC);
        List<ZoneOffset> offsets = writerZone.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            String problem = offsets.isEmpty()
                    ? "does not occur in " + writerZone + ". Name the zone of the program that wrote it."
                    : "occurs twice in " + writerZone + ", and the Delta log does not say which is meant. Rewrite that"
                            + " partition with a Delta Lake that writes such values in UTC. If all values have one"
                            + " offset, such as " + offsets.get(0) + ", you can pass that as --writer-time-zone.";
            throw LedgerlineException.badRequest("The partition column '%s' has the timestamp '%s', which %s"
                    .formatted(column.name(), value, problem));
        }
        return local.toInstant(offsets.get(0)).toString();
    }
}
