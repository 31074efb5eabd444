package dev.ledgerline.trino;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import io.airlift.concurrent.MoreFutures;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Opens a few files ahead of their reader, so that small ones do not each cost it a wait for the store. Not thread-safe. */
final class ReadAhead implements AutoCloseable {
    private static final int FILES_AHEAD = 8;

    private record Opening(CompletableFuture<OpenFile> file, long heldBytes) {}

    private final String tableFolder;
    private final Iterator<FilePiece> pieces;
    private final Executor background;
    private final Map<String, Store> folders = new ConcurrentHashMap<>();
    private final Queue<Opening> ahead = new ArrayDeque<>();

    ReadAhead(String tableFolder, List<FilePiece> pieces, Executor background) {
        this.tableFolder = tableFolder;
        this.pieces = pieces.iterator();
        this.background = background;
        fill();
    }

    private void fill() {
        while (ahead.size() < FILES_AHEAD && pieces.hasNext()) {
            FilePiece piece = pieces.next();
            ahead.add(new Opening(
                    CompletableFuture.supplyAsync(() -> open(piece), background), OpenFile.heldBytes(piece.file())));
        }
    }

    private OpenFile open(FilePiece piece) {
        DataFile file = piece.file();
        String folder = SpareFolder.toRead(file.root(), tableFolder, file.path(), file.size(), this::storeAt);
        return Failures.reading(file.location(tableFolder), () -> new OpenFile(storeAt(folder), piece));
    }

    private Store storeAt(String folder) {
        return folders.computeIfAbsent(folder, Stores::open);
    }

    boolean hasNext() {
        return !ahead.isEmpty();
    }

    /** Completes, and never fails, once {@link #next} will not wait. */
    CompletableFuture<?> whenReady() {
        return ahead.element().file().handle((file, failure) -> true);
    }

    /** The caller closes it. */
    OpenFile next() {
        OpenFile file = MoreFutures.getFutureValue(ahead.element().file());
        ahead.remove();
        fill();
        return file;
    }

    long heldBytes() {
        return ahead.stream().mapToLong(Opening::heldBytes).sum();
    }

    @Override
    public void close() {
        while (hasNext()) {
            var unused = ahead.remove().file().thenAccept(OpenFile::close);
        }
    }
}
