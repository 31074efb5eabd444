package dev.ledgerline.core.envelope;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.Change;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Records as CBOR maps, in which unknown keys are skipped. Values with an encoding of their own become byte strings. */
final class Cbor {
    /** Users' names are keys of maps. In a shared table of names they would collide, and fail the parser. */
    private static final CBORFactory FACTORY = CBORFactory.builder()
            .recyclerPool(JsonRecyclerPools.sharedConcurrentDequePool())
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private static final ObjectMapper MAPPER = CBORMapper.builder(FACTORY)
            .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
            .annotationIntrospector(new WireNames())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .addModule(byteStrings())
            .build();

    private static final int USUAL_STRING_BYTES = 32;
    private static final int LONG_BODY_BYTES = 256 << 10;
    private static final long HEAP_BYTES_PER_LONG_BODY = 64L << 20;

    /** Decoding a long body takes many times its size for a moment, and waits for nothing, so few do it at once. */
    private static final Semaphore LONG_BODIES =
            new Semaphore((int) Math.min(64, 1 + Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LONG_BODY));

    private Cbor() {}

    /** The value's bytes, between so many zeros {@code before} and {@code after} them. */
    static byte[] write(Object value, int before, int after) throws IOException {
        ByteArrayBuilder out = new ByteArrayBuilder();
        out.write(new byte[before]);
        MAPPER.writeValue(out, value);
        out.write(new byte[after]);
        return out.toByteArray();
    }

    /**
     * At least the bytes that {@code value} takes, once it has been seen to read back. Changes are only counted: they are
     * most of the bytes, and hold nothing but references that a run's writer has made or that have been read before.
     */
    static <T> long measure(T value, Class<T> type) throws IOException {
        AtomicLong leftOut = new AtomicLong();
        byte[] rest = MAPPER.writer().withAttribute(Change.class, leftOut).writeValueAsBytes(value);
        read(rest, 0, rest.length, type);
        return rest.length + leftOut.get();
    }

    static <T> T read(byte[] bytes, int offset, int length, Class<T> type) throws IOException {
        if (length < LONG_BODY_BYTES) {
            return MAPPER.readValue(bytes, offset, length, type);
        }
        LONG_BODIES.acquireUninterruptibly();
        try {
            return MAPPER.readValue(bytes, offset, length, type);
        } finally {
            LONG_BODIES.release();
        }
    }

    /** For a body that is too large to hold. What makes one so is many definitions, and they share their columns. */
    static <T> T readLarge(InputStream body, Class<T> type) throws IOException {
        return MAPPER.readValue(body, type);
    }

    /** The numbers under a map's first keys, or null unless it begins with those. The bytes may end after them. */
    static long @Nullable [] leadingNumbers(byte[] bytes, int offset, String... keys) {
        long[] numbers = new long[keys.length];
        try (JsonParser in = FACTORY.createParser(bytes, offset, bytes.length - offset)) {
            in.nextToken();
            for (int i = 0; i < keys.length; i++) {
                if (!keys[i].equals(in.nextFieldName()) || in.nextToken() != JsonToken.VALUE_NUMBER_INT) {
                    return null;
                }
                numbers[i] = in.getLongValue();
            }
            return numbers;
        } catch (IOException malformed) {
            return null;
        }
    }

    private static SimpleModule byteStrings() {
        SimpleModule module = new SimpleModule();
        add(module, RunId.class, Cbor::writeId, Cbor::readId);
        add(module, RunRef.class, RunRef::writeTo, bytes -> RunRef.readFrom(ByteBuffer.wrap(bytes)));
        module.addSerializer(Change.class, new JsonSerializer<>() {
            @Override
            public void serialize(Change change, JsonGenerator out, SerializerProvider provider) throws IOException {
                Change written = change;
                if (provider.getAttribute(Change.class) instanceof AtomicLong leftOut) {
                    leftOut.addAndGet(change.serializedBytes());
                    written = Change.EMPTY;
                }
                new ByteString(written.serializedBytes()).write(written, Change::writeTo, out);
            }
        });
        addDecoder(module, Change.class, bytes -> Change.readFrom(ByteBuffer.wrap(bytes)));
        add(module, RoaringBitmap.class, RoaringBitmap::serialize, bytes -> {
            RoaringBitmap bitmap = new RoaringBitmap();
            bitmap.deserialize(ByteBuffer.wrap(bytes));
            return bitmap;
        });
        add(module, TableDefinition.class, Cbor::writeJson, SharedColumns::decode);
        addAsJson(module, TableChange.class);
        addAsJson(module, MergeRequest.class);
        return module;
    }

    private static void writeId(RunId id, DataOutputStream out) throws IOException {
        out.writeLong(id.bornSlot());
        out.writeLong(id.high());
        out.writeLong(id.low());
    }

    private static RunId readId(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new RunId(in.getLong(), in.getLong(), in.getLong());
    }

    private static <T> void addAsJson(SimpleModule module, Class<T> type) {
        add(module, type, Cbor::writeJson, bytes -> Json.mapper().readValue(bytes, type));
    }

    private static void writeJson(Object value, DataOutputStream out) throws IOException {
        out.write(Json.toBytes(value));
    }

    private static <T> void add(SimpleModule module, Class<T> type, Encoder<T> encoder, Decoder<T> decoder) {
        module.addSerializer(type, new JsonSerializer<T>() {
            @Override
            public void serialize(T value, JsonGenerator out, SerializerProvider provider) throws IOException {
                new ByteString(USUAL_STRING_BYTES).write(value, encoder, out);
            }
        });
        addDecoder(module, type, decoder);
    }

    private static <T> void addDecoder(SimpleModule module, Class<T> type, Decoder<T> decoder) {
        module.addDeserializer(type, new JsonDeserializer<T>() {
            @Override
            public T deserialize(JsonParser in, DeserializationContext context) throws IOException {
                return decoder.decode(in.getBinaryValue());
            }
        });
    }

    /** Hands its buffer over without a copy. */
    private static final class ByteString extends ByteArrayOutputStream {
        ByteString(int capacity) {
            super(capacity);
        }

        <T> void write(T value, Encoder<T> encoder, JsonGenerator out) throws IOException {
            encoder.encode(value, new DataOutputStream(this));
            out.writeBinary(buf, 0, count);
        }
    }

    private interface Encoder<T> {
        void encode(T value, DataOutputStream out) throws IOException;
    }

    private interface Decoder<T> {
        T decode(byte[] bytes) throws IOException;
    }
}
