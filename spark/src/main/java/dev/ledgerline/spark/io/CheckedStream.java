package dev.ledgerline.spark.io;

import dev.ledgerline.parquet.CheckedFile;
import dev.ledgerline.parquet.FileBytes;
import java.io.Closeable;
import java.io.IOException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSInputStream;

/** Gives Spark's Parquet reader the ranges of a data file, each tested against the file's checksums. */
final class CheckedStream extends FSInputStream {
    private final CheckedFile file;
    private final Closeable source;
    private final byte[] one = new byte[1];
    private long position;

    private CheckedStream(CheckedFile file, Closeable source) {
        this.file = file;
        this.source = source;
    }

    /** @param source is closed with the stream, or if this fails */
    static FSDataInputStream open(FileBytes file, Closeable source) throws IOException {
        try {
            return new FSDataInputStream(new CheckedStream(new CheckedFile(file), source));
        } catch (RuntimeException e) {
            source.close();
            throw e;
        }
    }

    @Override
    public int read() {
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int at, int length) {
        int count = file.read(position, into, at, length);
        position += Math.max(0, count);
        return count;
    }

    @Override
    public void seek(long target) {
        position = target;
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public boolean seekToNewSource(long target) {
        return false;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
