package dev.ledgerline.spark.stream;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.FileChange;
import java.util.ArrayList;
import java.util.List;

/** The files of one micro-batch, as the driver gathers them up to its limits. Not thread-safe. */
final class StreamBatch {
    /** Bounds the driver's memory. */
    static final int MOST_FILES = 200_000;

    private final List<DataFile> files = new ArrayList<>();
    private final List<FileChange> changes = new ArrayList<>();
    private final StreamPosition start;
    private int filesLeft;
    private long bytesLeft;
    private StreamPosition end;

    StreamBatch(StreamPosition start, int maxFiles, long maxBytes) {
        this.start = start;
        this.end = start;
        this.filesLeft = maxFiles;
        this.bytesLeft = maxBytes;
    }

    /** How many more files it may take. The last may pass the limit on bytes, so a large file stops no stream. */
    int room() {
        return bytesLeft > 0 ? Math.max(0, filesLeft) : 0;
    }

    void add(DataFile file) {
        files.add(file);
        filesLeft--;
        bytesLeft -= file.size();
    }

    void add(FileChange change) {
        if (change.files() > 0) {
            changes.add(change);
        }
        filesLeft -= change.files();
        bytesLeft -= change.bytes();
        end = StreamPosition.after(change.commit(), change.addsSoFar());
    }

    /** Those of a feed of changed rows, whose {@link #files} are of its first snapshot. */
    List<FileChange> changes() {
        return changes;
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
