package dev.ledgerline.bench.model;

import java.util.IdentityHashMap;
import java.util.Map;

/** Writes synthetic files as a client would: JSON Lines in Delta Lake's shape. Each thread needs its own. */
public final class ActionText {
    private static final byte[] RECORDS = Spelling.ascii("{\"numRecords\":");
    private static final byte[] MINIMUMS = Spelling.ascii(",\"minValues\":{");
    private static final byte[] MAXIMUMS = Spelling.ascii("},\"maxValues\":{");
    private static final byte[] NULL_COUNTS = Spelling.ascii("},\"nullCount\":{");

    private final Shipments table;
    private final FileEntry entry;
    private final Map<Column, byte[]> keys = new IdentityHashMap<>();
    private final Spelling whole = new Spelling();
    private final Spelling minimums = new Spelling();
    private final Spelling maximums = new Spelling();
    private final Spelling nullCounts = new Spelling();

    public ActionText(Shipments table) {
        this.table = table;
        this.entry = new FileEntry(table);
    }

    public void appendAdd(long number, StringBuilder text) {
        appendAddUpToStatistics(number, text).append(statistics(number)).append("}}\n");
    }

    /** With the statistics in a string, as Delta Lake and the Java client write them. It costs more to read. */
    public void appendQuotedAdd(long number, StringBuilder text) {
        appendAddUpToStatistics(number, text).append('"');
        text.append(spellStatistics(number).escaped()).append("\"}}\n");
    }

    private StringBuilder appendAddUpToStatistics(long number, StringBuilder text) {
        entry.moveTo(number);
        text.append("{\"add\":{\"path\":\"").append(table.names().path(number));
        text.append("\",\"size\":").append(entry.sizeBytes());
        text.append(",\"modificationTime\":").append(entry.modificationMillis());
        whole.clear();
        for (Column column : table.partitionColumns()) {
            appendValue(column, key(column), entry.partitionValue(column), whole);
        }
        return text.append(",\"partitionValues\":{").append(whole).append("},\"stats\":");
    }

    public void appendRemove(long number, StringBuilder text) {
        text.append("{\"remove\":{\"path\":\"")
                .append(table.names().path(number))
                .append("\"}}\n");
    }

    public String statistics(long number) {
        return spellStatistics(number).toString();
    }

    private Spelling spellStatistics(long number) {
        entry.moveTo(number);
        minimums.clear();
        maximums.clear();
        nullCounts.clear();
        for (Column column : table.columns()) {
            byte[] key = key(column);
            entry.select(column);
            if (entry.hasBounds()) {
                appendValue(column, key, entry.minimum(), minimums);
                appendValue(column, key, entry.maximum(), maximums);
            }
            if (entry.hasNullCount()) {
                appendKey(key, nullCounts).number(entry.nullCount());
            }
        }
        whole.clear().append(RECORDS).number(entry.records());
        whole.append(MINIMUMS).append(minimums).append(MAXIMUMS).append(maximums);
        return whole.append(NULL_COUNTS).append(nullCounts).append('}').append('}');
    }

    private byte[] key(Column column) {
        return keys.computeIfAbsent(column, unknown -> Spelling.ascii("\"" + unknown.name() + "\":"));
    }

    private static void appendValue(Column column, byte[] key, long value, Spelling members) {
        appendKey(key, members);
        if (column.shape().isQuoted()) {
            members.append('"').value(column.shape(), value).append('"');
        } else {
            members.value(column.shape(), value);
        }
    }

    private static Spelling appendKey(byte[] key, Spelling members) {
        return (members.isEmpty() ? members : members.append(',')).append(key);
    }
}
