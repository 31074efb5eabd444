package dev.ledgerline.bench.model;

/** Writes synthetic files as a client would: JSON Lines in Delta Lake's shape. Each thread needs its own. */
public final class ActionText {
    private final Shipments table;
    private final FileEntry entry;
    private final StringBuilder maximums = new StringBuilder();
    private final StringBuilder nullCounts = new StringBuilder();

    public ActionText(Shipments table) {
        this.table = table;
        this.entry = new FileEntry(table);
    }

    public void appendAdd(long number, StringBuilder text) {
        entry.moveTo(number);
        text.append("{\"add\":{\"path\":\"").append(table.names().path(number));
        text.append("\",\"size\":").append(entry.sizeBytes());
        text.append(",\"modificationTime\":").append(entry.modificationMillis());
        appendPartitionValues(text.append(",\"partitionValues\":"));
        text.append(",\"stats\":");
        appendStatistics(number, text);
        text.append("}}\n");
    }

    public void appendRemove(long number, StringBuilder text) {
        text.append("{\"remove\":{\"path\":\"")
                .append(table.names().path(number))
                .append("\"}}\n");
    }

    private void appendPartitionValues(StringBuilder text) {
        text.append('{');
        boolean first = true;
        for (Column column : table.partitionColumns()) {
            appendBound(column, entry.partitionValue(column), first, text);
            first = false;
        }
        text.append('}');
    }

    public String statistics(long number) {
        StringBuilder text = new StringBuilder();
        appendStatistics(number, text);
        return text.toString();
    }

    private void appendStatistics(long number, StringBuilder text) {
        entry.moveTo(number);
        maximums.setLength(0);
        nullCounts.setLength(0);
        text.append("{\"numRecords\":").append(entry.records()).append(",\"minValues\":{");
        for (Column column : table.columns()) {
            entry.select(column);
            if (entry.hasBounds()) {
                boolean first = maximums.isEmpty();
                appendBound(column, entry.minimum(), first, text);
                appendBound(column, entry.maximum(), first, maximums);
            }
            if (entry.hasNullCount()) {
                appendName(column, nullCounts.isEmpty(), nullCounts).append(entry.nullCount());
            }
        }
        text.append("},\"maxValues\":{").append(maximums);
        text.append("},\"nullCount\":{").append(nullCounts).append("}}");
    }

    private static void appendBound(Column column, long value, boolean first, StringBuilder text) {
        String quote = column.shape().isQuoted() ? "\"" : "";
        column.shape().appendText(value, appendName(column, first, text).append(quote));
        text.append(quote);
    }

    private static StringBuilder appendName(Column column, boolean first, StringBuilder text) {
        return text.append(first ? "\"" : ",\"").append(column.name()).append("\":");
    }
}
