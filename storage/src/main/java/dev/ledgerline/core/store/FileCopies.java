package dev.ledgerline.core.store;

import dev.ledgerline.core.io.IoScheduler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Moves whole files and long ranges into and out of any store, through one small buffer. */
public final class FileCopies {
    private static final int BUFFER_BYTES = 256 << 10;

    private FileCopies() {}

    /** Copies an object that is not empty, past any cache, in requests that are small enough to be repeated when late. */
    public static void copy(Store source, String from, Store target, String to) {
        try (Upload upload = target.upload(to)) {
            AtomicLong copied = new AtomicLong();
            Store.Sink sink = (offset, bytes, count, size) -> {
                long known = copied.get() - offset;
                if (known >= 0 && known < count) {
                    upload.write(ByteBuffer.wrap(bytes, (int) known, count - (int) known));
                    copied.set(offset + count);
                }
            };
            long size;
            do {
                size = source.stream(from, new Span(copied.get(), IoScheduler.LARGEST_HEDGED_BYTES), sink);
            } while (copied.get() < size);
            upload.finish();
        }
    }

    static void put(Store store, String name, Path source) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (InputStream input = Files.newInputStream(source);
                Upload upload = store.upload(name)) {
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                upload.write(ByteBuffer.wrap(buffer, 0, count));
            }
            upload.finish();
        } catch (IOException failure) {
            throw StoreException.failed("upload", source.toString(), failure);
        }
    }

    static void get(Store store, String name, Path target) {
        long size = store.size(name);
        if (size < 0) {
            throw CorruptException.missing(name);
        }
        byte[] buffer = new byte[BUFFER_BYTES];
        try (OutputStream output = Files.newOutputStream(target)) {
            for (long offset = 0; offset < size; offset += buffer.length) {
                int count = (int) Math.min(buffer.length, size - offset);
                store.read(name, offset, buffer, 0, count);
                output.write(buffer, 0, count);
            }
        } catch (IOException failure) {
            throw StoreException.failed("download to", target.toString(), failure);
        }
    }

    static long stream(Store store, String name, Span range, Store.Sink sink) {
        long size = store.size(name);
        if (size <= range.offset()) {
            throw size < 0 ? CorruptException.missing(name) : CorruptException.shorterThan(name, range.offset() + 1);
        }
        Span present = new Span(range.offset(), Math.min(range.length(), size - range.offset()));
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, present.length())];
        for (Span piece : present.pieces(buffer.length)) {
            store.read(name, piece.offset(), buffer, 0, (int) piece.length());
            sink.accept(piece.offset(), buffer, (int) piece.length(), size);
        }
        return size;
    }
}
