package dev.ledgerline.delta.iceberg;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** The identity partitions that every live file has. Any other column is read from the files, and pruned by its bounds. */
final class Partitions {
    private final TableMetadata table;
    private final List<Field> columns = new ArrayList<>();
    private final Map<Integer, List<Integer>> identitiesBySpec = new ConcurrentHashMap<>();

    Partitions(TableMetadata table, List<Field> schema) {
        this.table = table;
        for (int id : identities(table.defaultSpec())) {
            schema.stream()
                    .filter(column -> column.mappingId() == id && column.type() != Primitive.BINARY)
                    .filter(column -> !columns.contains(column))
                    .forEach(columns::add);
        }
    }

    /** As in {@link TableMetadata#identities}. */
    List<Integer> identities(int spec) {
        return identitiesBySpec.computeIfAbsent(spec, table::identities);
    }

    /** Gives up the columns by which this file is not partitioned, or whose empty text would be read as null. */
    void narrowTo(Manifests.Entry file) {
        columns.removeIf(
                column -> !identities(file.spec()).contains(column.mappingId()) || "".equals(valueOf(file, column)));
    }

    List<Field> columns() {
        return columns;
    }

    Map<String, @Nullable String> valuesOf(Manifests.Entry file) {
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        columns.forEach(column -> values.put(column.name(), valueOf(file, column)));
        return values;
    }

    private @Nullable String valueOf(Manifests.Entry file, Field column) {
        Object value = ((GenericRecord) file.file().get("partition"))
                .get(identities(file.spec()).indexOf(column.mappingId()));
        DataType type = column.type();
        if (value == null) {
            return null;
        } else if (type instanceof DataType.Decimal decimal) {
            return new BigDecimal(new BigInteger(((GenericFixed) value).bytes()), decimal.scale()).toPlainString();
        }
        return switch ((Primitive) type) {
            case DATE -> LocalDate.ofEpochDay((Integer) value).toString();
            case TIMESTAMP -> timeOf((Long) value) + "Z";
            case TIMESTAMP_NTZ -> timeOf((Long) value).replace('T', ' ');
            case DOUBLE -> Double.toString(((Number) value).doubleValue());
            default -> value.toString();
        };
    }

    private static String timeOf(long micros) {
        return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
                LocalDateTime.ofInstant(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), ZoneOffset.UTC));
    }
}
