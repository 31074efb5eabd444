package dev.ledgerline.rows.source;

import static dev.ledgerline.rows.Schemas.rows;
import static dev.ledgerline.rows.Schemas.struct;
import static dev.ledgerline.rows.Schemas.table;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.Schemas;
import dev.ledgerline.rows.duck.Engine;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SourceTest {
    private static final TableDefinition TABLE = table("id long; city string; kg double; day date", "city");
    private static final String CLEAN = "id,city,kg,day\n1,Zürich,1234.5,2026-12-01\n2,Oslo,,2026-12-13\n";
    private static final List<String> ROWS = List.of("(1, Zürich, 1234.5, 2026-12-01)", "(2, Oslo, NULL, 2026-12-13)");

    @AutoClose
    private final Engine engine = Engine.open();

    @TempDir
    private Path folder;

    static Stream<Arguments> savedForms() {
        return Stream.of(
                arguments("clean", CLEAN, UTF_8),
                arguments("byte order mark and CRLF", "\uFEFF" + CLEAN.replace("\n", "\r\n"), UTF_8),
                arguments("Excel's Unicode text", "\uFEFF" + CLEAN.replace(',', '\t'), UTF_16LE),
                arguments(
                        "semicolons and decimal commas", CLEAN.replace(',', ';').replace("1234.5", "1.234,5"), UTF_8),
                arguments("thousands", CLEAN.replace("1234.5", "\"1,234.5\""), UTF_8),
                arguments("spaces after commas", CLEAN.replace(",", ", "), UTF_8),
                arguments("a title", "Shipments,,,\n\n" + CLEAN, UTF_8),
                arguments("blank lines", CLEAN.replace("\n2", "\n\n  \n2") + "\n\n", UTF_8),
                arguments("a comma after every row", CLEAN.replace("\n", ",\n"), UTF_8),
                arguments("joined files", CLEAN.replace("\n2", "\nid,city,kg,day\n2"), UTF_8),
                arguments(
                        "other dates",
                        CLEAN.replace("2026-12-01", "1 Dec 2026").replace("2026-12-13", "13.12.2026"),
                        UTF_8),
                arguments("JSON Lines", """
                        {"id":1,"city":"Zürich","kg":1234.5,"day":"2026-12-01"}

                        {"day":"2026-12-13","ID":2,"city":"Oslo"}
                        """, UTF_8));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("savedForms")
    void aFileAsPeopleSaveItGivesTheSameTableAndRows(String form, String text, Charset encoding) throws IOException {
        Path file = Files.writeString(folder.resolve("input"), text, encoding);

        assertThat(read(TABLE, file, TextOptions.DEFAULTS)).isEqualTo(ROWS);
        assertThat(Source.schemaOf(engine, List.of(file), TextOptions.DEFAULTS, Map.of()))
                .isEqualTo(TABLE.schema());
    }

    @Test
    void columnsAreMatchedByNameInAnyOrderAndLetterCase() throws IOException {
        assertThat(read(TABLE, "DAY,K g,ID,City\n2026-12-01,1234.5,1.0,Zürich\n2026-12-13,,2,Oslo"))
                .isEqualTo(ROWS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1.5,Oslo,1,2026-12-01          | line 4: in the column 'id', '1.5' does not fit the type long
            9223372036854775808,Oslo,1,    | does not fit the type long
            3,Oslo,"1,234",                | --decimal-comma
            3,Oslo,N/A,                    | --null
            3,Oslo,1e999,                  | does not fit the type double
            3,Oslo,1,01/02/2026            | --date-format
            3,Oslo,1,2026-02-30            | is not a date
            3,Oslo,1,2026-12-01 08:00      | has a time of day
            3,"",1,2026-12-01              | a partition would keep it as null
            3,Oslo                         | line 4: '3,Oslo' has 2 of the header's 4 fields
            3,Oslo,1,5,2026-12-01          | line 4
            3,"Oslo,1,2026-12-01           | line 4: 'Oslo,1,2026-12-01' opens a quotation mark
            """)
    void aValueThatWouldChangeIsRefusedWithItsPlace(String row, String message) {
        assertThatThrownBy(() -> read(TABLE, CLEAN + row + "\n"))
                .isInstanceOf(LedgerlineException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aLargeFileKeepsItsOrderAndReportsItsFirstFault() throws IOException {
        String text = IntStream.range(0, 400_000)
                .mapToObj(id -> id + ",Oslo\n")
                .collect(Collectors.joining("", "id,city\n", ""));
        Path file = Files.writeString(folder.resolve("large.csv"), text);

        String loaded = engine.keep(
                Source.read(engine, TABLE, List.of(file), TextOptions.DEFAULTS).select());

        assertThat(engine.number("SELECT count(*) FROM " + loaded + " WHERE id = rowid"))
                .isEqualTo(400_000);
        assertThatThrownBy(() -> read(TABLE, text.replace("99999,", "x,"))).hasMessageContaining("line 100001:");
    }

    @Test
    void anUnknownColumnOrAMissingPartitionColumnIsRefused() {
        assertThatThrownBy(() -> read(TABLE, "id,town\n1,Oslo\n")).hasMessageContaining("no column 'town'");
        assertThatThrownBy(() -> read(TABLE, "id,kg\n1,2\n")).hasMessageContaining("lacks the column 'city'");
    }

    @Test
    void optionsSettleWhatTheFileCannot() throws IOException {
        Path file = Files.writeString(
                folder.resolve("old.csv"),
                "id,city,kg,day\n1,Zürich,\"1234,500\",01/12/2026\n2,Oslo,NA,13/12/2026\n",
                ISO_8859_1);

        assertThatThrownBy(() -> read(TABLE, file, TextOptions.DEFAULTS)).hasMessageContaining("--encoding");
        assertThat(read(TABLE, file, new TextOptions(ISO_8859_1, "dd/MM/yyyy", true, "NA")))
                .isEqualTo(ROWS);
    }

    @Test
    void anEmptyStringDiffersFromNullUnlessTheWriterQuotesEverything() throws IOException {
        TableDefinition notes = table("id long; note string");

        assertThat(read(notes, "id,note\n1,\n2,\"\"\n")).containsExactly("(1, NULL)", "(2, '')");
        assertThat(read(notes, "\"id\",\"note\"\n\"1\",\"\"\n")).containsExactly("(1, NULL)");
    }

    @Test
    void aNewTableGetsTypesThatLoseNothing() throws IOException {
        Path file = Files.writeString(folder.resolve("new.csv"), """
                zip,big,wide,ratio,seen,ok,mixed
                01234,9223372036854775808,1234567890.1234567891,NaN,2026-12-01T08:00:00.000001+01:00,true,7
                12345,1,2,0.30000000000000004,2026-12-02,FALSE,seven
                """);

        assertThat(Source.schemaOf(engine, List.of(file), TextOptions.DEFAULTS, Map.of()))
                .isEqualTo(Schemas.fields("zip string; big decimal(38,0); wide decimal(38,10); ratio double; "
                        + "seen timestamp; ok boolean; mixed string"));
    }

    @Test
    void aNewTableIsNotCreatedFromAnAmbiguousFile() throws IOException {
        Path dates = Files.writeString(folder.resolve("dates.csv"), "id,day\n1,01/02/2026\n");
        Path totals = Files.writeString(folder.resolve("totals.csv"), "id,kg\n1,2\n2,3\nTotal,5\n");
        Path headless = Files.writeString(folder.resolve("headless.csv"), "1,Oslo\n2,Bern\n");

        assertThatThrownBy(() -> Source.schemaOf(engine, List.of(dates), TextOptions.DEFAULTS, Map.of()))
                .hasMessageContaining("--date-format");
        assertThatThrownBy(() -> Source.schemaOf(engine, List.of(headless), TextOptions.DEFAULTS, Map.of()))
                .hasMessageContaining("Add a header");
        assertThatThrownBy(() -> Source.schemaOf(engine, List.of(totals), TextOptions.DEFAULTS, Map.of()))
                .hasMessageContaining("line 4: 'Total' seems to sum up");
        assertThat(Source.schemaOf(engine, List.of(dates), TextOptions.DEFAULTS, Map.of("DAY", Primitive.STRING)))
                .isEqualTo(Schemas.fields("id long; day string"));
    }

    @Test
    void nestedValuesKeepEveryDigitAndRefuseUnknownFields() throws IOException {
        TableDefinition nested = TableDefinition.of(
                List.of(
                        Field.of(
                                "stops",
                                new DataType.Array(struct("fee decimal(38,2); seal binary; at timestamp"), true)),
                        Field.of("tags", new DataType.Map(Primitive.INTEGER, Primitive.DOUBLE, true))),
                List.of());

        assertThat(read(nested, """
                {"stops":[{"FEE":123456789012345678901234567890.12,"seal":"AP8=","at":"2026-12-01T09:00:00+01:00"},null,{}],"tags":{"1":NaN}}
                """)).isEqualTo(rows(engine, """
                        SELECT [{fee: 123456789012345678901234567890.12, seal: '\\x00\\xFF'::BLOB,
                            'at': TIMESTAMPTZ '2026-12-01 08:00:00'}, NULL, {fee: NULL, seal: NULL, 'at': NULL}],
                            MAP {1: 'NaN'::DOUBLE}"""));
        assertThatThrownBy(() -> read(nested, "{\"stops\":[{\"toll\":1}]}")).hasMessageContaining("'toll'");
    }

    @Test
    void parquetChangesTypeOnlyWhereNothingIsLost() {
        Path widened = parquet(
                "SELECT 1::UTINYINT AS ID, 'Zürich' AS city, 1234.5::FLOAT AS kg, "
                        + "TIMESTAMP_NS '2026-12-01' AS day UNION ALL SELECT 2::UTINYINT, 'Oslo', NULL, TIMESTAMP_NS '2026-12-13'");
        assertThat(read(TABLE, widened, TextOptions.DEFAULTS)).isEqualTo(ROWS);

        Map.of(
                        "1.5 AS id", "'1.5' does not fit the type long",
                        "'007' AS id", "'007' does not fit",
                        "9007199254740993 AS kg", "does not fit the type double",
                        "TIMESTAMP_NS '2026-12-01 00:00:00.000000001' AS day", "does not fit",
                        "true AS id", "is a boolean, but the table's is a long")
                .forEach((column, message) -> assertThatThrownBy(
                                () -> read(TABLE, parquet("SELECT 'Oslo' AS city, " + column), TextOptions.DEFAULTS))
                        .hasMessageContaining(message));
    }

    @Test
    void aParquetFileGivesItsNestedTypesToANewTable() {
        Path file = parquet("SELECT [{a: 1, b: 'x'}] AS list, MAP {'k': 1.5} AS map, uuid() AS id");

        assertThat(Source.schemaOf(engine, List.of(file), TextOptions.DEFAULTS, Map.of()))
                .containsExactly(
                        Field.of("list", new DataType.Array(struct("a integer; b string"), true)),
                        Field.of("map", new DataType.Map(Primitive.STRING, new DataType.Decimal(2, 1), true)),
                        Field.of("id", Primitive.STRING));
    }

    @Test
    void aMapWithNestedKeysIsRefusedInTextAndReadFromParquet() {
        Path file = parquet("SELECT MAP {[1, 2]: 'x'} AS routes");
        TableDefinition table =
                TableDefinition.of(Source.schemaOf(engine, List.of(file), TextOptions.DEFAULTS, Map.of()), List.of());

        assertThatThrownBy(() -> read(table, "{\"routes\":{\"[1, 2]\":\"x\"}}"))
                .hasMessageContaining("Append it from Parquet");
        assertThat(read(table, file, TextOptions.DEFAULTS))
                .singleElement()
                .asString()
                .contains("[1, 2]", "x");
    }

    private Path parquet(String select) {
        Path file = engine.scratch().newPath();
        engine.execute("COPY (" + select + ") TO '" + file + "' (FORMAT parquet)");
        return file;
    }

    private List<String> read(TableDefinition table, String text) throws IOException {
        return read(table, Files.writeString(folder.resolve("input"), text), TextOptions.DEFAULTS);
    }

    private List<String> read(TableDefinition table, Path file, TextOptions options) {
        return rows(engine, Source.read(engine, table, List.of(file), options).select());
    }
}
