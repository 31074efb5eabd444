package dev.ledgerline.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/** The named values in a request's path or query. A value of the wrong form is a {@code bad_request}. */
public final class Parameters {
    static final char LEVEL_SEPARATOR = 0x1F;
    static final Parameters NONE = new Parameters(Map.of());

    private final Map<String, String> values;

    Parameters(Map<String, String> values) {
        this.values = values;
    }

    /** Refuses unknown names: a misspelled {@code version} must not turn into an unconditional commit. */
    static Parameters ofQuery(Request request, List<String> known) {
        if (request.getHttpURI().getQuery() == null) {
            return NONE;
        }
        Map<String, String> values = new HashMap<>();
        for (Fields.Field field : decodeQuery(request)) {
            if (!known.contains(field.getName())) {
                throw LedgerlineException.badRequest(
                        "The parameter '" + field.getName() + "' is unknown. This route takes "
                                + (known.isEmpty() ? "none" : String.join(", ", known)) + ".");
            }
            if (field.getValues().size() > 1) {
                throw LedgerlineException.badRequest("The parameter '" + field.getName() + "' is given twice.");
            }
            values.put(field.getName(), field.getValue());
        }
        return new Parameters(values);
    }

    private static Fields decodeQuery(Request request) {
        try {
            return Request.extractQueryParameters(request, StandardCharsets.UTF_8);
        } catch (RuntimeException e) {
            throw LedgerlineException.badRequest(
                    "The query is not percent-encoded UTF-8. A literal %, as in a LIKE pattern, is written %25.");
        }
    }

    /** The levels of a namespace, as Iceberg's clients join them. None if it is absent or empty. */
    public List<String> levels(String name) {
        String joined = optionalText(name);
        return joined == null || joined.isEmpty() ? List.of() : List.of(joined.split("[." + LEVEL_SEPARATOR + "]", -1));
    }

    public @Nullable String optionalText(String name) {
        return values.get(name);
    }

    /** Names with commas between them, or a JSON array, which can hold any name. */
    public @Nullable List<String> optionalNames(String name) {
        String text = values.get(name);
        if (text == null || !text.startsWith("[")) {
            return text == null ? null : text.isEmpty() ? List.of() : List.of(text.split(",", -1));
        }
        try {
            return Arrays.asList(Json.mapper().readValue(text, String[].class));
        } catch (JsonProcessingException e) {
            throw invalid(name, "names with commas between them, or a JSON array of names");
        }
    }

    public String text(String name) {
        String text = values.get(name);
        if (text == null) {
            throw LedgerlineException.badRequest("The parameter '" + name + "' is missing.");
        }
        return text;
    }

    public @Nullable Long optionalNumber(String name) {
        return values.containsKey(name) ? number(name) : null;
    }

    /** A whole number that is not negative. */
    public long number(String name) {
        return number(name, 0, Long.MAX_VALUE);
    }

    public long numberOr(long absent, String name, long least, long most) {
        return values.containsKey(name) ? number(name, least, most) : absent;
    }

    public long number(String name, long least, long most) {
        String expected = "a whole number from " + least + (most == Long.MAX_VALUE ? " up" : " to " + most);
        long number;
        try {
            number = Long.parseLong(text(name));
        } catch (NumberFormatException e) {
            throw invalid(name, expected);
        }
        if (number < least || number > most) {
            throw invalid(name, expected);
        }
        return number;
    }

    /** False if absent. */
    public boolean flag(String name) {
        return switch (values.getOrDefault(name, "false").toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw invalid(name, "true or false");
        };
    }

    public @Nullable Instant optionalTime(String name) {
        try {
            return values.containsKey(name) ? Instant.parse(text(name)) : null;
        } catch (DateTimeParseException e) {
            throw invalid(name, "a time such as 2026-12-01T08:00:00Z (a + is written %2B)");
        }
    }

    public LedgerlineException invalid(String name, String expected) {
        return LedgerlineException.badRequest("'" + name + "' must be " + expected + ", not '" + text(name) + "'.");
    }
}
