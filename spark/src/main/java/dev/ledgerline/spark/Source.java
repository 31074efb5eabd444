package dev.ledgerline.spark;

import java.util.Collection;
import java.util.List;

/** Where some of a query's rows come from. */
public sealed interface Source
        permits TableRef, Source.Untraced, Source.Stored, Source.TimeTravel, Source.Other, Source.Step, Source.Listed {

    /** How rows leave Spark's sight. */
    enum Way {
        /** They are handed to the program, which may make a frame of them. */
        DRIVER,
        /** A query becomes an RDD unannounced, as with PySpark's {@code .rdd}. Its lineage omits broadcasts. */
        RDD
    }

    /**
     * Rows that may have been made from any table.
     *
     * @param madeAt an expression id of their frame, or the id of their RDD if that is their way. Spark counts both
     *     up, so it tells what was read before
     */
    record Untraced(Way way, long madeAt) implements Source {}

    /** Rows in a folder, a file or a table, which may be one of the {@code Copies} of another table. */
    record Stored(String place) implements Source {
        public static final Stored UNKNOWN = new Stored("");

        public static List<Stored> among(Collection<Source> sources) {
            return sources.stream()
                    .filter(Stored.class::isInstance)
                    .map(Stored.class::cast)
                    .toList();
        }

        public boolean holds(Stored other) {
            return !equals(UNKNOWN) && (equals(other) || other.place.startsWith(place + "/"));
        }
    }

    /** Rows of a version that was named while {@code newest} was the table's. Only a copy of them is guarded. */
    record TimeTravel(TableRef newest) implements Source {}

    /** Rows of any other origin, such as literals or a range. A program can have made them from anything. */
    record Other() implements Source {}

    /** Rows of a table were kept for having one of a list of values in this column. */
    record Listed(String column) implements Source {
        /** Stands for one that was renamed or computed. */
        public static final String ANY_COLUMN = "";
    }

    /** What rows of a table have been through. After both, a row may be there because the table lacked it. */
    enum Step implements Source {
        /** They have met another input, as in a join. */
        COMBINED,
        /** A step that is not known to be {@code Monotonic}. */
        NOT_MONOTONIC
    }
}
