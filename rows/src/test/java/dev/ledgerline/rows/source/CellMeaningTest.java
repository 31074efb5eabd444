package dev.ledgerline.rows.source;

import static dev.ledgerline.rows.Schemas.fields;
import static dev.ledgerline.rows.Schemas.rows;
import static dev.ledgerline.rows.Schemas.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Engine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell has one value, whatever stands beside it, or is refused. In the tables, ~ starts a line and → is a tab. */
class CellMeaningTest {
    @AutoClose
    private final Engine engine = Engine.open();

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a double; b double | a,b~1.250,"1,234.5"          |        | (1.25, 1234.5)
            a double; b double | a→b~1.250→1                  |        | (1.25, 1.0)
            a double; b double | a;b~1.250;12.5               |        | (1.25, 12.5)
            a double; b long   | a;b~1.234,5;1 234 567        |        | (1234.5, 1234567)
            a double; b string | {"a":"NA","b":"NA"}          | null   | (NULL, NULL)
            a double; b double | a;b~12,5;53.5511             |        | (12.5, 53.5511)
            a double; b long   | a;b~1.250;1.000              | comma  | (1250.0, 1000)
            a double; b long   | a;b~1.250;1,000              | point  | (1.25, 1000)
            a double; b double | {"a":3.125,"b":"9,50"}       | comma  | (3.125, 9.5)
            a long; b long     | {"a":1.0E7,"b":1.000}        | comma  | (10000000, 1)
            a long; b long     | a,b~1e+05,1.2345678E7        |        | (100000, 12345678)
            a double; b double | a,b~+5,1.5E+11               |        | (5.0, 150000000000.0)
            a long; b long     | a,b~007,+7                   | padded | (7, 7)
            a date; b date     | a,b~1.12.2026,2026-12-01     | MM.dd.yyyy | (2026-01-12, 2026-12-01)
            a timestamp        | a~25/10/2026 02:30 CET       | dd/MM/yyyy HH:mm z | ('2026-10-25 01:30:00+00',)
            a timestamp        | a~25/10/2026 02:30 cest      | dd/MM/yyyy HH:mm z | ('2026-10-25 00:30:00+00',)
            a timestamp        | a~Wed Jul 01 12:00:00 MST 2026 | EEE MMM dd HH:mm:ss zzz yyyy | ('2026-07-01 19:00:00+00',)
            a timestamp        | a~01/07/2026 12:00 GMT       | dd/MM/yyyy HH:mm z | ('2026-07-01 12:00:00+00',)
            a timestamp        | a~01/07/2026 +02:00          | dd/MM/yyyy XXX | ('2026-06-30 22:00:00+00',)
            a date             | a~2026-12-01+01:00           | yyyy-MM-ddXXX | (2026-12-01,)
            a timestamp        | a~2026120108                 | yyyyMMddHH | ('2026-12-01 08:00:00+00',)
            a date             | a~31/12/26                   | dd/MM/yy | (2026-12-31,)
            a date; b date     | a,b~31/12/99,1/1/49          | dd/MM/yy{1950} | (1999-12-31, 2049-01-01)
            a date             | a~990102                     | yy{1900}MMdd | (1999-01-02,)
            a timestamp        | {"a":1796112000001}          | epoch-millis | ('2026-12-01 08:00:00.001+00',)
            a timestamp        | a~-0.5                       | epoch-seconds | ('1969-12-31 23:59:59.5+00',)
            a timestamp_ntz    | a~1796112000000001000        | epoch-nanos | ('2026-12-01 08:00:00.000001',)
            a date; b date     | a,b~86400000000,2026-12-01   | epoch-micros | (1970-01-02, 2026-12-01)
            a long; b long     | {"a":1E+3,"b":1.5e+12}       |        | (1000, 1500000000000)
            a timestamp        | a~1/12/2026 8:00 Europe/Oslo | dd/MM/yyyy HH:mm VV | ('2026-12-01 07:00:00+00',)
            """)
    void aCellHasItsOwnValue(String columns, String text, @Nullable String option, String row) throws IOException {
        assertThat(read(columns, text, option)).containsExactly(row);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a long             | a~80331~01067          |       | line 3: in the column 'a', '01067' would lose its leading zero
            a double           | {"a":"000123"}         |       | --zero-padded
            a long             | a~+4712345678          |       | would lose its leading plus
            a long             | a~1.23457E+11          |       | may have lost digits
            a decimal(20,2)    | a~1E+11                |       | may have lost digits
            a long             | a~12E3                 |       | it needs a string column
            a double           | a~9007199254740993     |       | does not fit the type double
            a float            | a~16777217             |       | does not fit the type float
            a string           | {"a":"cut \\ud83d"}    |       | half of a character
            a double; b double | a;b~12,5;53.551        |       | '53.551' is 53.551 with --decimal-point and 53551 with
            a double; b double | a→b~1.250→1~12,5→2     |       | line 2: in the column 'a', '1.250' is
            a double; b double | a;b~1.250;1            |       | --decimal-point
            a double; b double | a;b~1,250;12,5         |       | --decimal-comma
            a double; b double | a;b~1,250;12.5         |       | --decimal-point
            a long             | a~1.000                |       | --decimal-comma
            a double           | a~"1,2"                |       | only with --decimal-comma
            a double           | a~12.5                 | comma | is not a number with a decimal comma
            a long             | {"a":1.23457E+11}      |       | may have lost digits
            a date             | a~31/12/99             | dd/MM/yy | does not show its century
            a date             | a~31/12/26             | d/M/y | does not show its century
            a timestamp        | a~01/07/2026 12:00 BST | dd/MM/yyyy HH:mm z | needs an offset
            a timestamp        | a~01/07/2026 12:00 IST | dd/MM/yyyy HH:mm z | needs an offset
            a timestamp        | a~25/10/2026 02:30 Europe/Oslo | dd/MM/yyyy HH:mm VV | is repeated when the clocks change
            a timestamp        | a~29/03/2026 02:30 Europe/Oslo | dd/MM/yyyy HH:mm VV | is skipped when the clocks change
            a timestamp        | a~2026120108           | yyyyMMddhh | does not describe a date
            a timestamp        | a~01/12/2026 08:12:30  | dd/MM/yyyy HH:MM:ss | does not describe a date
            a timestamp        | {"a":1796112000000}    |       | --date-format epoch-seconds, epoch-millis
            a timestamp        | a~1796112000000        | epoch-seconds | Is it in a finer unit?
            a timestamp        | a~1796112000000000001  | epoch-nanos | is finer than the microseconds
            a timestamp        | a~1.79611E+12          | epoch-millis | may have lost digits
            a date             | a~46357                |       | a spreadsheet's count of days
            a date             | a~01.12.2026           | MM.dd.yy | is not a date in the --date-format MM.dd.yy
            """)
    void aCellThatMayMeanSomethingElseIsRefused(String columns, String text, @Nullable String option, String message) {
        assertThatThrownBy(() -> read(columns, text, option))
                .isInstanceOf(LedgerlineException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aClearDecimalCommaLetsTheOthersOfItsColumnPass() throws IOException {
        assertThat(read("a double; b long", "a;b~1,250;1~12,5;2", null)).containsExactly("(1.25, 1)", "(12.5, 2)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"dd/mm/yyyy", "DD/MM/yyyy", "dd/MM/YYYY", "dd/MM/yyyy hh:mm", "dd/MM/yyyy HH:MM", "{"})
    void aPatternThatDescribesNoDateIsRefusedByName(String pattern) {
        assertThatThrownBy(() -> read("a date", "a~01/12/2026", pattern))
                .hasMessageStartingWith("--date-format " + pattern + " does not describe a date");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a,b~12E3,1e3~12,7                | a string; b double
            a,b~+47,+1.5~49,-2               | a string; b double
            a,b~1E+00,1E+99999999999~2,3     | a double; b string
            a,b~1,None~2,None~3,None~4,Acid  | a long; b string
            id,sold_per_day~7,41000          | id long; sold_per_day long
            day,update~7,46357               | day long; update long
            a;b~1,5;1.5E+11~2;0.5            | a double; b double
            {"a":12E3,"b":null}~{"b":true}   | a double; b boolean
            """)
    void aNewTableKeepsCodesAsText(String text, String columns) throws IOException {
        assertThat(schemaOf(List.of(file(text)))).isEqualTo(fields(columns));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id,kg                    | --type id=string --type kg=string
            id,net kg~1,~2,""        | --type 'net kg=string'
            id,kg~1,NA               | --null
            kg~90 kg~1000 kg         | line 2: in the column 'kg', '90 kg' has a unit
            fee~$9.50                | has a unit
            id,ship_day~1,46357      | dates that a spreadsheet saved as numbers
            a,b~1,NA~2,5~3,6~4,7~5,x | 'x' is text
            id,Ship Date~1,46357     | dates that a spreadsheet saved as numbers
            id~7~1.23457E+11         | may have lost digits
            {"id":1,"kg":null}       | no value that shows the type of 'kg'
            {"id":1,"kg":[]}         | no value that shows the type of 'kg'
            {"id":1,"kg":{"a":null}} | no value that shows the type of 'kg'
            """)
    void aTypeIsNotChosenWithoutAValueThatShowsIt(String text, String message) {
        assertThatThrownBy(() -> schemaOf(List.of(file(text)))).hasMessageContaining(message);
    }

    @Test
    void typesComeFromAllFilesOrFromTheUser() throws IOException {
        Path header = file("zip,kg");

        assertThat(schemaOf(List.of(header, file("zip,kg~80331,90"), file("KG,zip~0.5,01067"))))
                .isEqualTo(fields("zip string; kg double"));
        assertThat(Source.schemaOf(
                        engine,
                        List.of(header),
                        TextOptions.DEFAULTS,
                        Map.of("zip", Primitive.STRING, "kg", Primitive.DOUBLE)))
                .isEqualTo(fields("zip string; kg double"));
    }

    private List<Field> schemaOf(List<Path> files) {
        return Source.schemaOf(engine, files, TextOptions.DEFAULTS, Map.of());
    }

    private List<String> read(String columns, String text, @Nullable String option) throws IOException {
        TextOptions options = option == null
                ? TextOptions.DEFAULTS
                : switch (option) {
                    case "comma" -> new TextOptions(null, null, true, null);
                    case "point" -> new TextOptions(null, null, false, null, true, false);
                    case "null" -> new TextOptions(null, null, false, "NA");
                    case "padded" -> new TextOptions(null, null, false, null, false, true);
                    default -> new TextOptions(null, option, false, null);
                };
        return rows(
                engine,
                Source.read(engine, table(columns), List.of(file(text)), options)
                        .select());
    }

    private Path file(String text) throws IOException {
        return Files.writeString(
                Files.createTempFile(folder, "input", ""),
                text.replace('~', '\n').replace('→', '\t'));
    }
}
