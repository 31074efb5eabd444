package dev.ledgerline.trino;

import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The pages of a split's files, one file after another. */
final class SplitPages implements ConnectorPageSource {
    private final ReadAhead files;
    private final FileReaders readers;
    private final UnaryOperator<SourcePage> check;
    private final MemoryContext memory;
    private final AggregatedMemoryContext readerMemory = AggregatedMemoryContext.newSimpleAggregatedMemoryContext();
    private @Nullable FileRows current;
    private long earlierBytes;
    private long earlierNanos;

    SplitPages(ReadAhead files, FileReaders readers, UnaryOperator<SourcePage> check, MemoryContext memory) {
        this.files = files;
        this.readers = readers;
        this.check = check;
        this.memory = memory;
    }

    @Override
    public CompletableFuture<?> isBlocked() {
        return current == null && files.hasNext() ? files.whenReady() : NOT_BLOCKED;
    }

    @Override
    public @Nullable SourcePage getNextSourcePage() {
        if (current == null) {
            if (!files.hasNext() || !files.whenReady().isDone()) {
                return null;
            }
            current = readers.open(files.next(), readerMemory);
        }
        SourcePage page = current.nextPage();
        memory.setBytes(
                files.heldBytes() + OpenFile.heldBytes(current.file().piece().file()) + readerMemory.getBytes());
        if (page == null) {
            closeFile();
            return null;
        }
        return check.apply(page);
    }

    @Override
    public boolean isFinished() {
        return current == null && !files.hasNext();
    }

    @Override
    public long getCompletedBytes() {
        return earlierBytes + (current == null ? 0 : current.file().getReadBytes());
    }

    @Override
    public long getReadTimeNanos() {
        return earlierNanos + (current == null ? 0 : current.file().getReadTimeNanos());
    }

    private void closeFile() {
        earlierBytes = getCompletedBytes();
        earlierNanos = getReadTimeNanos();
        if (current != null) {
            current.close();
            current = null;
        }
    }

    @Override
    public void close() {
        files.close();
        closeFile();
        memory.setBytes(0);
    }
}
