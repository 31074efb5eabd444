package dev.ledgerline.spark;

import dev.ledgerline.client.DataFile;
import java.util.ArrayList;
import java.util.List;

/** The files of one micro-batch, as the driver gathers them up to its limits. Not thread-safe. */
final class StreamBatch {
    /** Bounds the driver's memory. */
    static final int MOST_FILES = 200_000;

    private final List<DataFile> files = new ArrayList<>();
    private final StreamPosition start;
    private final int maxFiles;
    private long bytesLeft;
    private StreamPosition end;

    StreamBatch(StreamPosition start, int maxFiles, long maxBytes) {
        this.start = start;
        this.end = start;
        this.maxFiles = maxFiles;
        this.bytesLeft = maxBytes;
    }

    /** How many more files it may take. The last may pass the limit on bytes, so a large file stops no stream. */
    int room() {
        return bytesLeft > 0 ? maxFiles - files.size() : 0;
    }

    void add(DataFile file) {
        files.add(file);
        bytesLeft -= file.size();
    }

    void reach(StreamPosition position) {
        end = position;
    }

    StreamPosition start() {
        return start;
    }

    StreamPosition end() {
        return end;
    }

    List<DataFile> files() {
        return files;
    }
}
