package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Limits;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.codec.VectorEncoder;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes one part's statistics as strips of tiles, and gathers each stream's bounds by block. Not thread-safe. */
final class TileWriter {
    /** A strip is held until its longest tile is known, so one with more text is halved. */
    private static final int MOST_TEXT_BYTES = 768 << 10;

    /** So is one that needs more padding than this, and than an eighth of its content, as around an outlier. */
    private static final int FREE_PADDING_BYTES = 4 << 10;

    /** A tile is read whole, so one with more of deletion vectors is cut into strips of fewer rows. */
    private static final int MOST_VECTOR_BYTES = 64 << 10;

    private final ObjectWriter out;
    private final VectorEncoder encoder;
    private final SortedMap<Integer, Strip> strips = new TreeMap<>();
    private final SortedMap<Integer, Bounds> bounds = new TreeMap<>();

    /** A strip's vectors, stream by stream. That of stream s and tile t ends at {@code ends[s * tiles + t + 1]}. */
    private final ByteSink vectors = new ByteSink(0);

    private int[] ends = {};
    private final int[] tileBytes = new int[RunFormat.BLOCK_ROWS / RunFormat.TILE_ROWS];

    /** Some rows of one block, as the part numbers them. */
    record Rows(int block, boolean startsBlock, int first, int count) {
        int tiles() {
            return RunFormat.groups(count, RunFormat.TILE_ROWS);
        }
    }

    TileWriter(ObjectWriter out, VectorEncoder encoder) {
        this.out = out;
        this.encoder = encoder;
    }

    /** By stream code, for the streams in which some row has a value. */
    SortedMap<Integer, Bounds> bounds() {
        return bounds;
    }

    Strips strips() {
        return Strips.of(strips);
    }

    /** The values are at {@code order[from...]} of the band's vectors, or at {@code from...} without an order. */
    void write(Band band, Rows rows, int @Nullable [] order, int from) {
        boolean isOfVectors = band.number == Band.OF_VECTORS;
        int half = rows.tiles() > 1 ? rows.tiles() / 2 * RunFormat.TILE_ROWS : isOfVectors ? rows.count / 2 : 0;
        if (half > 0
                && textBytes(band, order, from, from + rows.count)
                        > (isOfVectors ? MOST_VECTOR_BYTES : MOST_TEXT_BYTES)) {
            write(band, new Rows(rows.block, rows.startsBlock, rows.first, half), order, from);
            write(band, new Rows(rows.block, false, rows.first + half, rows.count - half), order, from + half);
            return;
        }
        if (ends.length <= band.codes.length * rows.tiles()) {
            ends = new int[band.codes.length * rows.tiles() + 1];
        }
        vectors.size = 0;
        for (int stream = 0; stream < band.codes.length; stream++) {
            encode(band, stream, rows, order, from);
        }
        for (int tile = 0; tile < rows.tiles(); tile++) {
            tileBytes[tile] = assemble(band, rows.tiles(), tile, null);
        }
        writeStrips(band, rows, 0, rows.tiles());
    }

    /** Takes over a band of a whole block of another part, as it is stored. */
    void copy(List<StreamId> streams, int block, int firstRow, BlockSlice source, TileReader reader) {
        Part part = source.part();
        int band = Band.numberOf(streams.get(0));
        part.forEachStrip(band, source.block(), strip -> {
            note(band, firstRow + strip.firstRow() - part.blockFirstRow(source.block()), strip.tileBytes());
            reader.forEachTile(part, strip, tile -> {
                out.section().write(tile.bytes, tile.position, tile.remaining());
                out.endSection();
            });
        });
        for (StreamId stream : streams) {
            Bounds stated = part.bounds(stream);
            if (band == Band.OF_VECTORS || stated.lowest().isPresent(source.block())) {
                boundsOf(stream).cover(block, stated, source.block(), source.block() + 1);
            }
        }
    }

    private static long textBytes(Band band, int @Nullable [] order, int from, int to) {
        long bytes = 0;
        for (Vector vector : band.vectors) {
            if (vector instanceof BytesVector text) {
                for (int i = from; i < to; i++) {
                    int row = order == null ? i : order[i];
                    bytes += text.isPresent(row) ? text.lengths[row] : 0;
                }
            }
        }
        return bytes;
    }

