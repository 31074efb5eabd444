package dev.ledgerline.rows.source;

/**
 * Receives the values of a text file, row by row. A value is a {@link String} of unknown type, a {@link Quoted},
 * {@link JsonNumber} or {@link Blank}, or a {@link java.util.List} or {@link java.util.Map} of values. A field that a
 * JSON object leaves out is not passed on.
 */
interface Cells {
    /** A JSON string, which is not taken for a number when a table is created. */
    record Quoted(String text) {
        @Override
        public String toString() {
            return text;
        }
    }

    /** A JSON number, whose meaning no option changes. */
    record JsonNumber(String text) {
        @Override
        public String toString() {
            return text;
        }
    }

    /** A value that already has its column's type, as one from a folder's name does. */
    record Typed(Object value) {}

    /** A field without text. */
    enum Blank {
        /** {@code ""} from a CSV writer that quotes only where it must: the empty string, if the column can hold one. */
        EMPTY,
        /** A missing value. */
        NULL;

        @Override
        public String toString() {
            return "";
        }
    }

    /** The number, zero or more, by which {@link #value} names this column. */
    int column(String name);

    void value(int column, Object value);

    void endRow();
}
