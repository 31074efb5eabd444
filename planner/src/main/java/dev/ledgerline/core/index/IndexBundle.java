package dev.ledgerline.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.store.CorruptException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The objects of a small run's indexes by their names, on their way from the process that built them to the others. */
public final class IndexBundle {
    public static final IndexBundle EMPTY = new IndexBundle(Map.of());

    final Map<String, ByteBuffer> objects;

    IndexBundle(Map<String, ByteBuffer> objects) {
        this.objects = objects;
    }

    public boolean isEmpty() {
        return objects.isEmpty();
    }

    public ByteBuffer toBytes() {
        ByteSink out = new ByteSink(objects.entrySet().stream()
                .mapToInt(object ->
                        2 * object.getKey().length() + object.getValue().remaining())
                .sum());
        objects.forEach((name, content) -> {
            write(ByteBuffer.wrap(name.getBytes(UTF_8)), out);
            write(content, out);
        });
        out.writeInt(Pieces.checksum(out.bytes, 0, out.size));
        return ByteBuffer.wrap(out.bytes, 0, out.size);
    }

    private static void write(ByteBuffer bytes, ByteSink out) {
        out.writeVarint(bytes.remaining());
        out.write(bytes.array(), bytes.position(), bytes.remaining());
    }

    /** @throws CorruptException if the object {@code name} is not as it was written */
    public static IndexBundle read(String name, byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        if (end < 0 || Pieces.checksum(bytes, 0, end) != LittleEndian.getInt(bytes, end)) {
            throw new CorruptException(name, "its checksum does not match");
        }
        ByteSource in = new ByteSource().wrap(Arrays.copyOf(bytes, end + ByteSource.SLACK_BYTES), 0, end);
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
        return ByteBuffer.wrap(in.bytes, in.skip(length), length);
    }
}