    private void encode(Band band, int stream, Rows rows, int @Nullable [] order, int from) {
        Vector values = band.vectors[stream];
        int lowest = -1;
        int highest = -1;
        int total = 0;
        for (int tile = 0, tiles = rows.tiles(); tile < tiles; tile++) {
            int first = from + tile * RunFormat.TILE_ROWS;
            int present =
                    encoder.select(values, order, first, Math.min(from + rows.count, first + RunFormat.TILE_ROWS));
            if (present > 0 && band.number == Band.OF_VECTORS) {
                encoder.write(values, vectors);
                boundsOf(StreamId.VECTORS).extendTo(rows.block + 1);
            } else if (present > 0) {
                if (values instanceof BytesVector text) {
                    Limits.checkValues(text, encoder.presentRows(), present);
                }
                encoder.write(values, vectors);
                Vector.Extremes own = encoder.extremes(values);
                lowest = total == 0 || values.compare(own.lowestRow(), values, lowest) < 0 ? own.lowestRow() : lowest;
                highest = total == 0 || values.compare(own.highestRow(), values, highest) > 0
                        ? own.highestRow()
                        : highest;
                total += present;
            }
            ends[stream * tiles + tile + 1] = vectors.size;
        }
        Bounds known = total > 0 ? boundsOf(band.streams.get(stream)) : bounds.get(band.codes[stream]);
        if (known != null) {
            known.widen(
                    rows.block,
                    values,
                    total > 0 ? new Vector.Extremes(lowest, highest) : null,
                    total == rows.count && (rows.startsBlock || known.isComplete(rows.block)));
        }
    }

    /** Returns a tile's length without padding, and writes it if there is somewhere to. */
    private int assemble(Band band, int tiles, int tile, @Nullable ByteSink into) {
        int bytes = 0;
        int code = -1;
        for (int stream = 0; stream < band.codes.length; stream++) {
            int start = ends[stream * tiles + tile];
            int length = ends[stream * tiles + tile + 1] - start;
            if (length > 0) {
                int distance = band.codes[stream] - code;
                code += distance;
                bytes += varintBytes(distance) + varintBytes(length) + length;
                if (into != null) {
                    into.writeVarint(distance);
                    into.writeVarint(length);
                    into.write(vectors.bytes, start, length);
                }
            }
        }
        return bytes;
    }

    private static int varintBytes(int positive) {
        return RunFormat.groups(Integer.SIZE - Integer.numberOfLeadingZeros(positive), 7);
    }

    private void writeStrips(Band band, Rows rows, int fromTile, int toTile) {
        int longest = 0;
        long content = 0;
        for (int tile = fromTile; tile < toTile; tile++) {
            longest = Math.max(longest, tileBytes[tile]);
            content += tileBytes[tile];
        }
        if ((long) longest * (toTile - fromTile) - content > Math.max(FREE_PADDING_BYTES, content / 8)) {
            writeStrips(band, rows, fromTile, (fromTile + toTile) / 2);
            writeStrips(band, rows, (fromTile + toTile) / 2, toTile);
            return;
        }
        note(
                band.number,
                rows.first + fromTile * RunFormat.TILE_ROWS,
                longest == 0 ? 0 : longest + RunFormat.CHECKSUM_BYTES);
        for (int tile = fromTile; tile < toTile && longest > 0; tile++) {
            ByteSink section = out.section();
            for (int bytes = assemble(band, rows.tiles(), tile, section); bytes < longest; bytes++) {
                section.writeByte(0);
            }
            out.endSection();
        }
    }

    /** A strip's end is not stored. */
    private void note(int band, int firstRow, int bytes) {
        strips.put(Strips.key(band, firstRow), new Strip(firstRow, firstRow, out.offset(), bytes));
    }

    private Bounds boundsOf(StreamId stream) {
        return bounds.computeIfAbsent(stream.code(), code -> Bounds.empty(stream.kind(), 0));
    }
}
