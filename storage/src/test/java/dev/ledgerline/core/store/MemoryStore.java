package dev.ledgerline.core.store;

import dev.ledgerline.core.disk.SortedNames;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;

/** A faultless store on the heap, whose objects a test can damage. Wrap it in a {@link FaultyStore} for the rest. */
public final class MemoryStore implements Store {
    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>(Names.ORDER);

    @Override
    public boolean create(String name, ByteBuffer... content) {
        return objects.putIfAbsent(Names.checked(name), join(content)) == null;
    }

    @Override
    public Upload upload(String name) {
        return bufferedUpload(this, name);
    }

    @Override
    public byte[] read(String name) {
        byte[] content = objects.get(Names.checked(name));
        return content == null ? null : content.clone();
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        byte[] content = objects.get(name);
        if (content == null) {
            throw CorruptException.missing(Names.checked(name));
        }
        if (offset < 0 || offset > content.length - length) {
            throw CorruptException.shorterThan(name, offset + length);
        }
        System.arraycopy(content, (int) offset, into, at, length);
    }

    @Override
    public long size(String name) {
        byte[] content = objects.get(Names.checked(name));
        return content == null ? -1 : content.length;
    }

    @Override
    public void makeDurable(String name) {}

    @Override
    public void distrust(String name) {}

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        return SortedNames.list(objects.navigableKeySet(), prefix, startAfter, limit);
    }

    @Override
    public List<String> folders(String prefix) {
        return SortedNames.folders(objects.navigableKeySet(), prefix);
    }

    @Override
    public boolean delete(List<String> names) {
        names.forEach(name -> objects.remove(Names.checked(name)));
        return true;
    }

    @Override
    public String location() {
        return "memory";
    }

    /** The same for as long as the object exists, and another for the next of its name. Null if there is none. */
    Object identityOf(String name) {
        return objects.get(name);
    }

    /** Every name, in order. */
    public List<String> names() {
        return List.copyOf(objects.keySet());
    }

    public long totalBytes() {
        return objects.values().stream().mapToLong(content -> content.length).sum();
    }

    /** Replaces an object's bytes with what {@code damage} makes of a copy of them. */
    public void damage(String name, UnaryOperator<byte[]> damage) {
        objects.put(name, damage.apply(objects.get(name).clone()));
    }

    public void flipBit(String name, int offset) {
        damage(name, content -> {
            content[offset] ^= 1;
            return content;
        });
    }

    public void truncate(String name, int length) {
        damage(name, content -> Arrays.copyOf(content, length));
    }

    /** An independent store with the same objects. */
    public MemoryStore copy() {
        MemoryStore copy = new MemoryStore();
        copy.objects.putAll(objects);
        return copy;
    }

    static byte[] join(ByteBuffer... content) {
        int length = 0;
        for (ByteBuffer piece : content) {
            length += piece.remaining();
        }
        ByteBuffer joined = ByteBuffer.allocate(length);
        for (ByteBuffer piece : content) {
            joined.put(piece.duplicate());
        }
        return joined.array();
    }

    /** An upload that is one create at its end. */
    static Upload bufferedUpload(Store store, String name) {
        Names.checked(name);
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        return new Upload() {
            @Override
            public void write(ByteBuffer bytes) {
                written.writeBytes(join(bytes));
                bytes.position(bytes.limit());
            }

            @Override
            public void finish() {
                if (!store.create(name, ByteBuffer.wrap(written.toByteArray()))) {
                    throw StoreException.taken(name);
                }
            }

            @Override
            public void close() {}
        };
    }
}
