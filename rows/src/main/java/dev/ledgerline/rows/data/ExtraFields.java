package dev.ledgerline.rows.data;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.parquet.ChangedColumns;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * The columns and nested fields that some data files have and their table does not. The table may gain them later, so a
 * rewrite carries their values into its new files. All names here are physical ones.
 */
public final class ExtraFields {
    /** The column in which a rewrite's rows carry them. */
    public static final String COLUMN = "ledgerline$extra";

    /** Delta Lake's column mapping makes up these names, so one that the table lacks belongs to a dropped field. */
    private static final Pattern DROPPED = Pattern.compile("col-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private static final Reshape BY_NAME = Reshape.selecting((value, from, to, column) -> value);

    /**
     * The query of each layout spells out the extra columns of all, and DuckDB must plan each. Beyond
     * this product of the two, files go into another query and so into another new file.
     */
    private static final int MAX_EXTRA_VALUES = 1_024;

    private final List<Field> known;
    private final List<String> names;
    private final ChangedColumns changed;

    /** The table's columns, each with the extra fields inside it, and then the extra columns. */
    private List<Field> widened;

    private final List<ParquetGroup> groups = new ArrayList<>();

    /** None yet. */
    ExtraFields(TableDefinition table) {
        known = table.schema().stream()
                .map(column -> Field.of(column.physicalName(), Types.physical(column.type())))
                .toList();
        names = table.schema().stream().map(Field::name).toList();
        widened = known;
        changed = ChangedColumns.of(table);
    }

    /** Divides files so that those which go together agree on the types of their extra fields. Mostly all do. */
    static List<ExtraFields> of(TableDefinition table, List<ParquetGroup> groups) {
        List<ExtraFields> divided = new ArrayList<>();
        for (ParquetGroup group : groups) {
            if (divided.stream().noneMatch(extras -> extras.tryAdd(group))) {
                divided.add(new ExtraFields(table));
                divided.get(divided.size() - 1).tryAdd(group);
            }
        }
        return divided;
    }

    List<ParquetGroup> groups() {
        return groups;
    }

    /** The item of a scan that makes {@link #COLUMN}. It holds each extra column, and each column with extra fields. */
    String read(ParquetGroup group) {
        StringJoiner members = new StringJoiner(", ", "{", "}").setEmptyValue("true");
        for (int i = 0; i < widened.size(); i++) {
            Field column = widened.get(i);
            if (i >= known.size() || !column.equals(known.get(i))) {
                String value = group.schema()
                        .column(column.name())
                        .map(stored -> group.partOfValue(stored, column.type(), column.name()))
                        .orElse(Sql.cast("NULL", column.type()));
                members.add(Sql.text(column.name()) + ": " + value);
            }
        }
        return members + " AS " + COLUMN;
    }

    /** The columns of a new file, given an expression for each of the table's. */
    String write(List<String> values) {
        StringJoiner columns = new StringJoiner(", ");
        for (int i = 0; i < widened.size(); i++) {
            Field column = widened.get(i);
            String held = Reshape.member(COLUMN, column.name());
            String value = i < known.size()
                    ? graft(values.get(i), known.get(i).type(), held, column.type(), names.get(i))
                    : held;
            columns.add(value + " AS " + Sql.name(column.name()));
        }
        return columns.toString();
    }

    /**
     * Gives a new value the extra fields of the old one. Nothing tells which elements of a changed list or map stand for
     * which, so the change is refused if it would lose their values.
     */
    private static String graft(String value, DataType narrow, String held, DataType wide, String column) {
        if (narrow.equals(wide)) {
            return value;
        }
        if (narrow instanceof DataType.Struct own && wide instanceof DataType.Struct all) {
            StringJoiner members = new StringJoiner(", ", "{", "}");
            for (int i = 0; i < all.fields().size(); i++) {
                Field field = all.fields().get(i);
                String old = Reshape.member(held, field.name());
                String member = i < own.fields().size()
                        ? graft(
                                Reshape.member(value, field.name()),
                                own.fields().get(i).type(),
                                old,
                                field.type(),
                                column)
                        : old;
                members.add(Sql.text(field.name()) + ": " + member);
            }
            return "CASE WHEN %s IS NOT NULL THEN %s END".formatted(value, members);
        }
        String visible = BY_NAME.value(held, wide, narrow, "");
        String refusal = Sql.refusal(("The merge would replace an array or map in the column '%s' whose elements hold"
                        + " fields that the table lacks, and so lose their values. Nothing was changed. To give them"
                        + " up, merge a null into it first.")
                .formatted(column));
        return ("CASE WHEN (%1$s) IS NOT DISTINCT FROM (%2$s) THEN %3$s"
                        + " WHEN (%1$s) IS NOT NULL AND (%3$s) IS DISTINCT FROM (%4$s) THEN %5$s ELSE %6$s END")
                .formatted(
                        value,
                        visible,
                        held,
                        BY_NAME.value(visible, narrow, wide, ""),
                        refusal,
                        BY_NAME.value(value, narrow, wide, ""));
    }

    private boolean tryAdd(ParquetGroup group) {
        List<Field> stored = group.schema().columns().stream()
                .filter(column -> !column.isVoid())
                .map(column -> Field.of(column.name(), column.type()))
                .toList();
        List<Field> own = union(known, changed.withoutDropped(stored));
        List<Field> both = union(widened, own);
        if (!groups.isEmpty()
                && !Reshape.differences(new DataType.Struct(own), new DataType.Struct(both), "")
                        .isEmpty()) {
            return false;
        }
        if (groups.size() > 1 && (groups.size() + 1L) * (fieldCount(both) - fieldCount(known)) > MAX_EXTRA_VALUES) {
            return false;
        }
        widened = both;
        groups.add(group);
        return true;
    }

    private static int fieldCount(List<Field> columns) {
        return Fields.all(columns).size();
    }

    /** The fields of {@code first}, in their order and with their scalar types, and then the others. */
    private static List<Field> union(List<Field> first, List<Field> second) {
        Map<String, Field> fields = new LinkedHashMap<>();
        first.forEach(field -> fields.put(field.name().toLowerCase(Locale.ROOT), field));
        for (Field field : second) {
            String key = field.name().toLowerCase(Locale.ROOT);
            if (fields.containsKey(key) || !DROPPED.matcher(key).matches()) {
                fields.merge(key, field, (one, other) -> Field.of(one.name(), union(one.type(), other.type())));
            }
        }
        return List.copyOf(fields.values());
    }

    private static DataType union(DataType first, DataType second) {
        if (first instanceof DataType.Struct one && second instanceof DataType.Struct other) {
            return new DataType.Struct(union(one.fields(), other.fields()));
        }
        if (first instanceof DataType.Array one && second instanceof DataType.Array other) {
            return new DataType.Array(union(one.elementType(), other.elementType()), true);
        }
        if (first instanceof DataType.Map one && second instanceof DataType.Map other) {
            return new DataType.Map(
                    union(one.keyType(), other.keyType()), union(one.valueType(), other.valueType()), true);
        }
        return first;
    }
}
