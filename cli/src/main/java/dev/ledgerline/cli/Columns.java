package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.command.ColumnNames;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads columns as they are typed on a command line: {@code day date, price decimal(10,2)}. */
final class Columns {
    static final String HELP = "Names and types, such as 'day date, id long, \"Net kg\" decimal(10,2)'.";

    private static final Pattern COLUMN = Pattern.compile("(.+?)[\\s:]+(\\w+\\s*(?:\\([^(]*\\))?)", Pattern.DOTALL);

    private static final Pattern COMMENT = Pattern.compile("((?:\"[^\"]*+\"|[^=\"]++)++)=(.*)", Pattern.DOTALL);

    private Columns() {}

    static List<Field> parse(String text) {
        return typed(List.of(text)).stream().map(Typed::column).toList();
    }

    /** A name as it was spelled, and a type. */
    record Typed(String name, DataType type) {
        boolean isNested() {
            return lastStep() > 0;
        }

        /** The struct that a nested field lies in. */
        String struct() {
            return reference(name.substring(0, lastStep() - 1));
        }

        Field field() {
            return Field.of(ColumnNames.name(name.substring(lastStep())), type);
        }

        private int lastStep() {
            List<String> steps = ColumnNames.cut(name, '.');
            return name.length() - steps.get(steps.size() - 1).length();
        }

        private Field column() {
            String whole = ColumnNames.name(name);
            if (isNested()) {
                throw LedgerlineException.badRequest(
                        ("'%1$s' names a field of a struct, and only 'create --definition' can declare those. For a column"
                                        + " with a dot in its name, write \"%1$s\" in quotes.")
                                .formatted(name));
            }
            return Field.of(whole, type);
        }
    }

    static List<Typed> typed(List<String> arguments) {
        return items(arguments).stream().map(Columns::parseOne).toList();
    }

    /** Existing columns or fields, as {@link ColumnChanges} names them. */
    static List<String> references(List<String> arguments) {
        return items(arguments).stream().map(Columns::reference).toList();
    }

    static Map<String, DataType> newTypes(List<String> arguments) {
        Map<String, DataType> types = new HashMap<>();
        typed(arguments).forEach(column -> putOnce(types, column.name, column.type));
        return types;
    }

    /** Reads items of the form {@code OLD:NEW}. A field's new name may repeat its struct, as in {@code box.w:box.width}. */
    static Map<String, String> newNames(List<String> arguments) {
        Map<String, String> names = new HashMap<>();
        for (String item : items(arguments)) {
            List<String> sides = ColumnNames.cut(item, ':');
            if (sides.size() != 2) {
                throw LedgerlineException.badRequest(
                        "'" + item + "' is not OLD:NEW. Put a name that has a colon in quotes.");
            }
            List<String> from = steps(sides.get(0));
            List<String> to = steps(sides.get(1));
            if (to.size() > 1 && !to.subList(0, to.size() - 1).equals(from.subList(0, from.size() - 1))) {
                throw LedgerlineException.badRequest(
                        "'" + item + "' would move a field to another struct. Put a name that has a dot in quotes.");
            }
            putOnce(names, sides.get(0), to.get(to.size() - 1));
        }
        return names;
    }

    /** Reads items of the form {@code COLUMN=TEXT}. Quotes mean something only in the name. */
    static Map<String, @Nullable String> comments(List<String> arguments) {
        Map<String, String> comments = new HashMap<>();
        for (String item : arguments) {
            Matcher sides = COMMENT.matcher(item);
            if (!sides.matches()) {
                throw LedgerlineException.badRequest(
                        "'" + item + "' is not COLUMN=TEXT. Put a name that has an equals sign in quotes.");
            }
            putOnce(comments, sides.group(1), sides.group(2));
        }
        return new HashMap<>(comments);
    }

    private static <T> void putOnce(Map<String, T> changes, String column, T change) {
        if (changes.put(reference(column), change) != null) {
            throw LedgerlineException.badRequest("The change names the column " + column + " twice.");
        }
    }

    private static List<String> items(List<String> arguments) {
        return arguments.stream()
                .flatMap(text -> ColumnNames.split(text).stream())
                .toList();
    }

    private static List<String> steps(String spelled) {
        return ColumnNames.cut(spelled, '.').stream().map(ColumnNames::name).toList();
    }

    private static String reference(String spelled) {
        return String.join(
                ".", steps(spelled).stream().map(ColumnChanges::quoted).toList());
    }

    private static Typed parseOne(String text) {
        Matcher column = COLUMN.matcher(text);
        if (!column.matches()) {
            throw LedgerlineException.badRequest("'" + text + "' is not a column's name and type, such as 'id long'.");
        }
        return new Typed(
                column.group(1), DataType.parse(column.group(2).replace(" ", "").toLowerCase(Locale.ROOT)));
    }
}
