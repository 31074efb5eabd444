package dev.ledgerline.core.action;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Vector;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueCodecTest {
    @Property(seed = "1", tries = 5_000)
    void aDecimalBoundIsTheNearestValueOnItsSafeSide(@ForAll long seed) {
        Random random = new Random(seed);
        int precision = 1 + random.nextInt(38);
        int scale = random.nextInt(precision + 1);
        BigInteger digits = new BigInteger(random.nextInt(130), random);
        BigDecimal number = new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(45) - 3);
        String text = random.nextBoolean() ? number.toString() : number.toPlainString();

        for (Rounding rounding : new Rounding[] {Rounding.DOWN, Rounding.UP}) {
            BigDecimal expected =
                    number.setScale(scale, rounding == Rounding.UP ? RoundingMode.CEILING : RoundingMode.FLOOR);
            String stored = store("decimal(" + precision + "," + scale + ")", text, rounding);
            if (stored != null || expected.precision() <= precision) {
                assertThat(stored).isEqualTo(expected.toPlainString());
            }
        }
    }

    @Property(seed = "2")
    void everyLongDoubleAndFloatComesBackExactly(@ForAll long whole, @ForAll long seed) {
        long bits = new Random(seed).nextLong();
        double wide = Double.longBitsToDouble(bits);
        float narrow = Float.intBitsToFloat((int) bits);

        assertThat(store("long", "" + whole, Rounding.EXACT)).isEqualTo("" + whole);
        assertThat(Double.valueOf(store("double", "" + wide, Rounding.UP))).isEqualTo(Double.valueOf(wide));
        assertThat(Float.valueOf(store("float", "" + narrow, Rounding.UP))).isEqualTo(Float.valueOf(narrow));
    }

    @Property(seed = "3", tries = 5_000)
    void timestampsAgreeWithTheJdk(
            @ForAll @LongRange(min = -400_000_000_000L, max = 400_000_000_000L) long seconds,
            @ForAll @IntRange(max = 999_999_999) int nanos,
            @ForAll @IntRange(min = -64_800, max = 64_800) int offset) {
        Instant instant = Instant.ofEpochSecond(seconds, nanos);
        OffsetDateTime local = instant.atOffset(ZoneOffset.ofTotalSeconds(offset));
        Instant below = instant.truncatedTo(ChronoUnit.MICROS);

        assertThat(Instant.parse(store("timestamp", local.toString(), Rounding.DOWN)))
                .isEqualTo(below);
        assertThat(Instant.parse(store("timestamp", local.toString().replace('T', ' '), Rounding.UP)))
                .isEqualTo(below.equals(instant) ? below : below.plusNanos(1000));
        assertThat(store("date", local.toLocalDate().toString(), Rounding.EXACT))
                .isEqualTo(local.toLocalDate().toString());
    }

    @Property(seed = "4")
    void aStringBoundIsWholeUpTo256BytesAndStillCoversItsValueBeyond(@ForAll long seed) {
        Random random = new Random(seed);
        int[] alphabet = "a\"\\\n\0é€\uFFFD😀".codePoints().toArray();
        int[] points = IntStream.range(0, random.nextInt(300))
                .map(i -> alphabet[random.nextInt(alphabet.length)])
                .toArray();
        String text = new String(points, 0, points.length);

        for (Rounding rounding : Arrays.asList(Rounding.DOWN, Rounding.UP)) {
            String stored = store("string", text, rounding);
            if (text.getBytes(UTF_8).length <= 256) {
                assertThat(stored).isEqualTo(text);
            } else {
                assertThat(text).startsWith(stored);
                assertThat(stored.codePoints().count()).isGreaterThanOrEqualTo(32);
            }
        }
    }

    @Test
    void aStringCutInsideASurrogatePairIsOnlyAMinimum() {
        assertThat(store("string", "ab\ud83d", Rounding.DOWN)).isEqualTo("ab");
        assertThat(store("string", "ab\ud83d", Rounding.UP)).isNull();
    }

    @Test
    void aFloatBoundIsTheFloatThatItsTextNames() {
        DoubleVector values = new DoubleVector();
        ValueCodec.of(DataType.Primitive.FLOAT).parse("0.1", Rounding.UP, values, 0);

        assertThat(values.get(0)).isEqualTo((double) 0.1f);
    }

    @ParameterizedTest
    @CsvSource({
        "long,1e999999999,UP,",
        "long,1e-999999999,UP,1",
        "long,-1e-999999999,UP,0",
        "long,9223372036854775808,DOWN,",
        "long,0e999999999,DOWN,0",
        "integer,2.5,DOWN,2",
        "byte,-128,EXACT,-128",
        "double,-inf,DOWN,-Infinity",
        "boolean,TRUE,EXACT,true",
        "timestamp_ntz,2026-12-01 08:00:00,EXACT,2026-12-01T08:00:00.000",
        "timestamp,2026-12-01T08:00:00+0530,EXACT,2026-12-01T02:30:00.000Z"
    })
    void edgeValuesAreHeldOrLoosened(String type, String text, Rounding rounding, String expected) {
        assertThat(store(type, text, rounding)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "byte,128", "integer,1.5", "long,9223372036854775808", "'decimal(4,2)',100", "'decimal(4,2)',0.001", "long,-",
        "double,1f", "double,1.2.3", "boolean,1", "date,01/02/2026", "date,2026-12-01T00:00", "date,2026-13-01",
        "timestamp,2026-12-01 24:00:00", "timestamp,2026-12-01 08:00:00.0000001", "timestamp,2026-12-01 08:00:00 CET"
    })
    void aPartitionValueThatItsTypeCannotHoldIsRefused(String type, String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> store(type, text, Rounding.EXACT));
    }

    /** What comes back, without JSON's quotes, or null if nothing was kept. */
    private static String store(String type, String text, Rounding rounding) {
        ValueCodec codec = ValueCodec.of(DataType.parse(type));
        Vector values = codec.kind().newVector();
        codec.parse(text, rounding, values, 0);
        if (!values.isPresent(0)) {
            return null;
        }
        String json = codec.text(values, 0);
        try {
            return json.startsWith("\"") ? Json.mapper().readValue(json, String.class) : json;
        } catch (IOException e) {
            throw new AssertionError(json, e);
        }
    }
}
