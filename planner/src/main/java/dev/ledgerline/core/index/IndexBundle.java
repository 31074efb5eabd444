package dev.ledgerline.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The objects of a small run's indexes by their names, on their way from the process that built them to the others. */
public final class IndexBundle {
    /** Of a name's length and the content's. */
    private static final int MOST_LENGTH_BYTES = 10;

    /** Views of one array. */
    final Map<String, ByteBuffer> objects;

    private IndexBundle(Map<String, ByteBuffer> objects) {
        this.objects = objects;
    }

    /** No less than a bundle of these objects takes. */
    static long mostBytesOf(List<String> names, Store store) {
        return Integer.BYTES
                + names.stream()
                        .mapToLong(name -> MOST_LENGTH_BYTES + name.getBytes(UTF_8).length + store.size(name))
                        .sum();
    }

    /** Reads one object at a time. Throws {@code corrupt} if one is gone. */
    static ByteBuffer write(List<String> names, Store store, int mostBytes) {
        ByteSink out = new ByteSink(mostBytes + ByteSource.SLACK_BYTES);
        for (String name : names) {
            byte[] content = store.read(name);
            if (content == null) {
                throw CorruptException.missing(name);
            }
            write(name.getBytes(UTF_8), out);
            write(content, out);
        }
        out.writeInt(Crc32c.of(out.bytes, 0, out.size));
        return ByteBuffer.wrap(out.bytes, 0, out.size);
    }

    private static void write(byte[] bytes, ByteSink out) {
        out.writeVarint(bytes.length);
        out.write(bytes, 0, bytes.length);
    }

    /** Holds only the object's own {@code length} bytes. Throws {@code corrupt} if it is not as it was written. */
    public static IndexBundle read(Store store, String name, int length) {
        byte[] bytes = new byte[length + ByteSource.SLACK_BYTES];
        store.readUncached(name, 0, bytes, 0, length);
        int end = length - Integer.BYTES;
        if (end < 0 || Crc32c.of(bytes, 0, end) != LittleEndian.getInt(bytes, end)) {
            throw new CorruptException(name, "its checksum does not match");
        }
        ByteSource in = new ByteSource().wrap(bytes, 0, end);
        Map<String, ByteBuffer> objects = new LinkedHashMap<>();
        try {
            while (in.remaining() > 0) {
                objects.put(UTF_8.decode(next(in)).toString(), next(in));
            }
        } catch (MalformedException e) {
            throw new CorruptException(name, String.valueOf(e.getMessage()), e);
        }
        return new IndexBundle(objects);
    }

    private static ByteBuffer next(ByteSource in) {
        int length = in.readCount(in.remaining());
        return ByteBuffer.wrap(in.bytes, in.skip(length), length).slice();
    }
}
