package dev.ledgerline.rows.source;

import static dev.ledgerline.rows.Schemas.rows;
import static dev.ledgerline.rows.Schemas.table;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.source.CsvOptions.Doubtful;
import dev.ledgerline.rows.source.CsvOptions.Quotes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every row of a file is read, and nothing else. In the tables, ~ starts a line, → is a tab and ^ a byte order mark. */
class WholeFileTest {
    @AutoClose
    private final Engine engine = Engine.open();

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a long; b string   | Shipments, December~a,b~1,x~2,y
            a long; b string   | Exported,2026-12-01~~a,b~1,x~2,y
            a long; b string   | Shipments,~Depot 7,~,~a,b~1,x~2,y
            a string; b string | ^a,b~1,x~^a,b~2,y
            a string; b string | ^"a","b"~1,x~^"A","B"~2,y
            a string; b string | a→b~1→"x"~2→y
            a string; b string | "a" , "b"~"1" , x~~  ~2 , "y"~~
            a long; b string   | a, b~1, x~a, b~2, y
            a long; b string   | a,b~1,x~A,B~2,y
            """)
    void titlesAndRepeatedHeadersAreSkipped(String columns, String text) throws IOException {
        assertThat(read(columns, file(text), TextOptions.DEFAULTS)).containsExactly("(1, x)", "(2, y)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a long; b string                 | 1,x~a,b~2,y              | line 1: this row lies above the header
            a long                           | 1~a                      | above the header
            a string                         | MSKU1~a                  | above the header
            a string; b string               | MSKU1,x~a,b              | above the header
            a long; b long; c long; d long   | 1,,,~a,b,c,d             | above the header
            a date; b string                 | 1/2/26,x~2/2/26,y~a,b    | above the header
            a string; b string               | A17,~B20,~a,b~d31,late   | --title-rows 2
            a string; b long                 | Report~,~A17,~a,b~d31,1  | line 3: this row lies above the header
            a string; b string               | A,~B,~C,~D,~E,~a,b       | above the header
            a string; b string               | a,b~1,x~b,a~y,2          | the header in another order
            a string; b string               | a,b~1,x~^2,y             | starts with a byte order mark
            a string; b string               | a,b~1,x~A,B~2,y          | line 3: this row may be a value
            a_b string; c string             | a_b,c~1,x~a b,c          | line 3: this row may be a value
            a long; b string; c long         | a→b→c~1→"Big→1~→7"→1     | seems to hold other rows
            a string; b string               | a,b~1,x~a,b~2,y          | --repeated-headers skip
            a string; b string               | "a","b"~"1",x~"a","b"    | --repeated-headers skip
            a string                         | a~x~a~y                  | a value or a repeat of the header
            a long; b string; c long         | a→b→c~1→"Big→1~2→7"→1    | line 2: a cell opens with a quotation mark
            a long; b string                 | a→b~1→"~2→nut~3→"        | seems to hold other rows
            """)
    void aRowThatMayBeMisplacedIsRefused(String columns, String text, String message) {
        assertThatThrownBy(() -> read(columns, file(text), TextOptions.DEFAULTS))
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource({"UTF-8,UTF-8", "UTF-16LE,UTF-16LE", "UTF-16LE,UTF-16", "UTF-32LE,UTF-32LE"})
    void aMarkIsNoDataWhenTheEncodingIsNamed(Charset saved, Charset named) throws IOException {
        Path file = Files.writeString(folder.resolve("marked.csv"), "\uFEFFa\nMalmö\n", saved);

        assertThat(read("a string", file, new TextOptions(named, null, false, null)))
                .containsExactly("(Malmö,)");
        assertThatThrownBy(() -> read("a string", file, new TextOptions(ISO_8859_1, null, false, null)))
                .hasMessageContaining("the byte order mark says " + saved);
    }

    @Test
    void aGzipFileIsReadToItsLastMemberOrRefused() throws IOException {
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        gzip("a\n1\n", members);
        int second = members.size();
        gzip("2\n", members);
        byte[] whole = members.toByteArray();
        assertThat(readGzip(whole)).containsExactly("(1,)", "(2,)");

        for (int length = second + 1; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> readGzip(cut)).isInstanceOf(LedgerlineException.class);
        }
        whole[second] = 0;
        assertThatThrownBy(() -> readGzip(whole)).isInstanceOf(LedgerlineException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 512, 100_000})
    void zerosMayEndAGzipFileButHideNoMember(int zeros) throws IOException {
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        gzip("a\n1\n", members);
        members.write(new byte[zeros]);
        assertThat(readGzip(members.toByteArray())).containsExactly("(1,)");

        gzip("2\n", members);
        assertThatThrownBy(() -> readGzip(members.toByteArray())).hasMessageContaining("Unexpected data");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1 | a→c→b~1→2→"Dear Sir,~→thanks"
            1 | "a"→"b"~1→"Dear Sir,~→thanks"
            1 | a→b~1→"Dear Sir,~→thanks~Ann"
            2 | a→b~1→"Dear Sir,~→thanks"~2→"two~lines"
            2 | a→b~1→"Dear Sir,~→thanks"~2→"pipe 7""\"
            2 | a→b~2→"pipe 7""\"~1→"Dear Sir,~→thanks"
            """)
    void aQuotedCellBetweenTabsMayHaveIndentedLines(int rows, String text) throws IOException {
        assertThat(read("a long; b string; c long", file(text), TextOptions.DEFAULTS))
                .hasSize(rows)
                .filteredOn(row -> row.contains("Dear Sir,\n\tthanks"))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a→b~1→\"Big~→nut~→7\"",
                "a→b~1→\"Big~→at gate(7) 5\"",
                "a→b~1→\"Big~→at home (10:30) 7\"",
                "a→b~1→\"Big~→at the gate (10:30:15) 7\"",
                "a→b~1→\"Dear Sir,~→thanks\"",
                "a→b~1→\"Big~~→7\"~2→5\" nut~3→\"Ann\"",
                "a→b~1→\"Big~7\"→",
                "a→b→~1→\"Big~→7\"",
                "a→b→~1→\"Big→~→7\"→",
                "a|b~1|\"Big~7\"|",
                "a→c→b~1→2→\"Big~→→7\""
            })
    void strayQuotesInTheLastColumnJoinNoRows(String text) {
        assertThatThrownBy(() -> read("a string; b string; c long", file(text), TextOptions.DEFAULTS))
                .hasMessageContainingAll("line 2", "--quotes none", "--quotes doubled");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            DOUBLED   | a→b~1→"Dear Sir,~→thanks"~2→ok  | 1=Dear Sir,~→thanks/2=ok
            NONE      | a→b~1→"Big~→at gate(7) 5"       | `1="Big/null=at gate(7) 5"`
            NONE      | a→b~1→"~2→nut~3→"               | `1="/2=nut/3="`
            DOUBLED   | a→b~1→"~2→nut~3→"               | 1=~2→nut~3→
            AUTO      | a,b~1,"x""y"~2,5" nut~3,"C:\\" | `1=x"y/2=5" nut/3=C:\\`
            BACKSLASH | a,b~1,"5\\" nut"~2,C:\\new    | `1=5" nut/2=C:\\new`
            BACKSLASH | a,b~1,"x,\\\\"~2,"\\"\\n"  | `1=x,\\/2="\\n`
            """)
    void quotesMeanWhatTheOptionSays(Quotes quotes, String text, String rows) throws IOException {
        TextOptions options = TextOptions.DEFAULTS.withCsv(new CsvOptions(quotes, Doubtful.REFUSE, Doubtful.REFUSE));
        String select = Source.read(engine, table("a long; b string"), List.of(file(text)), options)
                .select();

        assertThat(String.join("/", engine.list(select, row -> row.getString(1) + "=" + row.getString(2))))
                .isEqualTo(rows.replace('~', '\n').replace('→', '\t'));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a,b~1,"x~y"~2,"Pipe 5\\" steel" | line 4: 'Pipe 5\\'  | --quotes backslash
            a,b~1,"Pipe 5\\""~2,nut         | line 2: 'Pipe 5\\"' | --quotes backslash
            a,b~1,"Big" pipe                 | line 2: 'Big'       | --quotes none
            a,b~1,"Big pipe~2,nut            | line 2: 'Big pipe'  | --quotes none
            """)
    void brokenQuotesAreRefusedWithTheOptionThatReadsThem(String text, String place, String option) {
        assertThatThrownBy(() -> read("a long; b string", file(text), TextOptions.DEFAULTS))
                .hasMessageContainingAll(place, option);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a long; b string   | a,b~1,x~,~2,y
            a string; b string | a;b~1;x~ ; ~2;y~
            a long; b string   | "a","b"~"1","x"~"",""~"2","y"
            a long             | a~1~~2
            a string           | "a"~"x"~~"y"
            """)
    void aRowWithoutAValueIsSkippedOrKeptOnlyOnRequest(String columns, String text) throws IOException {
        Path file = file(text);

        assertThatThrownBy(() -> read(columns, file, TextOptions.DEFAULTS))
                .hasMessageContainingAll("line 3", "--empty-rows skip", "--empty-rows keep");
        assertThat(read(columns, file, doubtful(Doubtful.SKIP))).hasSize(2);
        assertThat(read(columns, file, doubtful(Doubtful.KEEP))).hasSize(3);
    }

    @Test
    void anEmptyRowIsSkippedWhereTheTableCouldNotHoldIt() throws IOException {
        TableDefinition table = TableDefinition.of(
                List.of(new Field("a", Primitive.LONG, false, Map.of()), Field.of("b", Primitive.LONG)), List.of());

        Source source = Source.read(engine, table, List.of(file("a,b~1,2~,")), TextOptions.DEFAULTS);

        assertThat(rows(engine, source.select())).containsExactly("(1, 2)");
    }

    @Test
    void aRowOfTextsLikeTheHeaderIsSkippedOrKeptOnRequest() throws IOException {
        Path file = file("a,b~1,x~a,b");

        assertThat(read("a string; b string", file, doubtful(Doubtful.SKIP))).containsExactly("(1, x)");
        assertThat(read("a string; b string", file, doubtful(Doubtful.KEEP))).containsExactly("(1, x)", "(a, b)");
    }

    @ParameterizedTest
    @CsvSource({"zst,zstd", "bz2,bzip2", "xz,xz", "gz,gz", "deflate,deflate"})
    void compressedTextIsReadToItsEndOrRefused(String ending, String format) throws IOException {
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        for (String line : List.of("{ \"a\":1}\n", "{ \"a\":2}\n")) {
            try (OutputStream member = new CompressorStreamFactory().createCompressorOutputStream(format, members)) {
                member.write(line.getBytes(UTF_8));
            }
        }
        byte[] whole = members.toByteArray();
        Path file = Files.write(folder.resolve("a.jsonl." + ending), whole);
        assertThat(read("a long", file, TextOptions.DEFAULTS)).containsExactly("(1,)", "(2,)");

        for (int length = whole.length / 2 + 1; length < whole.length; length++) {
            Files.write(file, Arrays.copyOf(whole, length));
            assertThatThrownBy(() -> read("a long", file, TextOptions.DEFAULTS))
                    .as("cut to %s bytes", length)
                    .hasMessageContaining(file.toString());
        }
        Path misnamed = Files.write(folder.resolve("a.csv"), whole);
        assertThatThrownBy(() -> read("a long", misnamed, TextOptions.DEFAULTS))
                .as("zlib has no signature that text cannot have")
                .hasMessageContaining(ending.equals("deflate") ? "is not UTF-8" : "is compressed");
    }

    @Test
    void cellsAndLineEndsMayCrossTheReadersBuffer() throws IOException {
        String text = "a,b\r\n" + "123,\"x\"\"\r\ny\"\r\n".repeat(70_000) + "1," + "z".repeat(200_000);
        String select = Source.read(engine, table("a long; b string"), List.of(file(text)), TextOptions.DEFAULTS)
                .select();

        assertThat(rows(engine, "SELECT a, length(b), count(*) FROM " + select + " GROUP BY ALL"))
                .containsExactly("(1, 200000, 1)", "(123, 5, 70000)");
        assertThatThrownBy(() -> read("a long; b string", file(text + "\r\nx,y"), TextOptions.DEFAULTS))
                .hasMessageContaining("line 140003:");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "email~a@x;b@x~c@x;d@x",
                "name~~Doe, Jane~Roe, Ann",
                "tags~red~a|b~c|d",
                "x~A;true~B;false",
                "dock~OSL;unknown~HAM;12~RIX;7",
                "dock~~OSL;unknown~HAM;12~RIX;7"
            })
    void aNewTablesOnlyColumnIsNotTakenForATitle(String text) {
        assertThatThrownBy(() -> namesIn(text, Map.of())).hasMessageContaining("or the name of the only column");
    }

    @Test
    void aNewTablesTitleIsSkippedWhereTheHeaderIsEvident() throws IOException {
        assertThat(namesIn("Shipments~;~a;b~x;1", Map.of())).containsExactly("a", "b");
        assertThat(namesIn("sep=;~a;b~x;1", Map.of())).containsExactly("a", "b");
        assertThat(namesIn("# Shipments~a;b~x;1", Map.of())).containsExactly("a", "b");
        assertThat(namesIn("Shipments;~a;b~x;y", Map.of())).containsExactly("a", "b");
        assertThat(namesIn("Shipments~a;b~x;y", Map.of("a", Primitive.STRING))).containsExactly("a", "b");
        assertThat(read("email string", file("email~a@x;b@x~c@x;d@x"), TextOptions.DEFAULTS))
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a,b~1,x~,~~ , ~a,b~2,y~~      | 3
            "a","b"~1,x~"",""~"a","b"~2,y | 2
            a,b~1,x~"a","b"~2,y           | 1
            "a",b~1,x~"a",b~2,y           | 1
            a~1~~2                        | 1
            """)
    void skippedRowsThatCouldBeDataAreCounted(String text, long skipped) throws IOException {
        CsvFile file = new CsvFile(file(text), doubtful(Doubtful.SKIP), name -> Optional.empty());

        assertThat(SchemaGuess.of(List.of(file), Map.of()).get(0).type()).isEqualTo(Primitive.LONG);
        assertThat(file.skippedRows).isEqualTo(skipped);
    }

    @Test
    void aLineOfSpacesIsAnEmptyRowUnlessTheOnlyColumnIsText() throws IOException {
        assertThat(read("a long", file("a~1~2~   "), doubtful(Doubtful.SKIP))).containsExactly("(1,)", "(2,)");
        assertThat(read("a long", file("\"a\"~\"1\"~\"\"~ ~"), doubtful(Doubtful.SKIP)))
                .containsExactly("(1,)", "(NULL,)");
        assertThat(read("a string", file("a~x~   ~y"), TextOptions.DEFAULTS)).hasSize(3);
    }

    @Test
    void aCellWithTwoLinesMayStandBeforeATrailingTab() throws IOException {
        assertThat(read("a long; b string", file("a→b→~1→\"two~lines\"→"), TextOptions.DEFAULTS))
                .containsExactly("(1, two\nlines)");
    }

    @Test
    void aBlankLineAtTheEndOfTheOnlyColumnMayBeANull() throws IOException {
        assertThatThrownBy(() -> read("a long", file("a~1~2~~"), TextOptions.DEFAULTS))
                .hasMessageContainingAll("line 4", "--empty-rows keep");
        assertThat(read("a long", file("a~1~2~~"), doubtful(Doubtful.KEEP))).hasSize(3);
        assertThat(read("a long", file("a~1~2~"), TextOptions.DEFAULTS)).hasSize(2);
    }

    @Test
    void aShortYearThatWouldLieFarAheadNeedsItsCentury() throws IOException {
        Path file = file("a~17/05/%02d".formatted((Year.now(ZoneOffset.UTC).getValue() + 3) % 100));

        assertThatThrownBy(() -> read("a date", file, new TextOptions(null, "dd/MM/yy", false, null)))
                .hasMessageContaining("does not show its century");
    }

    @Test
    void statedTitlesAreSkippedAndNeverNameANewTablesColumns() throws IOException {
        TextOptions oneTitle = TextOptions.DEFAULTS.withCsv(
                new CsvOptions(Quotes.AUTO, Doubtful.REFUSE, Doubtful.REFUSE, 1, Doubtful.REFUSE));

        assertThat(read("a string; b string", file("Report,May~a,b~x,y"), oneTitle))
                .containsExactly("(x, y)");
        assertThat(Source.schemaOf(engine, List.of(file("Report~a;b~x;y")), oneTitle, Map.of()))
                .extracting(Field::name)
                .containsExactly("a", "b");
        assertThatThrownBy(() -> Source.schemaOf(engine, List.of(file("Report,May~a,b~x,y")), oneTitle, Map.of()))
                .hasMessageContaining("it may be a title");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"A17,~,~a,b~d31,late", "New York,~~a,b~Oslo,late", "Report,~A17,~,~a,b~d31,late", "Oslo,~,~a,b"})
    void rowsAboveAnEmptyRowAndTheHeaderAreNotDropped(String text) {
        assertThatThrownBy(() -> read("a string; b string", file(text), TextOptions.DEFAULTS))
                .hasMessageContainingAll("above the header", "--title-rows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,b,c~x,1.5,~y,2.25,~Total,3.75,",
                "a;b;c~x;1.200,5;1~y;-0,25;2~Summe:;1.200,25;~~",
                "a,b,c~x,0.33,~y,0.33,~Grand total,0.67,",
                "a,b,c~x,1,7~x Total,1,1~y,4,9~y Total,4,1~Grand total,5,2",
                "c,a,b~1,x,1~2,y,4~,TOTAL,5",
                "a,b,c~x,1,~x Total,1,~y,4,~y Total,4,~Total (2 rows),5,"
            })
    void aRowOfTotalsIsSkippedOrKeptOnlyOnRequest(String text) throws IOException {
        String columns = "a string; b double; c long";

        assertThatThrownBy(() -> read(columns, file(text), TextOptions.DEFAULTS))
                .hasMessageContainingAll("--total-rows skip", "--total-rows keep");
        assertThatThrownBy(() -> namesIn(text, Map.of())).hasMessageContaining("--total-rows skip");
        assertThat(read(columns, file(text), doubtful(Doubtful.SKIP))).hasSize(2);
        assertThat(read(columns, file(text), doubtful(Doubtful.KEEP))).hasSizeGreaterThan(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,b,c~Esso,1,~Shell,2,~Total,4,",
                "a,b,c~Esso,1,~Shell,2,~Total,3,Paris",
                "a,b,c~x,0,~y,0,~Total,0,"
            })
    void aRowThatIsOnlyNamedTotalIsData(String text) throws IOException {
        assertThat(read("a string; b long; c string", file(text), TextOptions.DEFAULTS))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"a,b,c~Tea,3,2~Dim Sum,8.5,2~Rice,2,1~Total,13.5,5", "a,b,c~Up,8,1~Jaws,8,2~Total Recall,7,3"})
    void aRowThatMayHoldASumByChanceIsNotSkipped(String text) {
        assertThatThrownBy(() -> read("a string; b double; c long", file(text), doubtful(Doubtful.SKIP)))
                .hasMessageContainingAll("may be data", "--total-rows keep");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,b,c~Tea,3,2~Rice,2.5,4~Oil,7,1~Everything,12.5,7",
                "a,b,c~Tea,3,2~Rice,2.5,4~Oil,7,1~,12.5,7~",
                "a,b,c~Tea,3,2~Rice,2.5,4~Oil,7,1~\"All depots, March\",12.5,7",
                "a,b,c~Tea,3,2~Rice,2.5,4~Oil,7,1~\"All \"\"dry\"\" goods\",12.5,7",
                "a,b,c~Tea,\"1,003.5\",2~Rice,2.5,4~Oil,7,1~,\"1,013.0\",7",
                "a,b~Oslo,840.17~Porto,3.25~Lyon,1211.04~All depots,2054.46",
                "c~10001~20002~30003~60006",
                "a,b,c~Tea,3E+02,2~Rice,2.5e-1,4~Oil,7,1~Everything,307.25,7",
                "a,b,c~Tea,33.33,2~Rice,33.33,-4~Oil,33.33,1~Razem,100.00,-1",
                "a;b;c~Tea;1.003,25;2~Rice;2,5;4~Oil;7;1~Yhteens\u00e4;1.012,75;7"
            })
    void aSumUnderAnUnknownLabelIsNoData(String text) throws IOException {
        String columns = "a string; b double; c long";

        assertThatThrownBy(() -> read(columns, file(text), TextOptions.DEFAULTS))
                .hasMessageContainingAll("line 5", "--total-rows skip");
        assertThat(read(columns, file(text), doubtful(Doubtful.SKIP))).hasSize(3);
        assertThat(read(columns, file(text), doubtful(Doubtful.KEEP))).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,b,c~v,3,2~w,2.5,4~x,7,1~y,12.5,7~z,1,1",
                "a,b~v,0~w,100.00~x,100.00~y,100.00~z,300.00",
                "a,b~v,0~w,0~x,840.17~y,1211.04~z,2051.21",
                "a,b,c~v,0,0~w,0,0~x,0,1~y,1,0~z,1,1",
                "a,b,c~v,0.1,1~w,0.1,1~x,0.1,1~y,0.1,1~z,0.3,4"
            })
    void sumsThatChanceExplainsAreData(String text) throws IOException {
        for (TextOptions options : List.of(TextOptions.DEFAULTS, doubtful(Doubtful.SKIP))) {
            assertThat(read("a string; b double; c long", file(text), options)).hasSize(5);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"a\"~\"1\"~\"a\"~\"2\"", "\"a\"~1~a~2"})
    void aNewTablesOnlyColumnMayHoldItsQuotedName(String text) throws IOException {
        assertThatThrownBy(() -> namesIn(text, Map.of())).hasMessageContainingAll("line 3", "--repeated-headers");
        assertThat(Source.schemaOf(engine, List.of(file(text)), doubtful(Doubtful.SKIP), Map.of()))
                .containsExactly(Field.of("a", Primitive.LONG));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n/a", "NULL", ""})
    void aWordForNothingMakesNoTextOfJsonNumbers(String word) throws IOException {
        String rows = "{\"a\":%s}~{\"a\":\"" + word + "\"}";

        assertThatThrownBy(() -> namesIn(rows.formatted(5), Map.of())).hasMessageContainingAll("line 2", "--null");
        assertThat(Source.schemaOf(
                        engine, List.of(file(rows.formatted(5))), new TextOptions(null, null, false, word), Map.of()))
                .containsExactly(Field.of("a", Primitive.LONG));
        for (String other : List.of("\"x\"", "\"none\"", "null")) {
            assertThat(Source.schemaOf(engine, List.of(file(rows.formatted(other))), TextOptions.DEFAULTS, Map.of()))
                    .containsExactly(Field.of("a", Primitive.STRING));
        }
    }

    @Test
    void aRowOfSumsThatTheTotalCountsIsNotSkipped() throws IOException {
        String text = "a,b,c~v,3,2~w,2.5,4~x,7,1~y,12.5,7~Total,25,14";

        assertThat(read("a string; b double; c long", file(text), doubtful(Doubtful.SKIP)))
                .hasSize(4);
    }

    @Test
    @KnownBug(value = "row-of-totals-became-data", failsWith = "the refusal of a sum with another label")
    void aLoneSumUnderAnUnknownLabelIsNoData() {
        String text = "a,b,c~Tea,3,2~Rice,2.5,4~Oil,7,1~Everything,12.5,";

        assertThat(catchThrowable(() -> read("a string; b double; c long", file(text), TextOptions.DEFAULTS)))
                .as("the refusal of a sum with another label")
                .isNotNull();
    }

    @Test
    void aLoneWordAboveCodesIsNotDropped() {
        String text = "Oslo,~,~a,b~d31,late~e42,lost~f53,late";

        assertThat(catchThrowable(() -> read("a string; b string", file(text), TextOptions.DEFAULTS)))
                .as("the refusal of a word that may be a row")
                .isNotNull();
    }

    private static TextOptions doubtful(Doubtful action) {
        return TextOptions.DEFAULTS.withCsv(new CsvOptions(Quotes.AUTO, action, action, 0, action));
    }

    private List<String> namesIn(String text, Map<String, DataType> types) throws IOException {
        return Source.schemaOf(engine, List.of(file(text)), TextOptions.DEFAULTS, types).stream()
                .map(Field::name)
                .toList();
    }

    private static void gzip(String text, ByteArrayOutputStream into) throws IOException {
        try (GZIPOutputStream member = new GZIPOutputStream(into)) {
            member.write(text.getBytes(UTF_8));
        }
    }

    private List<String> readGzip(byte[] bytes) throws IOException {
        return read("a long", Files.write(folder.resolve("a.csv.gz"), bytes), TextOptions.DEFAULTS);
    }

    private List<String> read(String columns, Path file, TextOptions options) {
        return rows(
                engine,
                Source.read(engine, table(columns), List.of(file), options).select());
    }

    private Path file(String text) throws IOException {
        return Files.writeString(
                folder.resolve("input"),
                text.replace('~', '\n').replace('→', '\t').replace('^', '\uFEFF'));
    }
}
