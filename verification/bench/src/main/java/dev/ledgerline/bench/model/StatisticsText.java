package dev.ledgerline.bench.model;

import java.util.IdentityHashMap;
import java.util.List;

/** Spells files' {@code stats} objects. Each thread needs its own. */
final class StatisticsText {
    private final List<Column> columns;
    private final byte[] quote;
    private final byte[] recordsKey;
    private final byte[] minimumsKey;
    private final byte[] maximumsKey;
    private final byte[] nullCountsKey;
    private final IdentityHashMap<Column, byte[]> columnKeys = new IdentityHashMap<>();

    private final Spelling minimums = new Spelling();
    private final Spelling maximums = new Spelling();
    private final Spelling nullCounts = new Spelling();

    /** @param quote a quotation mark, with a backslash if the text is to stand inside a string */
    StatisticsText(List<Column> columns, String quote) {
        this.columns = columns;
        this.quote = Spelling.ascii(quote);
        this.recordsKey = key("numRecords");
        this.minimumsKey = key("minValues");
        this.maximumsKey = key("maxValues");
        this.nullCountsKey = key("nullCount");
    }

    Spelling append(FileEntry entry, Spelling text) {
        minimums.clear();
        maximums.clear();
        nullCounts.clear();
        for (Column column : columns) {
            entry.select(column);
            if (entry.hasBounds()) {
                appendMember(column, entry.minimum(), minimums);
                appendMember(column, entry.maximum(), maximums);
            }
            if (entry.hasNullCount()) {
                appendKey(column, nullCounts).number(entry.nullCount());
            }
        }
        text.append('{').append(recordsKey).number(entry.records());
        appendObject(minimumsKey, minimums, text);
        appendObject(maximumsKey, maximums, text);
        appendObject(nullCountsKey, nullCounts, text);
        return text.append('}');
    }

    void appendMember(Column column, long value, Spelling members) {
        appendKey(column, members);
        if (column.shape().isQuoted()) {
            members.append(quote).value(column.shape(), value).append(quote);
        } else {
            members.value(column.shape(), value);
        }
    }

    private static void appendObject(byte[] key, Spelling members, Spelling text) {
        text.append(',').append(key).append('{').append(members).append('}');
    }

    private Spelling appendKey(Column column, Spelling members) {
        byte[] key = columnKeys.computeIfAbsent(column, unknown -> key(unknown.name()));
        return (members.isEmpty() ? members : members.append(',')).append(key);
    }

    private byte[] key(String name) {
        return new Spelling()
                .append(quote)
                .append(Spelling.ascii(name))
                .append(quote)
                .append(':')
                .toBytes();
    }
}
