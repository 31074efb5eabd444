package dev.ledgerline.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Crc32c;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The objects of a small run's indexes by their names, on their way from the process that built them to the others. */
public final class IndexBundle {
    public static final IndexBundle EMPTY = new IndexBundle(Map.of());

    final Map<String, byte[]> objects;

    IndexBundle(Map<String, byte[]> objects) {
        this.objects = objects;
    }

    public boolean isEmpty() {
        return objects.isEmpty();
    }

    public ByteBuffer toBytes() {
        ByteSink out = new ByteSink(objects.entrySet().stream()
                .mapToInt(object -> 2 * object.getKey().length() + object.getValue().length)
                .sum());
        objects.forEach((name, content) -> {
            write(name.getBytes(UTF_8), out);
            write(content, out);
        });
        out.writeInt(Crc32c.of(out.bytes, 0, out.size));
        return ByteBuffer.wrap(out.bytes, 0, out.size);
    }

    private static void write(byte[] bytes, ByteSink out) {
        out.writeVarint(bytes.length);
        out.write(bytes, 0, bytes.length);
    }

    /** Throws {@code corrupt} if the object {@code name} is not as it was written */
    public static IndexBundle read(String name, byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        if (end < 0 || Crc32c.of(bytes, 0, end) != LittleEndian.getInt(bytes, end)) {
            throw new CorruptException(name, "its checksum does not match");
        }
        ByteSource in = new ByteSource().wrap(Arrays.copyOf(bytes, end + ByteSource.SLACK_BYTES), 0, end);
        Map<String, byte[]> objects = new LinkedHashMap<>();
        try {
            while (in.remaining() > 0) {
                objects.put(new String(next(in), UTF_8), next(in));
            }
        } catch (MalformedException e) {
            throw new CorruptException(name, String.valueOf(e.getMessage()), e);
        }
        return new IndexBundle(objects);
    }

    private static byte[] next(ByteSource in) {
        int length = in.readCount(in.remaining());
        int start = in.skip(length);
        return Arrays.copyOfRange(in.bytes, start, start + length);
    }
}
