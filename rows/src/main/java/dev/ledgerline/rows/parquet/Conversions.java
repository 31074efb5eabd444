package dev.ledgerline.rows.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.parquet.Meaning;
import dev.ledgerline.parquet.Origin;
import dev.ledgerline.parquet.StoredScalar;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.apache.commons.lang3.ArrayUtils;

/** Writes the SQL that gives stored values a table's types. A value that would change fails the statement instead. */
public final class Conversions {
    /** Follows the refusal of a column for its {@link Meaning}. */
    public static final String STORED_TYPES_HINT =
            " To read it as it is stored, without that meaning, pass --stored-types.";

    private static final String EPOCH = "DATE '1970-01-01'";

    private final Engine engine;
    private final Origin origin;
    private final Supplier<String> fileName;
    private final String remedy;

    /** The leaves that were standardised by their {@link Meaning}, by the names of their columns. */
    private final Map<String, StoredScalar> noted = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    /**
     * @param fileName gives an expression for the name of a row's file
     * @param remedy ends every refusal
     */
    Conversions(Engine engine, Origin origin, Supplier<String> fileName, String remedy) {
        this.engine = engine;
        this.origin = origin;
        this.fileName = fileName;
        this.remedy = remedy;
    }

    /** From what DuckDB reads to the nearest type. */
    String standardise(String value, StoredScalar stored, String column) {
        DataType type = stored.type();
        String cast = Sql.cast(value, type);
        String standard =
                switch (stored.form()) {
                    case PLAIN, WIDENED, TIME_OF_DAY, NULLS -> cast;
                    case INT96 -> fromInt96(value, column);
                    case NANOSECONDS ->
                        either("cast_to_type(%s, %s) <> %2$s".formatted(cast, value), tooFine(value, column), cast);
                    case NOTED -> byMeaning(value, stored, column);
                    case WIDE_DECIMAL ->
                        "%s(hex(%s))".formatted(engine.define(hex -> digits(hex, stored.scale())), value);
                    case UNSUPPORTED ->
                        refuseAny(
                                value,
                                type,
                                "the column '%s' is a %s, which no table can hold.".formatted(column, stored.name())
                                        + (stored.meaning().kind() == Meaning.Kind.OTHER ? STORED_TYPES_HINT : ""));
                };
        if (!stored.isInLegacyCalendar(origin)) {
            return standard;
        }
        return type == Primitive.DATE ? modernDate(standard, column) : modernTime(standard, column);
    }

    /** Between two different types, for values that convert back to themselves. */
    String convert(String value, DataType from, DataType to, String column) {
        StoredScalar leaf = noted.get(column);
        boolean isOfItsKind = (from instanceof DataType.Decimal && to instanceof DataType.Decimal)
                || (Types.isTime(from) && Types.isTime(to));
        if (leaf == null || !leaf.type().equals(from) || isOfItsKind || isWide(leaf.meaning(), to)) {
            return unchanged(value, from, to, column);
        }
        // Such a column may hold the stored numbers already, in any unit.
        return refuseAny(
                value,
                to,
                "the column '%s' is a %s, which is read as a %s%s, but the table's is a %s.%s"
                        .formatted(
                                column,
                                leaf.name(),
                                from,
                                leaf.meaning().kind() == Meaning.Kind.DURATION ? " of seconds" : "",
                                to,
                                STORED_TYPES_HINT));
    }

    private static boolean isWide(Meaning meaning, DataType to) {
        return Types.isNumber(to) && (meaning.kind() == Meaning.Kind.INT128 || meaning.kind() == Meaning.Kind.UINT128);
    }

    private String byMeaning(String value, StoredScalar stored, String column) {
        noted.put(column, stored);
        Meaning meaning = stored.meaning();
        String nanos = "(%s::HUGEINT * %s)".formatted(value, BigInteger.TEN.pow(9 - meaning.fractionDigits()));
        return switch (meaning.kind()) {
            case DURATION -> Sql.cast(nanos + "::DECIMAL(29,0) * 0.000000001", stored.type());
            case TIMESTAMP, LOCAL_TIMESTAMP, DATE -> {
                String time = "TRY(make_timestamp((%s // 1000)::BIGINT))".formatted(nanos);
                String misfit = "%s %% 1000 <> 0 OR (%s IS NULL) <> (%s IS NULL)".formatted(nanos, time, value);
                String checked = either(misfit, refuse(value, column, "does not fit a timestamp unchanged."), time);
                yield unchanged(checked, Primitive.TIMESTAMP_NTZ, stored.type(), column);
            }
            case SECOND_OF_DAY ->
                either(
                        value + " NOT BETWEEN 0 AND 86399",
                        refuse(value, column, "seconds after midnight is no time of day."),
                        "(TIME '00:00:00' + to_seconds(" + value + "))::VARCHAR");
            case INT128, UINT128 -> {
                boolean signed = meaning.kind() == Meaning.Kind.INT128;
                String digits = "%s(hex(%s))".formatted(engine.define(hex -> littleEndian(hex, signed)), value);
                yield unchanged(digits, Primitive.STRING, stored.type(), column);
            }
            case UUID -> "lower(hex(" + value + "))::UUID::VARCHAR";
            case BOOLEAN -> "(" + value + " <> 0)";
            case AS_STORED, OTHER -> throw new IllegalArgumentException(meaning.toString());
        };
    }

