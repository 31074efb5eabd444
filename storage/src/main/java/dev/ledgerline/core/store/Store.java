package dev.ledgerline.core.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects with {@code /}-separated names. There is no overwrite, rename, append or lock. Thread-safe.
 *
 * <p>Any call may throw {@link StoreException}. A name that {@link Names} refuses is a {@code bad_request}.
 */
public interface Store {
    /** An object that is read whole and is larger than this counts as damaged. */
    int LARGEST_WHOLE_READ_BYTES = 64 << 20;

    /** Takes the pieces of a range, one at a time. A piece may come more than once, and then in no order. */
    interface Sink {
        /** {@code bytes} are valid during this call. */
        void accept(long offset, byte[] bytes, int length, long objectBytes);
    }

    /**
     * Creates an object if none has the name: atomically, and durably on return. The buffers are left unchanged.
     *
     * <p>After a {@link StoreException} the outcome is unknown, and the write may still land later. Send the same bytes
     * again until the name is taken, then read who won.
     *
     * <p>A call of the {@linkplain dev.ledgerline.core.runtime.IoClass#LOG log's class}, or of bulk work, may be sent twice.
     * It may then return true because the object holds these same bytes, whoever wrote them, and a copy may still land later.
     *
     * @return false if the name was taken; the winner may not be durable yet (see {@link #makeDurable})
     */
    boolean create(String name, ByteBuffer... content);

