package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses the columns of a new table: their names from the first text file, and their types from every row of all. */
final class SchemaGuess implements Cells {
    private static final Pattern NAME_OF_A_DATE =
            Pattern.compile("(?i:(?<![a-z])(date|datetime|timestamp|birthday|dob|eta)(?![a-z])|^day$"
                    + "|[_ ](at|on)$|(?<!(?<![a-z])per)[_ ]day$)|[a-z](Date|At)$");

    private final NumberText numbers;
    private final TimeText times;
    private final Map<String, Integer> positions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final List<String> names = new ArrayList<>();
    private final List<TypeGuess> guesses = new ArrayList<>();
    private final Predicate<String> isWanted;
    private final boolean isForNewTable;
    private TextFile file;

    private SchemaGuess(TextFile first, Predicate<String> isWanted, boolean isForNewTable) {
        this.isForNewTable = isForNewTable;
        this.isWanted = isWanted;
        numbers = new NumberText(first.options);
        times = new TimeText(first.options.dateFormat());
        file = first;
    }

    /** @param chosen the types that the user gave, by column name in any letter case */
    static List<Field> of(List<TextFile> files, Map<String, DataType> chosen) {
        TextFile first = files.get(0);
        SchemaGuess schema = new SchemaGuess(first, name -> true, true);
        first.read(schema);
        List<String> names = List.copyOf(schema.names);
        if (first instanceof CsvFile && first.titleRows < first.options.csv().titleRows()) {
            throw LedgerlineException.badRequest(
                    ("%s: the row '%s' looks like the header, but --title-rows says that it may be a title. If it is one,"
                                    + " remove it or create the table first. Otherwise pass --title-rows %s.")
                            .formatted(first.path, String.join("', '", names), first.titleRows));
        }
        if (first instanceof CsvFile csv && csv.mayBeOneColumn) {
            schema.requireEvidentHeader(chosen, csv.hasMarkedTitles);
        }
        for (TextFile later : files.subList(1, files.size())) {
            schema.file = later;
            later.read(schema);
        }

        List<Field> columns = new ArrayList<>();
        List<String> untyped = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            String name = names.get(i);
            if (!chosen.containsKey(name)
                    && schema.guesses.get(i).mayBeCountsOfDays()
                    && NAME_OF_A_DATE.matcher(name).find()) {
                throw LedgerlineException.badRequest(
                        ("%s: the column '%s' seems to hold dates that a spreadsheet saved as"
                                        + " numbers. Save them as dates, or pass --type '%s=double' or '%s=long' to keep numbers.")
                                .formatted(first.path, name, name, name));
            }
            DataType type = chosen.containsKey(name)
                    ? chosen.get(name)
                    : schema.guesses.get(i).type();
            if (type == null) {
                untyped.add(name);
            } else {
                columns.add(Field.of(name, type));
            }
        }
        if (!untyped.isEmpty()) {
            String options = untyped.stream().map(SchemaGuess::typeOption).collect(Collectors.joining(" "));
            throw LedgerlineException.badRequest(
                    "%s has no value that shows the type of '%s', and types cannot change later."
                                    .formatted(first.path, String.join("', '", untyped))
                            + " Pass " + options + ", with the types that later rows will need."
                            + " Or create the table first, as a nested type requires.");
        }
        return columns;
    }

    /** Some of a file's columns. One without a value is text. */
    static List<Field> ofSome(TextFile file, Predicate<String> isWanted) {
        SchemaGuess schema = new SchemaGuess(file, isWanted, false);
        file.read(schema);
        return IntStream.range(0, schema.names.size())
                .filter(i -> isWanted.test(schema.names.get(i)))
                .mapToObj(i -> Field.of(
                        schema.names.get(i),
                        Objects.requireNonNullElse(schema.guesses.get(i).type(), DataType.Primitive.STRING)))
                .toList();
    }

    /** A header shows in a name between marked titles and numbers or dates, or in the user's naming one of its columns. */
    private void requireEvidentHeader(Map<String, DataType> chosen, boolean hasMarkedTitles) {
        if (names.stream().anyMatch(chosen::containsKey)) {
            return;
        }
        for (int i = 0; hasMarkedTitles && i < names.size(); i++) {
            DataType type = guesses.get(i).type();
            if (type != null
                    && type != DataType.Primitive.STRING
                    && !names.get(i).matches("(?i)true|false")) {
                return;
            }
        }
        throw LedgerlineException.badRequest(
                ("%s: the first line may be a title above the columns '%s', or the name of the only column. If it is a"
                                + " title, remove it or pass --title-rows %s. If it is a name, quote the values, or create the table first.")
                        .formatted(file.path, String.join("', '", names), file.titleRows));
    }

    private LedgerlineException refusal(String name, BadValue complaint) {
        String remedy = isForNewTable ? " To choose the column's type, pass " + typeOption(name) + " or another." : "";
        return file.refusal(file.line, complaint.in(name).getMessage() + remedy);
    }

    private static String typeOption(String name) {
        return (name.matches("\\w+") ? "--type %s=string" : "--type '%s=string'").formatted(name);
    }

    @Override
    public int column(String name) {
        return positions.computeIfAbsent(name, unseen -> {
            if (file instanceof CsvFile && (name.matches("[-+]?[\\d.,]+") || times.parse(name) != null)) {
                throw BadValue.of(
                        name, "looks like a value, not a column name. Add a header, or create the table first.");
            }
            names.add(name);
            guesses.add(new TypeGuess(numbers, times, complaint -> refusal(name, complaint)));
            return names.size() - 1;
        });
    }

    @Override
    public void value(int column, Object value) {
        if (isWanted.test(names.get(column))) {
            guesses.get(column).see(value);
        }
    }

    @Override
    public void endRow() {}
}
