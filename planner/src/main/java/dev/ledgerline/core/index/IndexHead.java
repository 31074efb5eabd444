package dev.ledgerline.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.PackedIntervals;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.run.codec.PackedNumbers;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What every search of an index needs, read from the one object that is written last and names the others. Immutable. */
final class IndexHead {
    /** "LLIX" as it lies in the object. */
    private static final int MAGIC = 0x58494C4C;

    /** Raise it with any change to the layout or to what an interval means. Other versions count as damaged. */
    private static final int VERSION = 1;

    private static final int MOST_ROOT_ENTRIES = 1 << 20;

    static final int HAS_BRANCHES = 1;
    static final int LACKS_ENTRIES = 2;

    final boolean hasBranches;
    final boolean hasEntries;
    final PackedIntervals rootHulls;
    final PackedNumbers rootAddresses;
    final Pieces pieces;

    /** One interval around the files that the index leaves out, or none. */
    final PackedIntervals omitted;

    final TextShapes shapes;
    final List<PartitionColumn> partitions;

    /** Leaves of files without bounds, each followed by a source's slack. */
    final List<byte[]> unbounded;

    final int storedBytes;

    /** What {@link IndexContent#writeLegend} wrote. */
    private final ByteSource legend;

    /** @throws CorruptException unless it is sound, and of this run and column */
    static IndexHead read(byte[] object, RunRef run, FacetStreams column, Store store) {
        String name = ColumnIndex.headName(run.id(), column);
        int end = object.length - Integer.BYTES;
        if (end < 0 || Crc32c.of(object, 0, end) != LittleEndian.getInt(object, end)) {
            throw new CorruptException(name, "its checksum does not match");
        }
        ByteSink identity = identityOf(run, column);
        if (!Arrays.equals(identity.bytes, 0, identity.size, object, 0, Math.min(end, identity.size))) {
            throw new CorruptException(name, "it is the index of another run or column, or of another format");
        }
        try {
            byte[] padded = Arrays.copyOf(object, end + ByteSource.SLACK_BYTES);
            return new IndexHead(new ByteSource().wrap(padded, identity.size, end), column.hasByteKeys(), store, name);
        } catch (MalformedException e) {
            throw new CorruptException(name, String.valueOf(e.getMessage()), e);
        }
    }

    /** Ends the tree, stores its pieces, and returns the head. */
    static byte[] write(
            RunRef run, FacetStreams column, IndexContent content, TreeWriter tree, IndexPieceWriter pieces) {
        ByteSink out = identityOf(run, column);
        tree.finish(out);
        pieces.finish(out);
        content.writeLegend(out);
        writeLeaves(content.unbounded(), tree.leaves, out);
        out.writeInt(Crc32c.of(out.bytes, 0, out.size));
        return Arrays.copyOf(out.bytes, out.size);
    }

    private IndexHead(ByteSource in, boolean byteKeys, Store store, String name) {
        int flags = in.readByte();
        hasBranches = (flags & HAS_BRANCHES) != 0;
        hasEntries = (flags & LACKS_ENTRIES) == 0;
        rootHulls = PackedIntervals.create(byteKeys).open(in, in.readCount(MOST_ROOT_ENTRIES));
        rootAddresses = PackedNumbers.readFrom(in, rootHulls.size());
        pieces = new Pieces(store, name, in);
        int legendStart = in.position;
        omitted = PackedIntervals.create(byteKeys).open(in, in.readCount(1));
        shapes = TextShapes.readFrom(in);
        partitions = readList(in, PartitionColumn::readFrom);
        legend = new ByteSource().wrap(in.bytes, legendStart, in.position);
        unbounded = readList(in, IndexHead::readLeaf);
        storedBytes = in.limit + Integer.BYTES;
    }

    /** A run's id has 128 random bits, so it also tells tables apart. */
    private static ByteSink identityOf(RunRef run, FacetStreams column) {
        byte[] name = ColumnIndex.headName(run.id(), column).getBytes(UTF_8);
        ByteSink out = new ByteSink(256);
        out.writeInt(MAGIC);
        out.writeByte(VERSION);
        out.writeVarint(name.length);
        out.write(name, 0, name.length);
        out.writeVarint(run.rows());
        return out;
    }

    private static void writeLeaves(Records records, LeafWriter writer, ByteSink out) {
        int[] order = IntStream.range(0, records.count()).toArray();
        List<ByteSink> leaves = new ArrayList<>();
        for (int from = 0; from < order.length; ) {
            ByteSink leaf = new ByteSink(0);
            from += writer.write(records, order, from, leaf);
            leaves.add(leaf);
        }
        out.writeVarint(leaves.size());
        for (ByteSink leaf : leaves) {
            out.writeVarint(leaf.size);
            out.write(leaf.bytes, 0, leaf.size);
        }
    }

    private static byte[] readLeaf(ByteSource in) {
        int start = in.skip(in.readCount(in.remaining()));
        return Arrays.copyOfRange(in.bytes, start, in.position + ByteSource.SLACK_BYTES);
    }

    /** Reads a count, and that many elements. */
    static <T> List<T> readList(ByteSource in, Function<ByteSource, T> element) {
        List<T> elements = new ArrayList<>();
        for (int left = in.readCount(in.remaining()); left > 0; left--) {
            elements.add(element.apply(in));
        }
        return List.copyOf(elements);
    }

    void copyLegendTo(ByteSink out) {
        out.write(legend.bytes, legend.position, legend.remaining());
    }

    long retainedBytes() {
        return storedBytes
                + rootHulls.retainedBytes()
                + omitted.retainedBytes()
                + shapes.retainedBytes()
                + 192L * pieces.names().size()
                + partitions.stream()
                        .mapToLong(column -> column.values().retainedBytes())
                        .sum()
                + unbounded.stream().mapToLong(leaf -> leaf.length).sum();
    }
}
