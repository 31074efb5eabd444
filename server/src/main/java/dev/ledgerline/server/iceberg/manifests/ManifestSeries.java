package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.core.runtime.Cores;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Cuts entries into small manifests, and stores each while the next is encoded. Not thread-safe. */
final class ManifestSeries implements AutoCloseable {
    private static final int MANIFEST_BYTES = 384 << 10;
    private static final int MOST_ON_THEIR_WAY = 6;

    private final Shelf shelf;
    private final ManifestLayout layout;
    private final boolean hasDeletes;
    private final Cores cores;
    private final List<Manifest> manifests = new ArrayList<>();
    private final Queue<Future<String>> onTheirWay = new ArrayDeque<>();
    private @Nullable ManifestWriter open;

    ManifestSeries(Shelf shelf, ManifestLayout layout, boolean hasDeletes, Cores cores) {
        this.shelf = shelf;
        this.layout = layout;
        this.hasDeletes = hasDeletes;
        this.cores = cores;
    }

    /** The manifest that takes the next entry. */
    ManifestWriter withRoom() {
        if (open == null || open.bytesSoFar() >= MANIFEST_BYTES) {
            send();
            open = new ManifestWriter(layout, hasDeletes);
        }
        return open;
    }

    /** They are stored once {@link #close} has returned. */
    List<Manifest> finish() {
        send();
        return manifests;
    }

    private void send() {
        if (open != null) {
            manifests.add(open.finish(this::beginToStore));
            open = null;
        }
    }

    private String beginToStore(ByteBuffer content) {
        if (onTheirWay.size() == MOST_ON_THEIR_WAY) {
            Cores.await(onTheirWay.remove());
        }
        String ending = Shelf.newEnding("avro");
        onTheirWay.add(cores.submitBlocking(() -> shelf.put(ending, content)));
        return shelf.locationOf(ending);
    }

    /** Waits for every write, also after one has failed, and then throws. */
    @Override
    public void close() {
        if (!onTheirWay.isEmpty()) {
            try {
                Cores.await(onTheirWay.remove());
            } finally {
                close();
            }
        }
    }
}
