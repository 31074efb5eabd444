package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.command.ColumnNames;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads columns as they are typed on a command line: {@code day date, price decimal(10,2)}. */
final class Columns {
    static final String HELP = "Names and types, such as 'day date, id long, \"Net kg\" decimal(10,2)'.";

    private static final Pattern COLUMN = Pattern.compile("(.+?)[\\s:]+(\\w+\\s*(?:\\([^(]*\\))?)", Pattern.DOTALL);

    private Columns() {}

    static List<Field> parse(String text) {
        return ColumnNames.split(text).stream().map(Columns::parseOne).toList();
    }

    private static Field parseOne(String text) {
        Matcher column = COLUMN.matcher(text);
        if (!column.matches()) {
            throw LedgerlineException.badRequest("'" + text + "' is not a column's name and type, such as 'id long'.");
        }
        String name = column.group(1);
        if (name.contains(".") && !ColumnNames.isQuoted(name)) {
            throw LedgerlineException.badRequest(
                    ("'%1$s' names a field of a struct, and only 'create --definition' can declare those. For a column"
                                    + " with a dot in its name, write \"%1$s\" in quotes.")
                            .formatted(name));
        }
        return Field.of(
                ColumnNames.name(name),
                DataType.parse(column.group(2).replace(" ", "").toLowerCase(Locale.ROOT)));
    }
}
