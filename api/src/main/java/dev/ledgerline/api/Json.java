package dev.ledgerline.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The one JSON configuration of requests, replies and stored records. Times and periods are ISO 8601 text. */
public final class Json {
    /** The most levels of objects and lists in any JSON that Ledgerline reads. */
    public static final int MAX_NESTING = 64;

    /** The most names, values and brackets in a request. Each becomes an object many times the size of its text. */
    public static final int MAX_REQUEST_TOKENS = 100_000;

    public static final int MAX_REQUEST_BYTES = 2 << 20;

    private static final ObjectMapper MAPPER = JsonMapper.builder(newFactory()
                    // By default, each of a server's hundreds of threads would keep buffers of its own.
                    .recyclerPool(JsonRecyclerPools.sharedConcurrentDequePool())
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .addModule(new JavaTimeModule())
            .addModule(new SimpleModule()
                    .addSerializer(Duration.class, new Periods.Writer())
                    .addDeserializer(Duration.class, new Periods.Reader()))
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private static final JsonFactory REQUESTS = MAPPER.getFactory()
            .rebuild()
            .streamReadConstraints(MAPPER.getFactory()
                    .streamReadConstraints()
                    .rebuild()
                    .maxTokenCount(MAX_REQUEST_TOKENS)
                    .build())
            .build();

    private static final ObjectMapper STRICT = strictCopy();

    private static final Pattern PARSER_ADVICE = Pattern.compile("(?s)(: enable `| \\(not recognized as one since).*");

    private Json() {}

    private static ObjectMapper strictCopy() {
        ObjectMapper strict = MAPPER.copy().registerModule(StrictValues.module());
        strict.coercionConfigFor(LogicalType.Boolean).setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail);
        return strict;
    }

    /**
     * Where every reader of users' JSON starts. Jackson would take a few thousand field names that differ only in their
     * digits for an attack, and refuse them. Its table of names stays bounded without that.
     */
    public static JsonFactoryBuilder newFactory() {
        return new JsonFactoryBuilder().disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW);
    }

    /** Ignores unknown fields, so that older code reads what newer code wrote. Shared: do not reconfigure it. */
    public static ObjectMapper mapper() {
        return MAPPER;
    }

    public static byte[] toBytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Reads what a user wrote. An unknown field is refused, since a misspelled setting would otherwise be lost.
     *
     * @throws LedgerlineException {@code bad_request} or {@code too_large}, naming the cause and the line
     */
    public static <T> T readRequest(byte[] json, Class<T> type) {
        ObjectReader reader = STRICT.readerFor(type)
                .with(REQUESTS)
                .with(
                        DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
        try {
            T value = reader.readValue(json);
            if (value == null) {
                throw LedgerlineException.badRequest("Line 1: the body must be a JSON object.");
            }
            return value;
        } catch (IOException e) {
            throw refusal(e);
        }
    }

    private static LedgerlineException refusal(IOException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof LedgerlineException refusal) {
                return refusal;
            }
            if (cause instanceof StreamConstraintsException limit) {
                return LedgerlineException.tooLarge("The JSON is past a limit: " + limit.getOriginalMessage());
            }
        }
        if (failure instanceof JsonProcessingException malformed) {
            JsonLocation location = malformed.getLocation();
            int line = location == null ? 1 : Math.max(1, location.getLineNr());
            return LedgerlineException.badRequest("Line " + line + ": " + explain(malformed));
        }
        return LedgerlineException.badRequest("The body is not JSON text: " + failure.getMessage());
    }

    private static String explain(JsonProcessingException failure) {
        if (failure instanceof UnrecognizedPropertyException unknown) {
            return "the field \"" + unknown.getPropertyName() + "\" is unknown. The known ones are "
                    + unknown.getKnownPropertyIds() + ".";
        }
        if (failure instanceof InvalidFormatException invalid && invalid.getTargetType() == Duration.class) {
            return "\"" + pathOf(invalid)
                    + "\" must be a period in weeks, days, hours, minutes or seconds, such as P7D or PT12H.";
        }
        if (failure instanceof InvalidFormatException invalid && invalid.getTargetType() == Instant.class) {
            return "\"" + pathOf(invalid) + "\" must be a time with an offset, such as 2026-12-01T08:00:00Z.";
        }
        if (failure instanceof MismatchedInputException mismatch) {
            return mismatch.getPath().isEmpty()
                    ? "the body must be one JSON object."
                    : "\"" + pathOf(mismatch) + "\" has the wrong kind of value.";
        }
        return "the JSON is malformed. " + problemOf(failure);
    }

    /** The parser's complaint, without its advice to programmers about features to turn on. */
    public static String problemOf(JsonProcessingException failure) {
        return PARSER_ADVICE.matcher(failure.getOriginalMessage()).replaceFirst("");
    }

    private static String pathOf(JsonMappingException failure) {
        return failure.getPath().stream()
                .map(step -> step.getFieldName() != null ? step.getFieldName() : String.valueOf(step.getIndex()))
                .collect(Collectors.joining("."));
    }
}
