package dev.ledgerline.core.plan.encode;

import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;

/**
 * Frames the messages of an Arrow stream, one record batch at a time. For one thread.
 *
 * <p>Arrow's readers take a stream that stops between two messages for a whole one. So every message ends in eight
 * bytes of padding, which are sent with the <em>next</em> chunk: a reply that stops after any chunk but the last stops
 * inside a message, and every reader fails on it.
 */
final class ArrowFrames {
    private static final int ALIGNMENT = Long.BYTES;
    private static final int HELD_BACK_BYTES = Long.BYTES;
    private static final int CONTINUATION = -1;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    private record Node(int length, int nulls) {}

    private final FlatBufferBuilder flat = new FlatBufferBuilder();
    private final List<Node> nodes = new ArrayList<>();
    private final List<ByteBuffer> buffers = new ArrayList<>();
    private ByteBuffer out = allocate(0);

    static ByteBuffer schema(FlatBufferBuilder flat, int schema) {
        ByteBuffer metadata = message(flat, MessageHeader.Schema, schema, 0);
        int length = aligned(metadata.remaining());
        ByteBuffer bytes = allocate(PREFIX_BYTES + length);
        return bytes.putInt(CONTINUATION)
                .putInt(length + HELD_BACK_BYTES)
                .put(metadata)
                .clear();
    }

    static ByteBuffer last() {
        return allocate(HELD_BACK_BYTES + PREFIX_BYTES)
                .putLong(0)
                .putInt(CONTINUATION)
                .putInt(0)
                .flip();
    }

    /** Adds the batch's next array, depth first. Its buffers are read when the batch ends. */
    void addArray(int length, int nulls, ByteBuffer... itsBuffers) {
        nodes.add(new Node(length, nulls));
        buffers.addAll(List.of(itsBuffers));
    }

    /** Makes the arrays so far the dictionary of the batch that follows. It replaces the last one. */
    void endDictionary(int values) {
        end(values, true);
    }

    /** With its dictionary, if it has one. Valid until the next message ends. */
    ByteBuffer endBatch(int rows) {
        end(rows, false);
        ByteBuffer messages = out.duplicate().flip();
        out.clear();
        return messages;
    }

    private void end(int rows, boolean isDictionary) {
        int bodyBytes =
                buffers.stream().mapToInt(buffer -> aligned(buffer.remaining())).sum();
        flat.clear();
        int batch = describe(rows, bodyBytes);
        ByteBuffer metadata = message(
                flat,
                isDictionary ? MessageHeader.DictionaryBatch : MessageHeader.RecordBatch,
                isDictionary ? DictionaryBatch.createDictionaryBatch(flat, 0, batch, false) : batch,
                bodyBytes + HELD_BACK_BYTES);
        int metadataBytes = aligned(metadata.remaining());
        int needed = HELD_BACK_BYTES + PREFIX_BYTES + metadataBytes + bodyBytes;
        if (out.remaining() < needed) {
            out = allocate(out.position() + needed + needed / 8).put(out.flip());
        }
        out.putLong(0).putInt(CONTINUATION).putInt(metadataBytes);
        putAligned(metadata);
        buffers.forEach(this::putAligned);
        nodes.clear();
        buffers.clear();
    }

    /** Flatbuffers are built back to front. */
    private int describe(int rows, int bodyBytes) {
        RecordBatch.startNodesVector(flat, nodes.size());
        for (int i = nodes.size() - 1; i >= 0; i--) {
            FieldNode.createFieldNode(flat, nodes.get(i).length, nodes.get(i).nulls);
        }
        int nodeVector = flat.endVector();
        RecordBatch.startBuffersVector(flat, buffers.size());
        int offset = bodyBytes;
        for (int i = buffers.size() - 1; i >= 0; i--) {
            offset -= aligned(buffers.get(i).remaining());
            Buffer.createBuffer(flat, offset, buffers.get(i).remaining());
        }
        int bufferVector = flat.endVector();
        RecordBatch.startRecordBatch(flat);
        RecordBatch.addLength(flat, rows);
        RecordBatch.addNodes(flat, nodeVector);
        RecordBatch.addBuffers(flat, bufferVector);
        return RecordBatch.endRecordBatch(flat);
    }

    private static ByteBuffer message(FlatBufferBuilder flat, byte type, int header, long bodyBytes) {
        flat.finish(Message.createMessage(flat, MetadataVersion.V5, type, header, bodyBytes, 0));
        return flat.dataBuffer().duplicate();
    }

    private void putAligned(ByteBuffer bytes) {
        out.put(bytes.duplicate());
        while (out.position() % ALIGNMENT != 0) {
            out.put((byte) 0);
        }
    }

    private static int aligned(int bytes) {
        return (bytes + ALIGNMENT - 1) / ALIGNMENT * ALIGNMENT;
    }

    /** An empty buffer with room for {@code bytes}: the same one, if it has. */
    static ByteBuffer reuse(ByteBuffer buffer, int bytes) {
        return buffer.capacity() < bytes ? allocate(bytes + bytes / 8) : buffer.clear();
    }

    static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
