package dev.ledgerline.bench.model;

import org.jspecify.annotations.Nullable;

/** Writes synthetic files as a client would: JSON Lines in Delta Lake's shape. Each thread needs its own. */
public final class ActionText {
    private static final byte[] ADD = Spelling.ascii("{\"add\":{\"path\":\"");
    private static final byte[] SIZE = Spelling.ascii("\",\"size\":");
    private static final byte[] MODIFICATION_TIME = Spelling.ascii(",\"modificationTime\":");
    private static final byte[] PARTITION_VALUES = Spelling.ascii(",\"partitionValues\":{");
    private static final byte[] STATS = Spelling.ascii(",\"stats\":");
    private static final byte[] REMOVE = Spelling.ascii("{\"remove\":{\"path\":\"");
    private static final byte[] END = Spelling.ascii("}}\n");

    private final Shipments table;
    private final FileEntry entry;
    private final Spelling lines = new Spelling();
    private final Spelling partitionValues = new Spelling();
    private final StatisticsText plain;
    private @Nullable StatisticsText escaped;

    public ActionText(Shipments table) {
        this.table = table;
        this.entry = new FileEntry(table);
        this.plain = new StatisticsText(table.columns(), "\"");
    }

    public void appendAdd(long number, StringBuilder text) {
        lines.clear();
        beginAdd(number);
        text.append(plain.append(entry, lines).append(END));
    }

    public void appendRemove(long number, StringBuilder text) {
        lines.clear();
        remove(number);
        text.append(lines);
    }

    /**
     * Removes each of {@code numbers[from, to)} and adds its rewritten file. The statistics are in strings, as Delta
     * Lake and the Java client write them, which costs more to read.
     */
    public byte[] rewrites(long[] numbers, int from, int to) {
        if (escaped == null) {
            escaped = new StatisticsText(table.columns(), "\\\"");
        }
        lines.clear();
        for (int at = from; at < to; at++) {
            remove(numbers[at]);
            beginAdd(FileNumbers.rewritten(numbers[at]));
            escaped.append(entry, lines.append('"')).append('"').append(END);
        }
        return lines.toBytes();
    }

    public String statistics(long number) {
        return plain.append(entry.moveTo(number), lines.clear()).toString();
    }

    private void remove(long number) {
        lines.append(REMOVE).append(path(number)).append('"').append(END);
    }

    private void beginAdd(long number) {
        entry.moveTo(number);
        lines.append(ADD).append(path(number)).append(SIZE).number(entry.sizeBytes());
        lines.append(MODIFICATION_TIME).number(entry.modificationMillis());
        partitionValues.clear();
        for (Column column : table.partitionColumns()) {
            plain.appendMember(column, entry.partitionValue(column), partitionValues);
        }
        lines.append(PARTITION_VALUES).append(partitionValues).append('}');
        Column keyColumn = table.keyColumn();
        if (keyColumn != null) {
            appendKeys(keyColumn);
        }
        lines.append(STATS);
    }

    private void appendKeys(Column column) {
        byte[] quote = Spelling.ascii(column.shape().isQuoted() ? "\"" : "");
        lines.append(Spelling.ascii(",\"keys\":{\"" + column.name() + "\":"));
        for (int index = 0; index < entry.idCount(); index++) {
            lines.append(index == 0 ? '[' : ',');
            lines.append(quote).value(column.shape(), entry.id(index)).append(quote);
        }
        lines.append(']').append('}');
    }

    private byte[] path(long number) {
        return Spelling.ascii(table.names().path(number));
    }
}
