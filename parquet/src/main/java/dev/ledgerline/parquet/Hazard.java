package dev.ledgerline.parquet;

import java.util.List;
import java.util.Set;

/**
 * Why some engines may silently misread one column of a file.
 *
 * @param column its position in the table
 * @param problem the rest of a sentence that starts with the file's name
 * @param leaf the path of the one leaf that is harmed, or empty for the whole column
 */
public record Hazard(int column, boolean isPartition, Cause cause, String problem, List<String> leaf) {
    public Hazard(int column, boolean isPartition, Cause cause, String problem) {
        this(column, isPartition, cause, problem, List.of());
    }

    /** The engines that open a table's files without any of Ledgerline's code. */
    public enum Engine {
        ICEBERG_FOR_JAVA("Iceberg for Java"),
        PYICEBERG("PyIceberg"),
        DELTA_ON_SPARK("Delta on Spark"),
        /** With Polars, which uses it. */
        DELTA_RS("delta-rs");

        private final String title;

        Engine(String title) {
            this.title = title;
        }

        public String title() {
            return title;
        }
    }

    @SuppressWarnings("ImmutableEnumChecker")
    public enum Cause {
        TYPE(Engine.values()),
        /** Another letter case, at any depth, or a renamed column's new name. */
        SPELLING(Engine.values()),
        /** It harms only a filter on the column. */
        BOUNDS(Engine.values()),
        /** Readers skip a row group that is falsely said to hold only nulls. It too harms only a filter. */
        NULL_COUNT(Engine.values()),
        /** Arrow skips a dictionary's row group of only nulls. It harms only a filter that asks for that leaf's nulls. */
        NULL_DICTIONARY(Engine.PYICEBERG),
        /** The file's statistics may rule it out. */
        CALENDAR(Engine.values()),
        /** Arrow decodes INT96 to nanoseconds, which overflow. The file's statistics may rule it out. */
        FAR_INT96(Engine.PYICEBERG, Engine.DELTA_RS),
        /** A form of the table's type that Iceberg's format does not have. */
        FORM(Engine.ICEBERG_FOR_JAVA),
        /** A list that is not marked as one. */
        BARE_LIST(Engine.ICEBERG_FOR_JAVA, Engine.PYICEBERG, Engine.DELTA_RS),
        /** A stored partition column differs from the committed value. Iceberg for Java skips row groups by it. */
        OTHER_PARTITION(Engine.ICEBERG_FOR_JAVA, Engine.PYICEBERG),
        /** A stored partition column may differ from the committed value. */
        UNKNOWN_PARTITION(Engine.PYICEBERG),
        /** A field has another id than the catalog's. It harms every column. */
        FOREIGN_IDS(Engine.ICEBERG_FOR_JAVA, Engine.PYICEBERG),

        /** The parts of an array or a map have other field ids than the catalog's. */
        MEMBER_IDS(Engine.ICEBERG_FOR_JAVA, Engine.PYICEBERG);

        private final Set<Engine> harmed;

        Cause(Engine... harmed) {
            this.harmed = Set.of(harmed);
        }
    }

    /** Only PyIceberg prefers a file's own partition column to the value in its entry. */
    public boolean harms(Engine engine) {
        return cause.harmed.contains(engine)
                && (!isPartition || engine == Engine.PYICEBERG || cause == Cause.OTHER_PARTITION);
    }

    public boolean harmsOnlyFilters() {
        return cause == Cause.BOUNDS || cause == Cause.NULL_COUNT;
    }

    /** Whether the footer's bounds for the column may not be values of the table's type. */
    public boolean hidesValues() {
        return cause == Cause.TYPE || cause == Cause.CALENDAR;
    }

    /** Whether {@link Hazards#standing} may take it out. */
    public boolean dependsOnValues() {
        return cause == Cause.CALENDAR || cause == Cause.FAR_INT96;
    }
}
