package dev.ledgerline.iceberg;

import java.math.BigDecimal;
import java.sql.Array;
import java.sql.Blob;
import java.sql.SQLException;
import java.sql.Struct;
import java.sql.Timestamp;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.sql.Row;
import scala.jdk.javaapi.CollectionConverters;

/** Spells a value from Spark or from DuckDB, so that equal values read the same. */
final class Values {
    private Values() {}

    static String spell(Object value) {
        try {
            return String.valueOf(plain(value));
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private static Object plain(Object value) throws SQLException {
        if (value instanceof Row row) {
            return plain(row.toSeq());
        } else if (value instanceof scala.collection.Seq<?> items) {
            return plain(CollectionConverters.asJava(items));
        } else if (value instanceof scala.collection.Map<?, ?> entries) {
            return plain(CollectionConverters.asJava(entries));
        } else if (value instanceof Struct struct) {
            return plain(Arrays.asList(struct.getAttributes()));
        } else if (value instanceof Array array) {
            return plain(Arrays.asList((Object[]) array.getArray()));
        } else if (value instanceof List<?> items) {
            List<String> spelled = new ArrayList<>();
            items.forEach(item -> spelled.add(spell(item)));
            return spelled;
        } else if (value instanceof Map<?, ?> entries) {
            Map<String, String> spelled = new TreeMap<>();
            entries.forEach((key, item) -> spelled.put(spell(key), spell(item)));
            return spelled;
        }
        return scalar(value);
    }

    private static Object scalar(Object value) throws SQLException {
        if (value instanceof Blob blob) {
            return scalar(blob.length() == 0 ? new byte[0] : blob.getBytes(1, (int) blob.length()));
        } else if (value instanceof byte[] bytes) {
            return "x" + HexFormat.of().formatHex(bytes);
        } else if (value instanceof OffsetDateTime time) {
            return time.toInstant();
        } else if (value instanceof Timestamp time) {
            return time.toLocalDateTime();
        } else if (value instanceof BigDecimal number) {
            return number.toPlainString();
        }
        return value instanceof String text ? "'" + text + "'" : value;
    }
}
