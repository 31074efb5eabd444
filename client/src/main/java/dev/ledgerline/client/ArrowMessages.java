package dev.ledgerline.client;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Reads the messages of an Arrow stream whose schema the caller knows. It takes a few fields from their flatbuffers itself,
 * so that the client brings no Arrow version into programs, such as Spark, that have their own.
 */
final class ArrowMessages {
    static final int END = 0;
    static final int SCHEMA = 1;
    static final int DICTIONARY = 2;
    static final int BATCH = 3;

    private static final int MOST_MESSAGE_BYTES = 256 << 20;

    // Field numbers, from Arrow's Message.fbs.
    private static final int MESSAGE_TYPE = 1;
    private static final int MESSAGE_HEADER = 2;
    private static final int MESSAGE_BODY_LENGTH = 3;
    private static final int SCHEMA_FIELDS = 1;
    private static final int FIELD_NAME = 0;
    private static final int DICTIONARY_DATA = 1;
    private static final int BATCH_LENGTH = 0;
    private static final int BATCH_BUFFERS = 2;

    private final InputStream in;
    private ByteBuffer metadata = ByteBuffer.allocate(0);
    private ByteBuffer body = ByteBuffer.allocate(0);
    private int batch;

    ArrowMessages(InputStream stream) {
        in = new BufferedInputStream(stream);
    }

    /** Reads a whole message, and returns its type. Throws if the stream stops anywhere before its end marker. */
    int next() throws IOException {
        metadata = read(metadata, 2 * Integer.BYTES);
        if (metadata.getInt(0) != -1) {
            throw new IOException("The reply is no Arrow stream");
        }
        metadata = read(metadata, metadata.getInt(Integer.BYTES));
        if (!metadata.hasRemaining()) {
            // Reaching the end of the body lets the connection be used again.
            if (in.read() >= 0) {
                throw new IOException("The reply goes on after its end marker");
            }
            return END;
        }
        int message = follow(0);
        int type = metadata.get(field(message, MESSAGE_TYPE));
        if (type == END) {
            throw new IOException("An Arrow message has no type");
        }
        body = read(body, number(message, MESSAGE_BODY_LENGTH));
        int header = follow(field(message, MESSAGE_HEADER));
        batch = type == DICTIONARY ? follow(field(header, DICTIONARY_DATA)) : header;
        return type;
    }

    /** Of a schema. */
    boolean hasColumn(String wanted) {
        int list = follow(field(batch, SCHEMA_FIELDS));
        ByteBuffer letters = StandardCharsets.UTF_8.encode(wanted);
        return IntStream.rangeClosed(1, metadata.getInt(list))
                .map(column -> follow(field(follow(list + Integer.BYTES * column), FIELD_NAME)))
                .anyMatch(name -> letters.equals(metadata.slice(name + Integer.BYTES, metadata.getInt(name))));
    }

    int rows() {
        return (int) number(batch, BATCH_LENGTH);
    }

    /** Wraps a whole array, and is valid until the next message. */
    ByteBuffer body() {
        return body;
    }

    /** Where each of the batch's buffers starts in the body. */
    int[] buffers() {
        int list = follow(field(batch, BATCH_BUFFERS));
        return IntStream.range(0, Objects.checkIndex(metadata.getInt(list), metadata.limit()))
                .map(i -> (int) metadata.getLong(list + Integer.BYTES + 2 * Long.BYTES * i))
                .toArray();
    }

    private ByteBuffer read(ByteBuffer reusable, long length) throws IOException {
        if (length < 0 || length > MOST_MESSAGE_BYTES) {
            throw new IOException("An Arrow message states " + length + " bytes");
        }
        ByteBuffer buffer = reusable.capacity() < length ? ByteBuffer.allocate((int) (length + length / 8)) : reusable;
        if (in.readNBytes(buffer.array(), buffer.arrayOffset(), (int) length) < length) {
            throw new EOFException("The reply has no end marker");
        }
        return buffer.order(ByteOrder.LITTLE_ENDIAN).limit((int) length);
    }

    /** Where a table's field lies, or 0 if it has its default. */
    private int field(int table, int number) {
        int directory = table - metadata.getInt(table);
        int slot = (2 + number) * Short.BYTES;
        int offset = slot < metadata.getShort(directory) ? metadata.getShort(directory + slot) : 0;
        return offset == 0 ? 0 : table + offset;
    }

    private long number(int table, int number) {
        int at = field(table, number);
        return at == 0 ? 0 : metadata.getLong(at);
    }

    private int follow(int at) {
        return at + metadata.getInt(at);
    }
}
