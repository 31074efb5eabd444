package dev.ledgerline.api.schema;

import dev.ledgerline.api.LedgerlineException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a table's data files are looked after, as its {@linkplain TableProperties properties} state it.
 *
 * @param isAutomatic whether the table is packed and vacuumed without a command
 * @param clusterBy the columns by which packing sorts rows
 * @param targetFileBytes the size that packing aims at. Files under half of it are small
 */
public record UpkeepSettings(boolean isAutomatic, List<Field> clusterBy, long targetFileBytes) {
    /** {@value #AUTOMATIC} or {@value #MANUAL}. */
    public static final String UPKEEP = "upkeep";

    /** Column names with commas between them. */
    public static final String CLUSTER_BY = "clusterBy";

    /** A number of bytes, KiB, MiB or GiB. */
    public static final String TARGET_FILE_SIZE = "targetFileSize";

    public static final List<String> PROPERTIES = List.of(UPKEEP, CLUSTER_BY, TARGET_FILE_SIZE);
    public static final String AUTOMATIC = "auto";
    public static final String MANUAL = "manual";
    public static final long DEFAULT_TARGET_BYTES = 128L << 20;

    private static final long LEAST_TARGET_BYTES = 1 << 10;
    private static final long MOST_TARGET_BYTES = 1 << 30;
    private static final Pattern SIZE = Pattern.compile("([0-9]{1,10})|([0-9]{1,7}) ?([KMG])iB");

    /** Refuses properties that cannot be followed. */
    static UpkeepSettings of(Map<String, String> properties, List<Field> schema, List<String> partitionBy) {
        for (String name : PROPERTIES) {
            if (properties.keySet().stream().anyMatch(given -> given.equalsIgnoreCase(name) && !given.equals(name))) {
                throw LedgerlineException.badRequest("Spell the property " + name + " in just these letters.");
            }
        }
        String mode = properties.getOrDefault(UPKEEP, MANUAL);
        if (!mode.equals(AUTOMATIC) && !mode.equals(MANUAL)) {
            throw LedgerlineException.badRequest("A table's upkeep is auto or manual, not '" + mode + "'.");
        }
        String size = properties.get(TARGET_FILE_SIZE);
        return new UpkeepSettings(
                mode.equals(AUTOMATIC),
                columnsIn(properties.getOrDefault(CLUSTER_BY, ""), schema, partitionBy),
                size == null ? DEFAULT_TARGET_BYTES : bytesIn(size));
    }

    /** Two files of half the target would not make a better one. */
    public boolean isSmall(long fileBytes) {
        return fileBytes < targetFileBytes / 2;
    }

    private static long bytesIn(String text) {
        Matcher size = SIZE.matcher(text);
        long bytes = 0;
        if (size.matches()) {
            bytes = size.group(1) != null
                    ? Long.parseLong(size.group(1))
                    : Long.parseLong(size.group(2)) << (10 * (1 + "KMG".indexOf(size.group(3))));
        }
        if (bytes < LEAST_TARGET_BYTES || bytes > MOST_TARGET_BYTES) {
            throw LedgerlineException.badRequest(
                    TARGET_FILE_SIZE + " takes a size from 1KiB to 1GiB, such as 128MiB, not '" + text + "'.");
        }
        return bytes;
    }

    private static List<Field> columnsIn(String list, List<Field> schema, List<String> partitionBy) {
        if (list.isBlank()) {
            return List.of();
        }
        List<Field> columns = new ArrayList<>();
        for (String name : list.split(",", -1)) {
            String start = CLUSTER_BY + " names '" + name.strip() + "'";
            Field column = schema.stream()
                    .filter(field -> field.name().equalsIgnoreCase(name.strip()))
                    .findFirst()
                    .orElseThrow(() -> LedgerlineException.badRequest(
                            start + ", which is not a top-level column. Give their names with commas between them."));
            if (!column.type().isScalar()) {
                throw LedgerlineException.badRequest(start + ", which is nested and so has no bounds. Leave it out.");
            } else if (partitionBy.contains(column.name())) {
                throw LedgerlineException.badRequest(start + ", which partitions the table already. Leave it out.");
            } else if (columns.contains(column)) {
                throw LedgerlineException.badRequest(start + " twice.");
            }
            columns.add(column);
        }
        return List.copyOf(columns);
    }
}
