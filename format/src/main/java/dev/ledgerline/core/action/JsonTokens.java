package dev.ledgerline.core.action;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.ledgerline.api.Json;
import java.io.IOException;

/** The JSON reader of actions, and checks on the token that it stands on. */
final class JsonTokens {
    private static final int LONGEST_NAME = 1024;

    /** Bare {@code NaN} and {@code Infinity} are accepted because Python's {@code json} writes them. */
    static final JsonFactory JSON = Json.newFactory()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Json.MAX_NESTING)
                    .maxNameLength(LONGEST_NAME)
                    .build())
            .build();

    private JsonTokens() {}

    static void requireObject(JsonParser json, String name) {
        if (!json.isExpectedStartObjectToken()) {
            throw badRequest("\"" + name + "\" must be a JSON object.");
        }
    }

    /** The current token as a whole number of zero or more, however it is spelled; negative if it is none. */
    static long count(JsonParser json) throws IOException {
        if (json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
            return json.getNumberType() == JsonParser.NumberType.BIG_INTEGER ? -1 : json.getLongValue();
        }
        if (!json.hasToken(JsonToken.VALUE_NUMBER_FLOAT) || json.isNaN()) {
            return -1;
        }
        try {
            return json.getDecimalValue().longValueExact();
        } catch (ArithmeticException | NumberFormatException notWhole) {
            return -1;
        }
    }

    static long requireCount(JsonParser json, String name) throws IOException {
        long count = count(json);
        if (count < 0) {
            throw badRequest("\"" + name + "\" is " + describe(json)
                    + ". Write a whole number of zero or more, without quotes.");
        }
        return count;
    }

    /** The current value, for a message. */
    static String describe(JsonParser json) throws IOException {
        if (json.currentToken().isStructStart()) {
            return json.isExpectedStartObjectToken() ? "an object" : "a list";
        }
        return (json.hasToken(JsonToken.VALUE_STRING) ? "the text " : "") + Token.excerpt(json.getText());
    }
}
