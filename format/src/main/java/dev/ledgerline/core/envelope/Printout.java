package dev.ledgerline.core.envelope;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** The contents of envelopes as JSON for people, with runs and bitmaps summed up in a line. */
public final class Printout {
    private static final int SHOWN_ROWS = 8;
    private static final ObjectMapper MAPPER = Json.mapper()
            .copy()
            .setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .registerModule(new SimpleModule()
                    .addSerializer(RunId.class, text(RunId::toString))
                    .addSerializer(RunRef.class, text(Printout::describe))
                    .addSerializer(RoaringBitmap.class, text(Printout::describe)));

    private Printout() {}

    public static String json(Object content) {
        return MAPPER.valueToTree(content).toPrettyString();
    }

    private static String describe(RunRef run) {
        return run.id() + ": " + run.rows() + " rows, " + run.bytes()
                + (run.isInline() ? " bytes inline" : " bytes stored");
    }

    private static String describe(RoaringBitmap rows) {
        long count = rows.getLongCardinality();
        return count + " rows "
                + Arrays.toString(rows.stream().limit(SHOWN_ROWS).toArray()) + (count > SHOWN_ROWS ? " and more" : "");
    }

    private static <T> JsonSerializer<T> text(Function<T, String> describe) {
        return new JsonSerializer<>() {
            @Override
            public void serialize(T value, JsonGenerator out, SerializerProvider provider) throws IOException {
                out.writeString(describe.apply(value));
            }
        };
    }
}
