package dev.ledgerline.trino;

import io.trino.parquet.reader.ParquetReader;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one piece of a file.
 *
 * @param outputs for each column of the scan, makes its values from a page of the reader's
 */
record FileRows(OpenFile file, ParquetReader reader, List<Function<SourcePage, Block>> outputs)
        implements AutoCloseable {
    /** Null after the last. */
    @Nullable
    SourcePage nextPage() {
        SourcePage stored = Failures.reading(file.location(), reader::nextPage);
        return stored == null ? null : new LazyPage(stored);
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

        LazyPage(SourcePage stored) {
            this.stored = stored;
        }

        @Override
        public int getPositionCount() {
            return stored.getPositionCount();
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
            stored.selectPositions(positions, offset, size);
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
