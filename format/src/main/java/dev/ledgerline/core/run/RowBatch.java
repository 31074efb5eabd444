package dev.ledgerline.core.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows, in any order, as growable columns: the entries, and a vector for each stream that was asked for. Add an
 * entry, then set its row in the vectors; what is not set is missing. Not thread-safe.
 */
public final class RowBatch {
    /** Flag: the action changes the table's rows rather than rearranging them. */
    public static final int DATA_CHANGE = 1;
    /** Flag: the path lies under the table's read-only root. */
    public static final int EXTERNAL = 2;

    /** Flag: the row has a value in {@link StreamId#VECTORS} and {@link StreamId#DELETED_ROWS}. */
    public static final int HAS_VECTOR = 4;
    /** Flag: its writer states that the file has the table's field ids, types and partition columns, and nothing else. */
    public static final int CONFORMS = 8;

    /** The flags that a run keeps. */
    public static final int ALL_FLAGS = 15;

    private static final byte[] NO_BYTES = {};

    private final BytesVector paths = new BytesVector();
    private final LongVector sizes = new LongVector();
    private final LongVector modificationTimes = new LongVector();
    private final LongVector flags = new LongVector();
    private final BytesVector partitionValues = new BytesVector();
    private final List<StreamId> streams = new ArrayList<>();
    private final List<Vector> vectors = new ArrayList<>();
    private int[] codes = {};
    /** Streams are mostly asked for in order. Only a guess, so readers may race for it. */
    private int nextPosition;

    public static boolean hasVector(int flags) {
        return (flags & HAS_VECTOR) != 0;
    }

    /** Adds an entry with {@link #DATA_CHANGE} and no partition values, and returns its row. */
    public int addEntry(String path, long size, long modificationTime) {
        byte[] bytes = path.getBytes(UTF_8);
        return addEntry(bytes, 0, bytes.length, size, modificationTime, DATA_CHANGE);
    }

    /** Adds an entry with no partition values, and returns its row. */
    public int addEntry(byte[] path, int offset, int length, long size, long modificationTime, int entryFlags) {
        int row = rows();
        paths.set(row, path, offset, length);
        sizes.set(row, size);
        modificationTimes.set(row, modificationTime);
        flags.set(row, entryFlags);
        partitionValues.set(row, NO_BYTES);
        return row;
    }

    /** Adds the entry that a cursor is on, partition values included, and returns its row. */
    public int addEntry(EntryCursor entry) {
        int row = addEntry(
                entry.pathBytes(), 0, entry.pathLength(), entry.size(), entry.modificationTime(), entry.flags());
        BytesVector dictionary = entry.partitionDictionary();
        int id = entry.partitionId();
        setPartitionValues(row, dictionary.data, dictionary.start(id), dictionary.length(id));
        return row;
    }

    /** Sets a row's partition values as committed. Runs keep the text and never look into it. */
    public void setPartitionValues(int row, byte[] text, int offset, int length) {
        if (row > 0 && partitionValues.compare(row - 1, text, offset, length) == 0) {
            partitionValues.repeat(row, row - 1);
        } else {
            partitionValues.set(row, text, offset, length);
        }
    }

    /** Gives a row all its keys in one column, as the first {@code count} of these {@link KeyHash} values. */
    public void setKeys(int row, int leaf, long[] hashes, int count) {
        byte[] packed = new byte[KeyHash.BYTES * count];
        for (int i = 0; i < count; i++) {
            KeyHash.put(hashes[i], packed, KeyHash.BYTES * i);
        }
        bytes(StreamId.keys(leaf)).set(row, packed);
    }

    /** Adds all the rows of another batch. */
    public void append(RowBatch source) {
        int firstRow = rows();
        List<Vector> targets = entryVectors();
        List<Vector> sources = source.entryVectors();
        for (int i = 0; i < targets.size(); i++) {
            targets.get(i).copyAll(firstRow, sources.get(i));
        }
        for (int i = 0; i < source.streams.size(); i++) {
            vector(source.streams.get(i)).copyAll(firstRow, source.vectors.get(i));
        }
    }

    /** The bytes of paths, partition values and text statistics. */
    public long textBytes() {
        long bytes = (long) paths.dataBytes + partitionValues.dataBytes;
        for (Vector vector : vectors) {
            bytes += vector instanceof BytesVector texts ? texts.dataBytes : 0;
        }
        return bytes;
    }

    public int rows() {
        return paths.size;
    }

    public BytesVector paths() {
        return paths;
    }

    public LongVector sizes() {
        return sizes;
    }

    public LongVector modificationTimes() {
        return modificationTimes;
    }

    public LongVector flags() {
        return flags;
    }

    public BytesVector partitionValues() {
        return partitionValues;
    }

    /** The streams that have a vector, in the order of their codes. The list is live; do not change it. */
    public List<StreamId> streams() {
        return streams;
    }

    /** A stream's vector, made on first use. It stays the same object for the batch's life, so look it up once. */
    public Vector vector(StreamId stream) {
        int position = position(stream);
        return position >= 0 ? vectors.get(position) : insert(-position - 1, stream);
    }

    /** A stream's vector, if it has been made. */
    public @Nullable Vector existingVector(StreamId stream) {
        int position = position(stream);
        return position >= 0 ? vectors.get(position) : null;
    }

    public LongVector longs(StreamId stream) {
        return (LongVector) vector(stream);
    }

    public DoubleVector doubles(StreamId stream) {
        return (DoubleVector) vector(stream);
    }

    public Int128Vector int128s(StreamId stream) {
        return (Int128Vector) vector(stream);
    }

    public BytesVector bytes(StreamId stream) {
        return (BytesVector) vector(stream);
    }

    /** Forgets every row and keeps the vectors and their memory. */
    public void clear() {
        entryVectors().forEach(Vector::clear);
        vectors.forEach(Vector::clear);
    }

    /** The heap held, spare capacity included. It visits every vector, so do not ask after each row. */
    public long retainedBytes() {
        long bytes = 0;
        for (Vector vector : entryVectors()) {
            bytes += vector.retainedBytes();
        }
        for (Vector vector : vectors) {
            bytes += vector.retainedBytes();
        }
        return bytes;
    }

    private List<Vector> entryVectors() {
        return List.of(paths, sizes, modificationTimes, flags, partitionValues);
    }

    private int position(StreamId stream) {
        int code = stream.code();
        int guess = nextPosition;
        int position = guess < streams.size() && codes[guess] == code
                ? guess
                : Arrays.binarySearch(codes, 0, streams.size(), code);
        nextPosition = position < 0 ? -position : position + 1;
        return position;
    }

    private Vector insert(int position, StreamId stream) {
        int count = streams.size();
        if (count == codes.length) {
            codes = Arrays.copyOf(codes, Math.max(32, count * 2));
        }
        System.arraycopy(codes, position, codes, position + 1, count - position);
        codes[position] = stream.code();
        Vector vector = stream.kind().newVector();
        streams.add(position, stream);
        vectors.add(position, vector);
        return vector;
    }
}
