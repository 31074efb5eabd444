package dev.ledgerline.core.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects with {@code /}-separated names. There is no overwrite, rename, append or lock. Thread-safe.
 *
 * <p>Any call may throw {@link StoreException}. A name that {@link Names} refuses is a {@code bad_request}.
 */
public interface Store {
    /** An object that is read whole and is larger than this counts as damaged. */
    int LARGEST_WHOLE_READ_BYTES = 64 << 20;

    /** Some bytes of an object. */
    record Range(String name, long offset, long length) {}

    /** Some of an object on the local disk, from which it may be evicted at any moment. Thread-safe. */
    interface Copy {
        boolean isGone();

        boolean covers(long offset, long length);

        /** Returns false if any of the range is not here. */
        boolean read(long offset, byte[] into, int at, int length);
    }

    /** Some bytes of an object that goes without saying. */
    record Span(long offset, long length) {
        public long end() {
            return offset + length;
        }

        /** In order, with those that lie up to {@code gapBytes} apart as one. */
        public static List<Span> joined(List<Span> spans, long gapBytes) {
            List<Span> joined = new ArrayList<>();
            for (Span span : spans.stream()
                    .sorted(Comparator.comparingLong(Span::offset))
                    .toList()) {
                boolean joins = !joined.isEmpty()
                        && span.offset - joined.get(joined.size() - 1).end() <= gapBytes;
                Span first = joins ? joined.remove(joined.size() - 1) : span;
                joined.add(new Span(first.offset, Math.max(first.end(), span.end()) - first.offset));
            }
            return joined;
        }
    }

    /**
     * Creates an object if none has the name: atomically, and durably on return. The buffers are left unchanged.
     *
     * <p>After a {@link StoreException} the outcome is unknown, and the write may still land later. Send the same bytes
     * again until the name is taken, then read who won.
     *
     * <p>A call of the {@linkplain dev.ledgerline.core.platform.IoClass#LOG log's class} may be sent twice. It may then
     * return true because the object holds these same bytes, whoever wrote them, and a copy may still land later.
     *
     * @return false if the name was taken; the winner may not be durable yet (see {@link #makeDurable})
     */
    boolean create(String name, ByteBuffer... content);

    /**
     * Creates an object whose name nobody else uses, and fails if that takes more than one request. So once this has
     * returned, no late copy can bring the object back after its deletion.
     */
    default void createOnce(String name, ByteBuffer content) {
        if (!create(name, content)) {
            throw StoreException.taken(name);
        }
    }

    /** Begins a large object, whose name nobody else uses. It appears whole or not at all. */
    Upload upload(String name);

    /** A whole small object, or null if there is none. Never answered from a cache. */
    byte @Nullable [] read(String name);

    /**
     * Reads a range of an object whose name is never used again, possibly from a cache.
     *
     * @throws CorruptException if the object is missing or too short
     */
    void read(String name, long offset, byte[] into, int at, int length);

    /** Says that a range is about to be read, so that a slow store can begin to fetch it in parallel. */
    default void readAhead(String name, long offset, long length) {}

    /** Whether a ranged read costs a request, unless its bytes have been fetched to the local disk. */
    default boolean isRemote() {
        return false;
    }

    /**
     * Brings some of an object close, on the caller's thread. A remote store copies it to the local disk, where it
     * outlives the process. A power cut can damage such a copy, so this is only for objects whose readers check sums
     * and call {@link #distrust}.
     *
     * @param owner see {@link LocalDisk#hold}
     * @param spans ascending and apart, and the same at every call; not asked for if the copy exists
     * @param whole the object, if the caller has it at hand
     * @return false if there was no room
     */
    default boolean keep(String name, String owner, Supplier<List<Span>> spans, byte @Nullable [] whole) {
        return true;
    }

    /** What {@link #keep} has copied of an object, or null. Ranged reads do not look there. */
    default @Nullable Copy copyOf(String name) {
        return null;
    }

    /**
     * Has a remote store fetch these ranges side by side, and waits. It may leave some out, and reports no failure: the
     * read that follows asks again.
     */
    default void fetchAll(List<Range> ranges) {}

    /** An object's length, or -1 if there is none. Never answered from a cache. */
    long size(String name);

    /** Ensures that an object which someone else created, and this process has seen, survives a power cut. */
    void makeDurable(String name);

    /** Drops cached copies of an object and handles to it, after a checksum failed. */
    void distrust(String name);

    /**
     * The first {@code limit} names that start with {@code prefix} and come after {@code startAfter} (empty for all),
     * at any depth, in UTF-8 order.
     */
    List<String> list(String prefix, String startAfter, int limit);

    /** The folders directly under {@code prefix}, which is empty or ends with a slash: sorted, last step only. */
    List<String> folders(String prefix);

    /**
     * Deletes in no stated order, durably on return. Absent objects are fine.
     *
     * @return false if an attempt went unanswered before another succeeded. As after a {@link StoreException}, that
     *     attempt may still land at any time, and would then delete a new object of the same name.
     */
    boolean delete(List<String> names);

    /**
     * What the store's own clock shows, up to a second behind, or empty if it does not tell. Costs a request.
     *
     * @param prefix where to ask, since access may be limited to some folder: empty, or with a closing slash
     */
    default OptionalLong clockMillis(String prefix) {
        return OptionalLong.empty();
    }

    /** The same store, with names relative to {@code folder}. Does no I/O. */
    default Store under(String folder) {
        return new FolderStore(this, Names.checked(folder));
    }

    /** An absolute path or {@code s3://bucket/prefix}, without a closing slash. */
    String location();

    /** Copies a local file into an object whose name nobody else uses, durably. */
    default void putFile(String name, Path source) {
        FileCopies.put(this, name, source);
    }

    /** Copies a whole object over a local file. */
    default void getFile(String name, Path target) {
        FileCopies.get(this, name, target);
    }
}
