package dev.ledgerline.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Periods as ISO 8601 text. */
public final class Periods {
    private static final Pattern WEEKS = Pattern.compile("P(\\d{1,6})W(.{0,14})", Pattern.CASE_INSENSITIVE);

    private Periods() {}

    /**
     * Reads weeks, days, hours, minutes and seconds. {@link Duration#parse} alone knows no weeks.
     *
     * @throws DateTimeParseException for anything else, months and years included
     */
    public static Duration parse(String text) {
        Matcher weeks = WEEKS.matcher(text.strip());
        if (!weeks.matches()) {
            return Duration.parse(text.strip());
        }
        Duration rest = weeks.group(2).isEmpty() ? Duration.ZERO : Duration.parse("P" + weeks.group(2));
        return rest.plusDays(7L * Integer.parseInt(weeks.group(1)));
    }

    /** Spells a week {@code P7D}, as people do, where the JDK has {@code PT168H}. */
    public static String text(Duration period) {
        long days = period.toDays();
        return days > 0 && period.equals(Duration.ofDays(days)) ? "P" + days + "D" : period.toString();
    }

    static final class Writer extends JsonSerializer<Duration> {
        @Override
        public void serialize(Duration period, JsonGenerator json, SerializerProvider provider) throws IOException {
            json.writeString(text(period));
        }
    }

    /**
     * Refuses a bare number, which Jackson takes for seconds: a retention of 7 would expire a week's versions at once.
     */
    static final class Reader extends JsonDeserializer<Duration> {
        @Override
        public Duration deserialize(JsonParser json, DeserializationContext context) throws IOException {
            String text = json.getText();
            try {
                return parse(text);
            } catch (DateTimeParseException e) {
                throw context.weirdStringException(text, Duration.class, "not an ISO 8601 period");
            }
        }
    }
}