    private static String littleEndian(String hex, boolean signed) {
        byte[] bytes = HexFormat.of().parseHex(hex);
        ArrayUtils.reverse(bytes);
        return (signed ? new BigInteger(bytes) : new BigInteger(1, bytes)).toString();
    }

    private String unchanged(String value, DataType from, DataType to, String column) {
        String cast = "TRY_CAST(%s AS %s)".formatted(value, Sql.type(to));
        String back = "TRY_CAST(%s AS %s)".formatted(cast, Sql.type(from));
        String misfit = "does not fit the type " + to + " unchanged.";
        if (from == Primitive.STRING && to == Primitive.BINARY) {
            return "encode(" + value + ")";
        } else if (from == Primitive.BINARY && to == Primitive.STRING) {
            // Some writers do not mark their text as such.
            String text = "TRY(decode(" + value + "))";
            return either("(%s IS NULL) <> (%s IS NULL)".formatted(text, value), refuse(value, column, misfit), text);
        } else if (from == Primitive.STRING && Types.isNumber(to)) {
            return either(bare(back) + " IS DISTINCT FROM " + bare(value), refuse(value, column, misfit), cast);
        } else if ((Types.isNumber(from) && Types.isNumber(to))
                || (Types.isTime(from) && Types.isTime(to))
                || (from == Primitive.STRING && to.isScalar())) {
            return either(back + " IS DISTINCT FROM " + value, refuse(value, column, misfit), cast);
        }
        // Writers give a column of nothing but nulls any type.
        return refuseAny(value, to, "the column '%s' is a %s, but the table's is a %s.".formatted(column, from, to));
    }

    /** The number that some bytes in hexadecimal hold, without zeros at the end of its fraction. */
    private static String digits(String hex, int scale) {
        return new BigDecimal(new BigInteger(HexFormat.of().parseHex(hex)), scale)
                .stripTrailingZeros()
                .toPlainString();
    }

    /** A number's text without the zeros that end a fraction or stand before its point. */
    private static String bare(String number) {
        String trimmed =
                "CASE WHEN regexp_full_match(%1$s, '-?\\d*\\.\\d+') THEN rtrim(rtrim(%1$s, '0'), '.') ELSE %1$s END"
                        .formatted(number);
        return "regexp_replace(regexp_replace(%s, '^(-?)0\\.', '\\1.'), '^$', '0')".formatted(trimmed);
    }

    /** Old releases of Arrow store a time before 1970 as negative nanoseconds, which this sum honours. */
    private String fromInt96(String value, String column) {
        String nanos = "epoch_ns(struct_extract(" + value + ", 'time'))";
        String micros = "(struct_extract(%s, 'date') - %s) * 86400000000 + %s // 1000".formatted(value, EPOCH, nanos);
        String shown =
                "strftime(make_timestamp(%s), '%%Y-%%m-%%d %%H:%%M:%%S.%%f') || printf('%%03d', (%s %% 1000 + 1000) %% 1000)"
                        .formatted(micros + " - (" + nanos + " < 0)::INTEGER", nanos);
        return either(nanos + " % 1000 <> 0", tooFine(shown, column), "make_timestamptz(" + micros + ")");
    }

    private String modernDate(String date, String column) {
        String day = call(LegacyCalendar::modernDay, date + " - " + EPOCH, column);
        return either(date + " < " + LegacyCalendar.FIRST_MODERN_DATE, EPOCH + " + " + day + "::INTEGER", date);
    }

    private String modernTime(String time, String column) {
        String problem =
                "lies before 1900 in Spark's legacy calendar, where its meaning depends on Spark's own rules for the"
                        + " writer's time zone. Spark can write it again with its rebase modes set to CORRECTED.";
        String modern = LegacyCalendar.fixedOffset(origin.timeZone())
                .map(offset ->
                        call(stored -> LegacyCalendar.modernMicros(stored, offset), "epoch_us(" + time + ")", column))
                .map(micros -> "make_timestamptz(" + micros + ")")
                .orElseGet(() -> refuse(time, column, problem));
        return either(time + " < " + LegacyCalendar.FIRST_MODERN_TIME, modern, time);
    }

    private String call(LongFunction<OptionalLong> toModern, String number, String column) {
        String name = engine.define(text -> {
            OptionalLong modern = toModern.apply(Long.parseLong(text));
            return modern.isPresent() ? Long.toString(modern.getAsLong()) : "";
        });
        String problem = "the column '%s' has a 29 February that only Spark's legacy calendar has.".formatted(column);
        return "coalesce(TRY_CAST(%s((%s)::VARCHAR) AS BIGINT), %s)".formatted(name, number, error(Sql.text(problem)));
    }

    private static String either(String condition, String then, String otherwise) {
        return "(CASE WHEN %s THEN %s ELSE %s END)".formatted(condition, then, otherwise);
    }

    private String tooFine(String value, String column) {
        return refuse(value, column, "does not fit a timestamp unchanged, which holds microseconds at most.");
    }

    private String refuse(String value, String column, String problem) {
        return error("%s || left((%s)::VARCHAR, 100) || %s"
                .formatted(Sql.text("in the column '" + column + "', '"), value, Sql.text("' " + problem)));
    }

    private String refuseAny(String value, DataType to, String problem) {
        return Sql.cast(either(value + " IS NOT NULL", error(Sql.text(problem)), "NULL"), to);
    }

    private String error(String problem) {
        return "error(%s || ': ' || %s || %s)".formatted(fileName.get(), problem, Sql.text(" " + remedy));
    }
}
