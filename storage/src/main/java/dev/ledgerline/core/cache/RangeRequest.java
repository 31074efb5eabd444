package dev.ledgerline.core.cache;

import dev.ledgerline.api.LedgerlineException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What one member asks of another's disk. The reply has a length and the bytes for each item, with a length of 0 for what
 * is not there, and then a checksum of the request and all that.
 */
record RangeRequest(Kind kind, List<Item> items) {
    /** Larger arrays would get regions of the heap to themselves. */
    static final int MOST_BYTES = 256 << 10;

    static final int MOST_ITEMS = 256;

    enum Kind {
        /** Only what is on the disk. */
        LOCAL,
        /** What is not there is fetched from the store. */
        READ_THROUGH,
        /** Bytes of these objects have failed their checksum, so the copies are to be dropped. */
        DAMAGED
    }

    /** At least {@code length} bytes of an object, and up to {@code mostLength} if they are at hand. */
    record Item(String folder, String name, int blockBytes, long offset, int length, int mostLength) {}

    interface Source {
        /** Returns how many bytes it has put there. */
        int read(Item item, byte[] into, int at);
    }

    byte[] encode() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(256 * items.size());
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            out.writeUTF(kind.name());
            for (Item item : items) {
                out.writeUTF(item.folder);
                out.writeUTF(item.name);
                out.writeInt(item.blockBytes);
                out.writeLong(item.offset);
                out.writeInt(item.length);
                out.writeInt(item.mostLength);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static RangeRequest decode(byte[] request) {
        try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(request))) {
            Kind kind = Kind.valueOf(in.readUTF());
            List<Item> items = new ArrayList<>();
            while (in.available() > 0) {
                items.add(
                        new Item(in.readUTF(), in.readUTF(), in.readInt(), in.readLong(), in.readInt(), in.readInt()));
            }
            if (!items.stream().allMatch(RangeRequest::isValid) || mostBytes(items) > MOST_BYTES) {
                throw new IOException("it is out of bounds");
            }
            return new RangeRequest(kind, items);
        } catch (IOException | IllegalArgumentException e) {
            throw LedgerlineException.badRequest("The body is not a message from a coordinator of this release.");
        }
    }

    private static boolean isValid(Item item) {
        return item.blockBytes >= Blocks.BLOCK_BYTES / 64
                && item.blockBytes <= Blocks.BLOCK_BYTES
                && item.offset >= 0
                && item.length > 0
                && item.mostLength >= item.length
                && item.offset <= LocalCopy.CACHEABLE_BYTES;
    }

    private static long mostBytes(List<Item> items) {
        return items.stream().mapToLong(Item::mostLength).sum();
    }

    byte[] answer(byte[] request, Source source) {
        ByteBuffer reply = ByteBuffer.allocate((int) mostBytes(items) + Integer.BYTES * (items.size() + 1));
        for (Item item : items) {
            int length = source.read(item, reply.array(), reply.position() + Integer.BYTES);
            reply.putInt(length).position(reply.position() + length);
        }
        reply.putInt(checksum(request, reply.array(), reply.position()));
        return reply.hasRemaining() ? Arrays.copyOf(reply.array(), reply.position()) : reply.array();
    }

    /** Each item's bytes, as a stretch of the reply. Null if that is damaged, or answers another request. */
    static @Nullable List<ByteBuffer> open(byte[] request, byte[] reply) {
        int end = reply.length - Integer.BYTES;
        ByteBuffer in = ByteBuffer.wrap(reply);
        if (end < 0 || in.getInt(end) != checksum(request, reply, end)) {
            return null;
        }
        List<ByteBuffer> found = new ArrayList<>();
        while (in.position() < end) {
            int length = in.getInt();
            found.add(ByteBuffer.wrap(reply, in.position(), length));
            in.position(in.position() + length);
        }
        return found;
    }

    private static int checksum(byte[] request, byte[] reply, int length) {
        CRC32C sum = new CRC32C();
        sum.update(request);
        sum.update(reply, 0, length);
        return (int) sum.getValue();
    }
}
