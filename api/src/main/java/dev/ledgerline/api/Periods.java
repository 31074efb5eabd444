package dev.ledgerline.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.time.Duration;
import java.time.Period;
import java.time.format.DateTimeParseException;
import java.util.Locale;

/** Periods as ISO 8601 text. */
public final class Periods {
    private Periods() {}

    /**
     * Reads weeks, days, hours, minutes and seconds. {@link Duration#parse} alone knows no weeks.
     *
     * @throws DateTimeParseException for anything else, months and years included
     */
    public static Duration parse(String text) {
        String period = text.strip().toUpperCase(Locale.ROOT);
        int afterWeeks = period.indexOf('W') + 1;
        if (afterWeeks == 0) {
            return Duration.parse(period);
        }
        try {
            Period weeks = Period.parse(period.substring(0, afterWeeks));
            Duration rest =
                    afterWeeks == period.length() ? Duration.ZERO : Duration.parse("P" + period.substring(afterWeeks));
            if (weeks.toTotalMonths() == 0 && !weeks.isNegative()) {
                return rest.plusDays(weeks.getDays());
            }
        } catch (ArithmeticException tooLong) {
            // Refused below.
        }
        throw new DateTimeParseException("The period has no fixed length, or is out of range.", text, 0);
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

    /** Refuses a bare number, which Jackson takes for seconds: a retention of 7 would expire a week's versions at once. */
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
