package dev.ledgerline.spark.io;

import dev.ledgerline.parquet.FileBytes;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/**
 * Tests the checksums inside the data files of a directory. Hadoop's default looks for a checksum file beside each
 * file, and fails on a colon in its name.
 */
public final class CheckedLocalFileSystem extends RawLocalFileSystem {
    @Override
    public FSDataInputStream open(Path path, int bufferBytes) throws IOException {
        File file = pathToFile(path);
        FileChannel channel = new RandomAccessFile(file, "r").getChannel();
        return CheckedStream.open(FileBytes.of(channel, file.toString()), channel);
    }
}
