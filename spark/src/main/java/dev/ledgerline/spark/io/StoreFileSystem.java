package dev.ledgerline.spark.io;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.FileBytes;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.impl.OpenFileParameters;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/**
 * Lets Spark's Parquet reader fetch ranges from S3 through Ledgerline's own store, so that rows and runs need one set
 * of credentials and no further jars. It only reads.
 */
public final class StoreFileSystem extends FileSystem {
    private static final String SCHEME = "ledgerline-s3";
    private static final String S3 = "s3://";

    private URI bucket = URI.create(SCHEME + ":///");

    public static void register(Configuration hadoop) {
        // Local tasks share the driver's object, whose class loader lacks a jar that came by ADD JAR.
        hadoop.setClassLoader(StoreFileSystem.class.getClassLoader());
        hadoop.set("fs." + SCHEME + ".impl", StoreFileSystem.class.getName());
        hadoop.set("fs.file.impl", CheckedLocalFileSystem.class.getName());
        hadoop.setBoolean("fs.file.impl.disable.cache", true);
    }

    /** The Hadoop path of a file's literal location in a store. */
    public static Path pathOf(String location) {
        if (!location.startsWith(S3)) {
            return new Path("file", null, location);
        }
        int keyStart = location.indexOf('/', S3.length());
        return new Path(SCHEME, location.substring(S3.length(), keyStart), location.substring(keyStart));
    }

    @Override
    public void initialize(URI name, Configuration hadoop) throws IOException {
        super.initialize(name, hadoop);
        bucket = URI.create(SCHEME + "://" + name.getAuthority());
    }

    @Override
    public URI getUri() {
        return bucket;
    }

    @Override
    public FileStatus getFileStatus(Path file) throws IOException {
        long size = store().size(key(file));
        if (size < 0) {
            throw new FileNotFoundException(file.toString());
        }
        return new FileStatus(size, false, 1, size, 0, file);
    }

    @Override
    public FSDataInputStream open(Path file, int bufferBytes) throws IOException {
        return open(getFileStatus(file));
    }

    /** Parquet's reader has asked for the size already, and passing it on saves a request. */
    @Override
    protected CompletableFuture<FSDataInputStream> openFileWithOptions(Path file, OpenFileParameters options)
            throws IOException {
        return CompletableFuture.completedFuture(
                open(options.getStatus() == null ? getFileStatus(file) : options.getStatus()));
    }

    private FSDataInputStream open(FileStatus file) throws IOException {
        return CheckedStream.open(FileBytes.of(store(), key(file.getPath()), file.getLen()), () -> {});
    }

    private Store store() {
        return Stores.open(S3 + bucket.getAuthority());
    }

    private static String key(Path file) {
        return file.toUri().getPath().substring(1);
    }

    @Override
    public Path getWorkingDirectory() {
        return new Path(bucket + "/");
    }

    @Override
    public void setWorkingDirectory(Path folder) {
        throw readOnly();
    }

    @Override
    public FileStatus[] listStatus(Path folder) {
        throw readOnly();
    }

    @Override
    public FSDataOutputStream create(
            Path file,
            FsPermission permission,
            boolean overwrite,
            int buffer,
            short copies,
            long block,
            Progressable progress) {
        throw readOnly();
    }

    @Override
    public FSDataOutputStream append(Path file, int buffer, Progressable progress) {
        throw readOnly();
    }

    @Override
    public boolean rename(Path from, Path to) {
        throw readOnly();
    }

    @Override
    public boolean delete(Path file, boolean recursive) {
        throw readOnly();
    }

    @Override
    public boolean mkdirs(Path folder, FsPermission permission) {
        throw readOnly();
    }

    private static UnsupportedOperationException readOnly() {
        return new UnsupportedOperationException(SCHEME + " only reads files that a plan has named.");
    }
}
