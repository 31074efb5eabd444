package dev.ledgerline.trino;

import io.trino.parquet.reader.ParquetReader;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.Domain;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.TypeUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one piece of a file.
 *
 * @param outputs for each column of the scan, makes its values from a page of the reader's
 * @param deleted if there are any, the reader's last column has each row's position in the file
 */
record FileRows(
        OpenFile file,
        ParquetReader reader,
        List<Function<SourcePage, Block>> outputs,
        List<Test> tests,
        RoaringBitmap deleted)
        implements AutoCloseable {
    /** Only the rows whose value is in the domain are given. */
    record Test(Function<SourcePage, Block> values, Domain domain) {}

    /** Null after the last. */
    @Nullable
    SourcePage nextPage() {
        SourcePage stored = Failures.reading(file.location(), reader::nextPage);
        if (stored == null) {
            return null;
        } else if (deleted.isEmpty() && tests.isEmpty()) {
            return new LazyPage(stored, null);
        }
        IntStream rows = IntStream.range(0, stored.getPositionCount());
        if (!deleted.isEmpty()) {
            Block positions = stored.getBlock(stored.getChannelCount() - 1);
            rows = rows.filter(row -> !deleted.contains(Math.toIntExact(BigintType.BIGINT.getLong(positions, row))));
        }
        for (Test test : tests) {
            Block values = Failures.reading(file.location(), () -> test.values.apply(stored));
            rows = rows.filter(row ->
                    test.domain.includesNullableValue(TypeUtils.readNativeValue(test.domain.getType(), values, row)));
        }
        int[] live = rows.toArray();
        return new LazyPage(stored, live.length < stored.getPositionCount() ? live : null);
    }

    @Override
    public void close() {
        try {
            reader.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Decodes a column only when it is asked for, which a filter on the others may spare it. */
    private final class LazyPage implements SourcePage {
        private final SourcePage stored;
        private final @Nullable Block[] blocks = new Block[outputs.size()];

        /** The positions that are left, if some are deleted. The reader's own page is then never narrowed. */
        private int @Nullable [] live;

        LazyPage(SourcePage stored, int @Nullable [] live) {
            this.stored = stored;
            this.live = live;
        }

        @Override
        public int getPositionCount() {
            return live == null ? stored.getPositionCount() : live.length;
        }

        @Override
        public int getChannelCount() {
            return blocks.length;
        }

        @Override
        public Block getBlock(int channel) {
            Block block = blocks[channel];
            if (block == null) {
                block = Failures.reading(
                        file.location(), () -> outputs.get(channel).apply(stored));
                block = live == null ? block : block.getPositions(live, 0, live.length);
                blocks[channel] = block;
            }
            return block;
        }

        @Override
        public Page getPage() {
            return getColumns(IntStream.range(0, blocks.length).toArray());
        }

        @Override
        public void selectPositions(int[] positions, int offset, int size) {
            int[] before = live;
            if (before == null) {
                stored.selectPositions(positions, offset, size);
            } else {
                live = Arrays.stream(positions, offset, offset + size)
                        .map(position -> before[position])
                        .toArray();
            }
            Arrays.fill(blocks, null);
        }

        @Override
        public long getSizeInBytes() {
            return stored.getSizeInBytes();
        }

        @Override
        public long getRetainedSizeInBytes() {
            return stored.getRetainedSizeInBytes();
        }

        @Override
        public void retainedBytesForEachPart(ObjLongConsumer<Object> consumer) {
            stored.retainedBytesForEachPart(consumer);
        }
    }
}
