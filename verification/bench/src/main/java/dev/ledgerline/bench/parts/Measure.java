package dev.ledgerline.bench.parts;

/** What the parts measure. */
public enum Measure {
    HOUR_FIRST("one hour, opening the table", "ms"),
    HOUR_EARLY("one hour, in the first seconds", "ms"),
    HOUR_WARM("one hour, warm", "ms"),
    NEEDLE_FIRST("one shipment_id, first use of the column", "ms"),
    NEEDLE_WARM("one shipment_id, warm", "ms"),
    ALL_FILES("all files", "s"),
    HOUR_HANDED_OVER("one hour, handed to one caller", "ms"),
    ALL_HANDED_OVER("all files, handed to one caller", "s"),
    NEEDLE_RATE("served, one shipment_id", "plans/s"),
    RANGE_RATE("served, a range or prefix", "plans/s"),
    MINUTES_RATE("served, minutes", "plans/s"),
    DAY_AND_COLUMN_RATE("served, a day and a column", "plans/s"),
    MIX_RATE("served, all four", "plans/s"),
    MIX_RATE_BESIDE_COMMITS("served, all four beside commits", "plans/s"),
    COMMIT_RATE_BESIDE_PLANS("served, the commits beside them", "commits/s"),
    SMALL_P99_BESIDE_COMMITS("served, worst p99 beside commits", "ms"),
    JSON_FIRST_FILE("a day as JSON, first file", "ms"),
    JSON_RATE("a day as JSON", "M files/s"),
    ARROW_FIRST_FILE("a day as Arrow, first file", "ms"),
    ARROW_RATE("a day as Arrow", "M files/s"),
    JSON_RATE_WARM("a day as JSON, warm", "M files/s"),
    ARROW_RATE_WARM("a day as Arrow, warm", "M files/s"),
    LARGE_COMMITS("100 commits of 5,000 files", "s"),
    CHECKPOINT("checkpoint after them", "s"),
    FULL_CHECKPOINT("full checkpoint", "s"),
    MERGE("merge, plan to acknowledgement", "s"),
    COMMIT_RATE("commits of 10 files", "commits/s"),
    START_TO_HEALTH("process start to /health", "s"),
    START_TO_PLAN("process start to first plan", "s"),
    START_TO_NEEDLE("process start to first shipment_id", "s"),
    PEAK_LOCAL_DISK("peak local disk", "MiB"),
    PEAK_RSS("peak RSS", "MiB");

    private final String label;
    private final String unit;

    Measure(String label, String unit) {
        this.label = label;
        this.unit = unit;
    }

    public String label() {
        return label;
    }

    public String unit() {
        return unit;
    }

    public boolean moreIsBetter() {
        return unit.endsWith("/s");
    }

    public Figure of(double value) {
        return new Figure(this, value);
    }

    public Figure ofBytes(long bytes) {
        return of(bytes / (double) (1 << 20));
    }

    /** A time, given in seconds whatever this measure's unit. */
    public Figure ofSeconds(double seconds) {
        return of(unit.equals("ms") ? seconds * 1e3 : seconds);
    }
}
