package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.codec.VectorDecoder;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.store.Crc32c;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * One block of every stream, laid out on the local disk by groups of rows, so that a few rows can be read without the
 * rest. It is written in bands of streams; a band holds a piece for each group. Thread-safe: every thread that needs
 * the block helps to write it.
 */
final class StagedBlock {
    private static final int BAND_BYTES = 512 << 10;
    private static final int MOST_GROUPS = 256;

    /** A group's piece lies at {@code offset + starts[group]}, and holds one vector for each stream. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Band(List<StreamId> streams, long offset, int[] starts, int[] checksums) {}

    private final Part part;
    private final int block;
    private final List<StreamId> streams;
    private final int groupRows;
    private final int groups;
    private final CacheFile file;
    private final List<Band> bands = new CopyOnWriteArrayList<>();

    // Guarded by this.
    private int nextStream;
    private int writers;

    StagedBlock(Part part, int block, int rowsPerRead, CacheFile file) {
        this.part = part;
        this.block = block;
        this.streams = part.committedStreams();
        this.groupRows = Math.max(rowsPerRead, RunFormat.groups(part.blockRows(block), MOST_GROUPS));
        this.groups = RunFormat.groups(part.blockRows(block), groupRows);
        this.file = file;
    }

    /** Does for every stream what {@link BlockReader#copy} does. False if the file is gone, damaged or had no room. */
    boolean copy(BlockSlice slice, int[] rows, int[] targets, RowBatch into) {
        complete();
        Reader reader = new Reader(rows, targets, into);
        int start = part.blockFirstRow(block);
        for (int from = slice.from(); from < slice.to(); ) {
            int group = (rows[from] - start) / groupRows;
            BlockSlice inGroup = slice.where(rows, rows[from], start + group * groupRows + rowsIn(group));
            if (file.isGone() || !bands.stream().allMatch(band -> reader.copy(band, group, inGroup))) {
                delete();
                return false;
            }
            from = inGroup.to();
        }
        return true;
    }

    void delete() {
        file.delete();
    }

    private int rowsIn(int group) {
        return Math.min(groupRows, part.blockRows(block) - group * groupRows);
    }

    private void complete() {
        if (join()) {
            boolean written = false;
            try {
                new Writer().writeUnclaimedStreams();
                written = true;
            } finally {
                leave(written);
            }
        }
        awaitWriters();
    }

    private synchronized boolean join() {
        boolean isNeeded = nextStream < streams.size();
        writers += isNeeded ? 1 : 0;
        return isNeeded;
    }

    private synchronized int claimStream() {
        return nextStream < streams.size() && !file.isGone() ? nextStream++ : -1;
    }

    private synchronized void leave(boolean written) {
        if (!written) {
            delete();
        }
        writers--;
        notifyAll();
    }

    private synchronized void awaitWriters() {
        try {
            while (writers > 0) {
                wait();
            }
        } catch (InterruptedException interrupted) {
            delete();
            Thread.currentThread().interrupt();
        }
    }

    private final class Writer {
        private final BlockReader blocks = new BlockReader();
        private final VectorEncoder encoder = new VectorEncoder();
        private final Vector[] decoded = Kind.newVectors();
        private final ByteSink[] pieces = new ByteSink[groups];
        private final List<StreamId> inBand = new ArrayList<>();

        Writer() {
            Arrays.setAll(pieces, group -> new ByteSink(0));
        }

        void writeUnclaimedStreams() {
            for (int number = claimStream(); number >= 0; number = claimStream()) {
                if (add(streams.get(number)) >= BAND_BYTES) {
                    endBand();
                }
            }
            if (!inBand.isEmpty()) {
                endBand();
            }
        }

        /** Returns the bytes that the band now has. */
        private long add(StreamId stream) {
            Vector values = decoded[stream.kind().code()];
            blocks.read(part, stream, block, values);
            inBand.add(stream);
            long bytes = 0;
            for (int group = 0; group < groups; group++) {
                encoder.select(values, null, group * groupRows, group * groupRows + rowsIn(group));
                encoder.write(values, pieces[group]);
                bytes += pieces[group].size;
            }
            return bytes;
        }

        private void endBand() {
            int[] starts = new int[groups + 1];
            int[] checksums = new int[groups];
            for (int group = 0; group < groups; group++) {
                starts[group + 1] = starts[group] + pieces[group].size;
                checksums[group] = Crc32c.of(pieces[group].bytes, 0, pieces[group].size);
            }
            long offset = file.extend(starts[groups]);
            for (int group = 0; group < groups; group++) {
                ByteBuffer piece = ByteBuffer.wrap(pieces[group].bytes, 0, pieces[group].size);
                if (offset < 0 || !file.write(offset + starts[group], piece)) {
                    delete();
                }
                pieces[group].size = 0;
            }
            bands.add(new Band(List.copyOf(inBand), offset, starts, checksums));
            inBand.clear();
        }
    }

    private final class Reader {
        private final ByteSink buffer = new ByteSink(0);
        private final VectorDecoder decoder = new VectorDecoder();
        private final Vector[] decoded = Kind.newVectors();
        private final int[] rows;
        private final int[] targets;
        private final RowBatch into;

        Reader(int[] rows, int[] targets, RowBatch into) {
            this.rows = rows;
            this.targets = targets;
            this.into = into;
        }

        boolean copy(Band band, int group, BlockSlice slice) {
            int length = band.starts[group + 1] - band.starts[group];
            buffer.reserve(length + ByteSource.SLACK_BYTES);
            if (!file.read(band.offset + band.starts[group], buffer.bytes, 0, length)
                    || Crc32c.of(buffer.bytes, 0, length) != band.checksums[group]) {
                return false;
            }
            ByteSource in = new ByteSource().wrap(buffer.bytes, 0, length);
            int first = rows[slice.from()];
            int start = part.blockFirstRow(block) + group * groupRows;
            for (StreamId stream : band.streams) {
                Vector values = decoded[stream.kind().code()];
                decoder.read(in, rowsIn(group), first - start, rows[slice.to() - 1] + 1 - start, values);
                Vector vector = into.existingVector(stream);
                if (vector != null) {
                    vector.copyRows(values, first, rows, targets, slice.from(), slice.to());
                }
            }
            return true;
        }
    }
}