    /**
     * Stores an object whose name is never given other bytes: atomically, and durably on return. It may be repeated, and a
     * copy may land later, so the buffer must never change. On S3 it has no condition, for which MinIO would lock the name.
     */
    default void put(String name, ByteBuffer content) {
        if (!create(name, content)) {
            byte[] stored = read(name);
            if (stored == null) {
                throw StoreException.vanished(location() + "/" + name);
            } else if (!content.equals(ByteBuffer.wrap(stored))) {
                throw new CorruptException(name, "it is not what its only writer sent");
            }
            makeDurable(name);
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

    /** The same, never from a cache. Only bytes that were read so can show that the stored object is damaged. */
    default void readUncached(String name, long offset, byte[] into, int at, int length) {
        if (length == 0) {
            return;
        }
        Sink copy = (from, bytes, count, size) -> System.arraycopy(bytes, 0, into, at + (int) (from - offset), count);
        if (offset < 0 || stream(name, new Span(offset, length), copy) < offset + length) {
            throw CorruptException.shorterThan(name, offset + length);
        }
    }

    /**
     * Hands {@code sink} a range of such an object, as far as the object goes, and returns the object's length. Never
     * answered from a cache.
     *
     * @throws CorruptException if the object is missing, or ends before the range begins
     */
    default long stream(String name, Span range, Sink sink) {
        return FileCopies.stream(this, name, range, sink);
    }

    /** Whether a call is a request that takes milliseconds, and not a system call. */
    default boolean isRemote() {
        return false;
    }

    /** Whether the store has asked this process to slow down within the last second. Does no I/O. */
    default boolean isThrottled() {
        return false;
    }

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
     * One page of {@link #folders}, in the order of their objects' names, which is not quite that of the steps.
     *
     * @param startAfter has no slash. Only the folders whose objects sort behind it are given, so its own is
     */
    default List<String> foldersAfter(String prefix, String startAfter, int limit) {
        return folders(prefix).stream()
                .filter(step -> Names.ORDER.compare(step + "/", startAfter) > 0)
                .sorted(Comparator.comparing(step -> step + "/", Names.ORDER))
                .limit(limit)
                .toList();
    }

    /**
     * Deletes in no stated order, durably on return. Absent objects are fine.
     *
     * @return false if an attempt went unanswered before another succeeded. As after a {@link StoreException}, that
     *     attempt may still land at any time, and would then delete a new object of the same name.
     */
    boolean delete(List<String> names);

    /**
     * Fixes which objects a delete means, so that it spares later ones of their names, as far as this store can tell them
     * apart. For {@link CheckedDelete}.
     */
    default Deletion prepareDelete(List<Dated> objects) {
        return Deletion.of(() -> delete(objects.stream().map(Dated::name).toList()));
    }

    /**
     * What the store's own clock shows, up to a second behind, or empty if it does not tell. Costs a request.
     *
     * @param prefix where to ask, since access may be limited to some folder: empty, or with a closing slash
     */
    default OptionalLong clockMillis(String prefix) {
        return OptionalLong.empty();
    }

    /** When an object was stored, by that clock. Empty if it is absent, or if the store does not tell. */
    default OptionalLong storedMillis(String name) {
        return OptionalLong.empty();
    }

    /** With its request's head, content up to this size leaves in one write to the socket, also with TLS. More may take another way. */
    int ONE_WRITE_BYTES = 12 << 10;

    /**
     * An object as it was found.
     *
     * @param storedMillis what {@link #storedMillis} would say of it
     * @param tag its ETag, in a store that has them
     * @param size -1 if the store has not told it
     */
    record Dated(
            String name,
            OptionalLong storedMillis,
            @Nullable String tag,
            long size) {
        public Dated(String name, OptionalLong storedMillis, @Nullable String tag) {
            this(name, storedMillis, tag, -1);
        }

        /** One of which nothing else is known. */
        public static Dated named(String name) {
            return new Dated(name, OptionalLong.empty(), null);
        }

        public Dated renamed(String other) {
            return new Dated(other, storedMillis, tag, size);
        }
    }

    /** Null if there is no such object. Never answered from a cache. */
    default @Nullable Dated find(String name) {
        OptionalLong storedMillis = storedMillis(name);
        return storedMillis.isPresent() || size(name) >= 0 ? new Dated(name, storedMillis, null) : null;
    }

    /** What tells an object's file from any copy of it. Null if it is absent, or no file. */
    default @Nullable String fileIdentity(String name) {
        return null;
    }

    /** Like {@link #list}, with dates. Null if this store's listings tell none. */
    default @Nullable List<Dated> listDated(String prefix, String startAfter, int limit) {
        return null;
    }

    /** False only if the store is known to have no limit on its room. Does no I/O, and is known after a create. */
    default boolean canFill() {
        return true;
    }

    /** Whether this is a versioned bucket. Does no I/O, and is known once this process has created an object. */
    default boolean keepsVersions() {
        return false;
    }

    /**
     * For how long after its answer a second copy of a {@linkplain #prepareDelete prepared} delete may still land, and take
     * a later object of the same name. Does no I/O, and is known once such a delete has run.
     */
    default Duration deletesRepeatWithin() {
        return Duration.ZERO;
    }

    /**
     * Zero, unless this store cannot tell a {@linkplain #prepareDelete prepared} delete's objects from later ones. Then the
     * delete expires this long after it was prepared. Does no I/O, and is known after a create.
     */
    default Duration deletesExpireAfter() {
        return Duration.ZERO;
    }

    /** Those of some absent objects that still take room, as older versions in a bucket do, until {@link #delete}. */
    default List<String> hiddenAmong(List<String> absent) {
        return List.of();
    }

    /** Some of the names with this prefix whose versions a delete marker hides: all of them, or about a thousand. */
    default List<String> listHidden(String prefix) {
        return List.of();
    }

    /** The same store, with names relative to {@code folder}. Does no I/O. */
    default Store under(String folder) {
        return new FolderStore(this, Names.checked(folder));
    }

    /** An absolute path or {@code s3://bucket/prefix}, without a closing slash. */
    String location();

    /** What became of {@link #copyFrom}. */
    enum Copy {
        MADE,
        /** The original is absent, or no longer has its tag. */
        GONE,
        /** Nothing was done, and the bytes must pass through this process. */
        UNABLE
    }

    /**
     * Has the store's server copy an object: atomically, and durably on return. Unlike all else, it replaces what has the name.
     *
     * @param source the location of the original's folder
     * @param mayExist whether to ask first if an earlier call has copied just this original
     */
    default Copy copyFrom(String source, Dated original, String name, boolean mayExist) {
        return Copy.UNABLE;
    }

    /** Copies a local file into an object whose name nobody else uses, durably. */
    default void putFile(String name, Path source) {
        FileCopies.put(this, name, source);
    }

    /** Copies a whole object over a local file. {@code likelyBytes} only sets how long that may take at first. */
    default void getFile(String name, long likelyBytes, Path target) {
        FileCopies.get(this, name, target);
    }
}
