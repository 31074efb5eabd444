package dev.ledgerline.bench.model;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The synthetic table of one {@link TableSpec}. Immutable, and safe to share between threads. */
public final class Shipments {
    /** Weights, in hundredths of a kilogram, stay below this except in the files that hold an outlier. */
    static final long USUAL_WEIGHT_LIMIT = 100_000;

    static final long OUTLIER_WEIGHT_LIMIT = 4_000_000;

    static final int FILES_PER_MISSING = 100_000;

    private final TableSpec spec;
    private final List<Column> columns;
    private final List<Column> partitionColumns;
    private final Arrivals arrivals;
    private final FileNames names;
    private final NarrowValues shipmentIds;
    private final NarrowValues trackingNumbers;
    private final @Nullable Column keyColumn;
    private final Journeys journeys;
    private final Sprinkle outliers;
    private final Map<Shape, Sprinkle> missing = new EnumMap<>(Shape.class);
    private final long entryKey;

    public Shipments(TableSpec spec) {
        this.spec = spec;
        this.columns = spec.allColumns();
        this.partitionColumns = spec.partitionColumns();
        this.arrivals = new Arrivals(spec.rows(), spec.fileMillis(), Hashes.of(spec.seed(), 1));
        this.names = new FileNames(spec.layout(), arrivals, Hashes.of(spec.seed(), 2));
        this.shipmentIds = new NarrowValues(spec.rows(), Hashes.of(spec.seed(), 3));
        this.trackingNumbers = new NarrowValues(spec.rows(), Hashes.of(spec.seed(), 4));
        this.keyColumn = spec.keyColumn();
        this.journeys = new Journeys(spec.rows(), spec.ids(), Hashes.of(spec.seed(), 7));
        this.outliers = new Sprinkle(1_000, Hashes.of(spec.seed(), 5));
        this.entryKey = Hashes.of(spec.seed(), 6);
        for (Column column : Columns.QUERIED) {
            missing.put(column.shape(), new Sprinkle(FILES_PER_MISSING, Hashes.of(spec.seed(), 100L + column.index())));
        }
    }

    public TableSpec spec() {
        return spec;
    }

    public List<Column> columns() {
        return columns;
    }

    public List<Column> partitionColumns() {
        return partitionColumns;
    }

    /** Whether the table has this one of {@link Columns#QUERIED}, or its counterpart. */
    public boolean has(Column column) {
        return column.index() < spec.columns();
    }

    /** See {@link TableSpec#keyColumn}. */
    public @Nullable Column keyColumn() {
        return keyColumn;
    }

    /** Whether this column's values follow {@link #journeys}. */
    boolean isScattered(Column column) {
        return keyColumn != null && column.shape().spread() == Shape.NARROW_ID;
    }

    public Journeys journeys() {
        return journeys;
    }

    public Arrivals arrivals() {
        return arrivals;
    }

    public FileNames names() {
        return names;
    }

    /** Whether {@code synth} removed the file at this position. The dead rows are spread evenly over arrival. */
    public boolean isDeadRow(long position) {
        return position < spec.rows() && liveBefore(position + 1) == liveBefore(position);
    }

    /** How many of the files that {@code synth} leaves live arrive before this position. */
    public long liveBefore(long position) {
        return position * spec.files() / spec.rows();
    }

    /** The position of the file that has {@code rank} live files before it. */
    public long livePosition(long rank) {
        return ((rank + 1) * spec.rows() - 1) / spec.files();
    }

    public long sizeBytes(long number) {
        return 20_000 + Hashes.below(entryHash(number), 200_000);
    }

    long entryHash(long number) {
        return Hashes.of(entryKey, number);
    }

    /** The positions that lack statistics for a queried column. */
    Sprinkle missing(Column column) {
        return Objects.requireNonNull(missing.get(column.shape().spread()));
    }

    Sprinkle outliers() {
        return outliers;
    }

    NarrowValues narrowValues(Column column) {
        return column.shape().spread() == Shape.NARROW_ID ? shipmentIds : trackingNumbers;
    }
}
