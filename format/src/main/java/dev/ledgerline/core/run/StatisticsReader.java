package dev.ledgerline.core.run;

import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.store.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads chosen statistics of a plan's files. From a remote store it first fetches them side by side. For one thread. */
public final class StatisticsReader {
    /** From this many wanted rows on, a part's tiles are fetched with their surroundings, in fewer requests. */
    private static final int MANY_ROWS_IN_PART = 24;

    private final List<StreamId> streams;
    private final RowBatch values = new RowBatch();
    private final List<Band> bands;
    private final BlockReader reader = new BlockReader();

    /** Ascending rows of a run, and each one's entry. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Wanted(Run run, int[] rows, int[] entries) {
        List<BlockSlice> slices() {
            return BlockSlice.cut(run, rows, 0, rows.length);
        }
    }

    public StatisticsReader(List<StreamId> streams) {
        this.streams = streams.stream()
                .flatMap(
                        stream -> Stream.concat(Stream.of(stream), Stream.ofNullable(WidenedDecimals.narrowOf(stream))))
                .sorted(Comparator.comparingInt(StreamId::code))
                .toList();
        this.bands = Band.over(values, this.streams);
    }

    /** A batch without entries, whose vectors have a row for each file. Valid until the next call. */
    public RowBatch read(EntryBatch files) {
        values.clear();
        streams.forEach(stream -> values.vector(stream).extendTo(files.count()));
        List<Wanted> all = new ArrayList<>();
        for (EntryBatch.Stretch stretch : files.stretches()) {
            int[] entries = files.inRowOrder(stretch);
            all.add(new Wanted(
                    stretch.run(), Arrays.stream(entries).map(files::row).toArray(), entries));
        }
        fetch(all.stream().filter(some -> some.run.isRemote()).toList());
        all.forEach(some -> reader.readBands(some.run, some.slices(), bands, some.rows, some.entries, values));
        for (StreamId stream : streams) {
            StreamId narrow = WidenedDecimals.narrowOf(stream);
            if (narrow != null) {
                WidenedDecimals.copy(values.vector(narrow), values.vector(stream));
            }
        }
        return values;
    }

    private void fetch(List<Wanted> remote) {
        Prefetch footers = new Prefetch();
        remote.forEach(some -> Arrays.stream(some.rows)
                .map(some.run::partOf)
                .distinct()
                .forEach(part -> footers.addPart(some.run, part)));
        footers.await();
        Prefetch blocks = new Prefetch();
        List<CachedObject.Range> near = new ArrayList<>();
        List<CachedObject.Range> scattered = new ArrayList<>();
        for (Wanted some : remote) {
            for (BlockSlice slice : some.slices()) {
                Part part = slice.part();
                if (part.footer.hasTiles()) {
                    int inPart = new BlockSlice(part, 0, 0, some.rows.length)
                            .where(some.rows, part.firstRow(), part.firstRow() + part.rows())
                            .size();
                    // A chunk of a very wide table has few rows, also if the plan reads them all.
                    boolean isStretch =
                            slice.size() > 1 && some.rows[slice.to() - 1] - some.rows[slice.from()] < 2 * slice.size();
                    bands.forEach(band -> addTiles(
                            slice, band, some.rows, inPart >= MANY_ROWS_IN_PART || isStretch ? near : scattered));
                } else {
                    blocks.addBlocks(
                            some.run,
                            some.run.partOf(part.firstRow()),
                            streams,
                            same -> block -> block == slice.block());
                }
            }
        }
        blocks.await();
        CachedObject.fetchAll(near);
        CachedObject.fetchExactly(scattered);
    }

    private static void addTiles(BlockSlice slice, Band band, int[] rows, List<CachedObject.Range> into) {
        CachedObject object = Objects.requireNonNull(slice.part().object.cached());
        for (int i = slice.from(), covered = 0; i < slice.to(); i++) {
            if (rows[i] >= covered) {
                Strip strip = slice.part().strip(band.number, rows[i]);
                int tile = strip.tileOf(rows[i]);
                covered = strip.firstRowOf(tile) + strip.rowsIn(tile);
                if (strip.tileBytes() > 0) {
                    into.add(new CachedObject.Range(object, new Span(strip.offsetOf(tile), strip.tileBytes())));
                }
            }
        }
    }
}
