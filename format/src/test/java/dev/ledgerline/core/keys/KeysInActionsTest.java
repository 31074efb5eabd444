package dev.ledgerline.core.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.KeyHashes;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.keys.KeyedRuns.Files;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeysInActionsTest {
    private static final TableDefinition TABLE = TableDefinition.of(
            Stream.of("id integer", "code string", "raw binary", "weight double")
                    .map(column -> Field.of(column.split(" ", 2)[0], DataType.parse(column.split(" ", 2)[1])))
                    .toList(),
            List.of());

    /** Makes a line too long to hold, and changes no meaning. */
    private static final String PADDING = "\"unknown\":[" + "\"é€\",".repeat(300_000) + "0],";

    private final KeyedRuns fixture = new KeyedRuns(86 << 20);

    @AfterEach
    void close() {
        fixture.close();
    }

    @Test
    void theHashNeverChanges() {
        assertThat(List.of(
                        KeyHash.of(0), KeyHash.of(-17), KeyHash.of(""), KeyHash.of("12345678"), KeyHash.of("Göteborg")))
                .containsExactly(0xE220A8397BL, 0xDA27EB19C3L, 0xA706DD2F4DL, 0x92DF3520C5L, 0xC42ACDE5AEL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everySpellingGivesTheSameKeysAndDigest(boolean isLong) {
        Files expected = new Files();
        expected.byPath.put(
                "a",
                Map.of(
                        0,
                        new long[] {KeyHash.of(17), KeyHash.of(-3)},
                        1,
                        new long[] {KeyHash.of("é\n")},
                        2,
                        new long[0]));
        Change plain = read(add("a", "\"id\":[17,-3],\"code\":[\"é\\n\"],\"raw\":[]"));
        for (String spelling : List.of(
                "\"RAW\":[null],\"ID\":[\"-3\",1.7e1],\"code\":[\"\\u00e9\\n\"],\"weight\":[1.5],\"other\":{\"id\":[1]}",
                "\"raw\":{\"hashes\":[]},\"id\":"
                        + compact(LongStream.of(17, -3).map(KeyHash::of)) + ",\"code\":"
                        + compact(LongStream.of(KeyHash.of("é\n"))))) {
            Change change = read("\uFEFF" + add("a", (isLong ? PADDING : "") + spelling));

            KeyedRuns.assertHolds(expected, fixture.open(change.adds().get(0)), new Random(1));
            assertEquals(plain.digest(), change.digest());
        }
    }

    @Test
    void otherKeysGiveAnotherDigest() {
        assertThat(Stream.of("", "\"id\":[]", "\"code\":[]", "\"id\":[1]", "\"id\":[2]", "\"id\":[1,2]")
                        .flatMap(keys -> Stream.of(
                                add("a", keys) + add("b", "\"id\":[7]"), add("b", keys) + add("a", "\"id\":[7]")))
                        .map(text -> read(text).digest()))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "id":17                         | the keys of 'id' are '17'. Write a list
            "id":[1.5]                      | the keys of 'id' hold '1.5'. Write whole numbers
            "id":[9223372036854775808]      | Write whole numbers of up to 64 bits
            "id":[[1]]                      | hold a list
            "code":[17]                     | Write strings
            "code":["\\ud800"]              | valid Unicode
            "id":[1],"ID":[2]               | appear twice
            "id":{}                         | neither a list of values nor
            "id":{"values":[1]}             | neither a list of values nor
            "id":{"hashes":"AAAAAAA="}      | neither a list of values nor
            "id":{"hashes":["AAAA"]}        | five bytes for each hash
            "id":{"hashes":["A!AA"]}        | malformed
            "id":[1}                        | malformed
            "id":[1]},"keys":{"id":[2]      | "keys" appears twice
            """)
    void wrongKeysAreRefusedWithTheirLine(String keys, String reason) {
        for (String padding : List.of("", PADDING)) {
            LedgerlineException refusal =
                    assertThrows(LedgerlineException.class, () -> read(add("a", "") + add("b", padding + keys)));

            assertEquals(ErrorCode.BAD_REQUEST, refusal.code());
            assertThat(refusal.detail()).contains("line 2", reason);
        }
    }

    @Test
    void aLongLineThatIsCutOffIsRefused() {
        String line = add("a", PADDING + "\"id\":[1,2]");
        for (int end = line.indexOf("\"id\""); end < line.length() - 1; end += 3) {
            String cut = line.substring(0, end);
            assertEquals(
                    ErrorCode.BAD_REQUEST,
                    assertThrows(LedgerlineException.class, () -> read(cut)).code());
        }
    }

    @Test
    void aSmallHeapSortsManyFilesAmongWhichSomeHaveAMillionKeys() {
        Random random = new Random(5);
        Files files = new Files();
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < 12_000; i++) {
            long[] ids = random.longs(i % 5001 == 17 ? 1_000_000 : i == 99 ? 200_000 : 100, 0, 100_000_000)
                    .toArray();
            long[] hashes = LongStream.of(ids).map(KeyHash::of).toArray();
            String path = "f" + random.nextLong();
            files.byPath.put(path, Map.of(0, hashes));
            text.append(add(path, "\"id\":" + (i % 2 == 0 ? compact(LongStream.of(hashes)) : Arrays.toString(ids))));
        }

        KeyedRuns.assertHolds(files, fixture.open(read(text.toString()).adds().get(0)), random);
    }

    @Test
    void aFileWithTooManyKeysIsRefused() {
        String atTheLimit = "\"id\":[" + "1,".repeat(KeyHash.MAX_FILE_KEYS - 1) + "2";
        assertEquals(
                2,
                fixture.open(read(add("a", atTheLimit + "]")).adds().get(0))
                        .keys(0)
                        .count());

        LedgerlineException refusal = assertThrows(LedgerlineException.class, () -> read(add("a", atTheLimit + ",3]")));

        assertEquals(ErrorCode.TOO_LARGE, refusal.code());
        assertThat(refusal.detail()).contains("line 1", "more than 10000000 keys of 'id'");
        assertThat(fixture.objects()).isEmpty();
    }

    private static String add(String path, String keys) {
        return "{\"add\":{\"size\":1,\"keys\":{" + keys + "},\"path\":\"" + path + "\"}}\n";
    }

    private static String compact(LongStream hashes) {
        KeyHashes set = new KeyHashes();
        hashes.forEach(set::add);
        StringWriter text = new StringWriter();
        try (JsonGenerator json = Json.mapper().createGenerator(text)) {
            set.writeTo(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    private Change read(String actions) {
        try (ChangeBuilder builder = new ChangeBuilder(TABLE, fixture.runs, 7, fixture.runs.resources())) {
            builder.readJsonLines(new ByteArrayInputStream(actions.getBytes(UTF_8)));
            return builder.finish();
        }
    }
}
