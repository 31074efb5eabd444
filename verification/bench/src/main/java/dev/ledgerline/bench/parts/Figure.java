package dev.ledgerline.bench.parts;

import java.util.Locale;

/** One measurement. */
public record Figure(Measure measure, double value) {
    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%-48s %12s %s", measure.label(), text(value), measure.unit());
    }

    /** The value to about three significant digits. */
    public static String text(double value) {
        return String.format(
                Locale.ROOT, value >= 100 ? "%,.0f" : value >= 10 ? "%.1f" : value >= 1 ? "%.2f" : "%.3f", value);
    }
}
