package dev.ledgerline.api.schema;

import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Earlier Spark connectors stored a CHAR(n) with its padding, which only Spark ignores. Any other engine would miss such
 * rows, so it gets no plan of a version with that type until the table's owner says that the values were rewritten.
 */
public final class CharPadding {
    /** Listed in {@code Ledgerline-Features} by a client that ignores the padding, or compares no values. */
    public static final String FEATURE = "char-padding";

    /** The table's property, which is {@link #REMOVED} or absent. */
    public static final String PROPERTY = "charPadding";

    static final String REMOVED = "removed";

    private static final String DECLARED_TYPE_KEY = "__CHAR_VARCHAR_TYPE_STRING";
    private static final Pattern CHAR = Pattern.compile("\\bchar\\(", Pattern.CASE_INSENSITIVE);

    private CharPadding() {}

    /** Whether Spark has declared the field as a CHAR(n), or as a type that holds one. */
    public static boolean isDeclared(Field field) {
        return field.metadata().get(DECLARED_TYPE_KEY) instanceof String type
                && CHAR.matcher(type).find();
    }

    /** Comes before files are listed for a reader that compares plain strings. */
    public static void requireRemoved(TableDefinition table) {
        paddedColumn(table).ifPresent(column -> {
            throw LedgerlineException.badRequest(("The column '%s' has Spark's type CHAR(n), and at this version its"
                            + " values may be padded, so that only Spark's connector would match them. In Spark, run"
                            + " UPDATE t SET c = c for each such column, and then ALTER TABLE t SET TBLPROPERTIES"
                            + " (%s = '%s'). Earlier versions stay Spark's alone.")
                    .formatted(column, PROPERTY, REMOVED));
        });
    }

    /** A restore keeps the table's properties, and must not make this one false. */
    public static void requireRestorable(TableDefinition earlier, TableDefinition present) {
        if (isRemoved(present) && paddedColumn(earlier).isPresent()) {
            throw LedgerlineException.badRequest("That version may hold padded CHAR(n) values. Nothing was written."
                    + " Unset the property " + PROPERTY + ", restore, and remove the padding again.");
        }
    }

    private static boolean isRemoved(TableDefinition table) {
        return REMOVED.equals(table.properties().get(PROPERTY));
    }

    private static Optional<String> paddedColumn(TableDefinition table) {
        List<Field> columns = isRemoved(table) ? List.of() : table.schema();
        return columns.stream().filter(CharPadding::isDeclared).map(Field::name).findFirst();
    }
}
