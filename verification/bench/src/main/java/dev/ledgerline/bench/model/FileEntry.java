package dev.ledgerline.bench.model;

import java.util.LinkedHashMap;
import java.util.Map;

/** A cursor over one file's entry and, within it, one column's statistics. Each thread needs its own. */
public final class FileEntry {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Shipments table;
    private long number;
    private long position;
    private long hash;
    private long firstEventMillis;

    private final long[] ids;
    /** Negative until they are asked for. */
    private int idCount;

    private boolean hasNullCount;
    private boolean hasBounds;
    private long minimum;
    private long maximum;
    private long nullCount;

    public FileEntry(Shipments table) {
        this.table = table;
        this.ids = new long[table.keyColumn() == null ? 0 : Journeys.IDS_PER_FILE];
    }

    public FileEntry moveTo(long fileNumber) {
        number = fileNumber;
        position = FileNumbers.position(fileNumber);
        idCount = -1;
        hash = table.entryHash(fileNumber);
        firstEventMillis = table.arrivals().firstEventMillis(position);
        return this;
    }

    public long sizeBytes() {
        return table.sizeBytes(number);
    }

    public long records() {
        return sizeBytes() / 150;
    }

    public long modificationMillis() {
        return table.arrivals().arrivalMillis(position) + 60_000 + hash % 5_000;
    }

    /** The partition, as days since 1970. */
    public long day() {
        return firstEventMillis / Arrivals.DAY_MILLIS;
    }

    /** The file's value in a partition column. */
    public long partitionValue(Column column) {
        return column.shape() == Shape.DEPOT ? table.names().depot(position) : day();
    }

    public Map<String, String> partitionValues() {
        Map<String, String> values = new LinkedHashMap<>();
        table.partitionColumns()
                .forEach(column -> values.put(column.name(), column.shape().text(partitionValue(column))));
        return values;
    }

    /** How many scattered ids the file holds. */
    public int idCount() {
        if (idCount < 0) {
            idCount = table.journeys().idsIn(position, ids);
        }
        return idCount;
    }

    /** One of the first {@link #idCount}, in no order. */
    public long id(int index) {
        return ids[index];
    }

    /** Works out a column's statistics, which the methods below then return. */
    public FileEntry select(Column column) {
        if (column.shape().isQueried()) {
            selectQueried(column);
        } else {
            selectWide(column);
        }
        return this;
    }

    public boolean hasBounds() {
        return hasBounds;
    }

    public boolean hasNullCount() {
        return hasNullCount;
    }

    public long minimum() {
        return minimum;
    }

    public long maximum() {
        return maximum;
    }

    public long nullCount() {
        return nullCount;
    }

    private void selectQueried(Column column) {
        Shape spread = column.shape().spread();
        hasBounds = spread == Shape.EVENT_DATE || !table.missing(column).marks(position);
        hasNullCount = hasBounds;
        nullCount = 0;
        if (table.isScattered(column)) {
            selectScattered();
            return;
        }
        switch (spread) {
            case EVENT_DATE -> setBounds(day(), day());
            case EVENT_TIME ->
                setBounds(firstEventMillis, table.arrivals().lastEventMillis(position, firstEventMillis));
            case WEIGHT -> selectWeight();
            default -> {
                NarrowValues values = table.narrowValues(column);
                long lowest = values.minimum(position);
                setBounds(lowest, lowest + values.width(position));
            }
        }
    }

    private void selectScattered() {
        setBounds(Long.MAX_VALUE, Long.MIN_VALUE);
        for (int index = 0; index < idCount(); index++) {
            setBounds(Math.min(minimum, ids[index]), Math.max(maximum, ids[index]));
        }
    }

    private void selectWeight() {
        long low = Hashes.of(table.entryHash(position), -1);
        long high = Hashes.of(low, 0);
        long usual = Shipments.USUAL_WEIGHT_LIMIT;
        setBounds(
                Hashes.below(low, 1_000),
                table.outliers().marks(position)
                        ? usual + Hashes.below(high, Shipments.OUTLIER_WEIGHT_LIMIT - usual)
                        : usual - 1 - Hashes.below(high, usual / 4));
    }

    private void selectWide(Column column) {
        long low = Hashes.of(hash, column.index());
        long high = Hashes.of(low, 0);
        // Bounds take the hashes' high bits, which leaves the low bits free for these choices.
        boolean allNull = column.shape() == Shape.UNUSED || (column.shape() == Shape.SENSOR && (high & 7) == 0);
        hasNullCount = (low & 1023) != 0;
        hasBounds = hasNullCount && !allNull;
        nullCount = allNull ? records() : column.index() % 2 == 0 ? 0 : (high >>> 3) & 15;
        switch (column.shape()) {
            case ID -> spanNearly(0, 10_000_000_000L, low, high, 1_000_000_000);
            case COUNT -> setBounds(Hashes.below(low, 10), 1_000 - Hashes.below(high, 500));
            case MEASURE -> spanNearly(0, 1_000_000_000_000L, low, high, 100_000_000_000L);
            case SENSOR -> setBounds(Hashes.below(low, 1_000), 100_000 - Hashes.below(high, 30_000));
            case MONEY -> setBounds(Hashes.below(low, 10_000), 1_000_000 - Hashes.below(high, 300_000));
            case TIME ->
                spanNearly(
                        firstEventMillis - 72 * HOUR_MILLIS,
                        firstEventMillis + 72 * HOUR_MILLIS,
                        low,
                        high,
                        12 * HOUR_MILLIS);
            case DATE -> spanNearly(day() - 14, day() + 14, low, high, 7);
            case PLACE -> spanNearly(0x10000, 0xFFFFF, low, high, 0x400);
            case SERIAL -> spanNearly(0, (1L << 60) - 1, low, high, 1L << 52);
            case DEPOT -> {
                nullCount = 0;
                setBounds(partitionValue(column), partitionValue(column));
            }
            default -> spanNearly(0, 15, low, high, 4);
        }
    }

    private void spanNearly(long lowest, long highest, long lowHash, long highHash, long slack) {
        setBounds(lowest + Hashes.below(lowHash, slack), highest - Hashes.below(highHash, slack));
    }

    private void setBounds(long lowest, long highest) {
        minimum = lowest;
        maximum = highest;
    }
}
