package dev.ledgerline.rows.verify;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.RowStatistics;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.ValueText;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares committed statistics with the rows. A bound is false only if a plan that believed it could miss a row. */
final class StatisticsCheck {
    private static final String REMEDY =
            ". Commit the file again with true statistics or none; 'ledgerline append --register' works them out.";
    private static final int CUT_CHARACTERS = 32;
    private static final ObjectReader EXACT =
            Json.mapper().reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private final RowStatistics measured;
    private final List<Leaf> required;
    private final List<Claim> claims = new ArrayList<>();

    /**
     * One statistic.
     *
     * @param path where it stands in a file's statistics
     * @param actual the expression for what the rows give
     * @param isFalse given an expression for the committed text, the condition under which it is false
     */
    private record Claim(List<String> path, String title, String actual, UnaryOperator<String> isFalse) {}

    private StatisticsCheck(TableDefinition table, RowStatistics measured) {
        this.measured = measured;
        required = measured.leaves().stream()
                .filter(leaf -> Fields.along(table.schema(), leaf).stream().noneMatch(Field::nullable))
                .toList();
        addCount(List.of("numRecords"), "the number of rows", "records");
        for (Leaf leaf : measured.leaves()) {
            String of = " of '" + leaf.name() + "'";
            addCount(path("nullCount", leaf), "the null count" + of, RowStatistics.nulls(leaf));
            DataType type = leaf.type();
            if (type.isScalar()) {
                String lowest = RowStatistics.minimum(leaf);
                String highest = RowStatistics.maximum(leaf);
                claims.add(new Claim(
                        path("minValues", leaf),
                        "the minimum" + of,
                        lowest,
                        text -> lowest + " < " + bound(text, type)));
                claims.add(new Claim(
                        path("maxValues", leaf), "the maximum" + of, highest, text -> exceeds(highest, text, type)));
            }
        }
    }

    /** A false statistic of each file in these groups that has any. */
    static List<String> falsehoods(
            Engine engine, TableDefinition table, List<LocalFile> files, List<ParquetGroup> groups) {
        List<Integer> numbers =
                groups.stream().flatMap(group -> group.positions().stream()).toList();
        Map<Integer, String> byFile = new TreeMap<>();
        for (RowStatistics part : RowStatistics.of(engine, table, new FileScan(engine, table, files, groups))) {
            new StatisticsCheck(table, part).addFalsehoods(engine, files, numbers, byFile);
        }
        return List.copyOf(byFile.values());
    }

    private void addFalsehoods(
            Engine engine, List<LocalFile> files, List<Integer> numbers, Map<Integer, String> byFile) {
        StringJoiner columns = new StringJoiner(", ").add("file INTEGER");
        StringJoiner firstFalse = new StringJoiner(" ", "CASE ", " END");
        for (Leaf leaf : required) {
            firstFalse.add("WHEN %s > 0 THEN %s"
                    .formatted(
                            RowStatistics.nulls(leaf),
                            Sql.text("it holds a null in '" + leaf.name()
                                    + "', which allows none. Write its rows anew with a value, and remove it.")));
        }
        for (int i = 0; i < claims.size(); i++) {
            Claim claim = claims.get(i);
            String text = "claim" + i;
            columns.add(text + " VARCHAR");
            firstFalse.add("WHEN %s THEN concat(%s, %s, ', but its rows give ', %s, %s)"
                    .formatted(
                            claim.isFalse.apply(text),
                            Sql.text(claim.title + " was committed as "),
                            text,
                            claim.actual,
                            Sql.text(REMEDY)));
        }
        String committed = engine.fill(columns.toString(), rows -> {
            for (int number : numbers) {
                JsonNode statistics = parse(files.get(number).entry());
                rows.beginRow().append(number);
                for (Claim claim : claims) {
                    rows.append(textAt(statistics, claim.path));
                }
                rows.endRow();
            }
        });
        engine.forEachRow(
                "SELECT file, %s AS problem FROM %s LEFT JOIN (%s) USING (file) WHERE problem IS NOT NULL"
                        .formatted(firstFalse, committed, measured.select()),
                row -> byFile.putIfAbsent(
                        row.getInt(1), files.get(row.getInt(1)).location() + ": " + row.getString(2)));
        engine.execute("DROP TABLE " + committed);
    }

    /** A file without rows has no measures. */
    private void addCount(List<String> path, String title, String column) {
        String actual = "coalesce(" + column + ", 0)";
        claims.add(new Claim(path, title, actual, text -> text + "::BIGINT <> " + actual));
    }

    /** Writers cut strings and timestamps short, and plans allow for that. */
    private static String exceeds(String value, String text, DataType type) {
        String bound = bound(text, type);
        if (type == Primitive.STRING || type == Primitive.BINARY) {
            return "%s > %s AND NOT (length(%s) >= %s AND starts_with(hex(%1$s), hex(%2$s)))"
                    .formatted(value, bound, text, CUT_CHARACTERS);
        }
        if (type == Primitive.TIMESTAMP || type == Primitive.TIMESTAMP_NTZ) {
            return "epoch_us(%s) > epoch_us(%s) + if(epoch_us(%2$s) %% 1000 = 0, 999, 0)".formatted(value, bound);
        }
        return value + " > " + bound;
    }

    private static String bound(String text, DataType type) {
        return "TRY(" + ValueText.parse(text, type) + ")";
    }

    private static List<String> path(String kind, Leaf leaf) {
        return Stream.concat(Stream.of(kind), leaf.path().stream()).toList();
    }

    private static JsonNode parse(DataFile file) {
        try {
            return EXACT.readTree(Objects.requireNonNullElse(file.stats(), "{}"));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable String textAt(JsonNode statistics, List<String> path) {
        JsonNode value = statistics;
        for (String step : path) {
            value = value.path(step);
        }
        return value.isNumber() ? value.decimalValue().toPlainString() : value.asText(null);
    }
}
