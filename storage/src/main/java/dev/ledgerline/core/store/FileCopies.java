package dev.ledgerline.core.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Moves whole files and long ranges into and out of any store, through one small buffer. */
public final class FileCopies {
    private static final int BUFFER_BYTES = 256 << 10;

    private FileCopies() {}

    /** Copies an object that is not empty, past any cache. */
    public static void copy(Store source, String from, Store target, String to) {
        long size = source.size(from);
        if (size <= 0) {
            throw CorruptException.missing(from);
        }
        byte[] buffer = new byte[BUFFER_BYTES];
        try (Upload upload = target.upload(to)) {
            for (Span piece : new Span(0, size).pieces(BUFFER_BYTES)) {
                source.readUncached(from, piece.offset(), buffer, 0, (int) piece.length());
                upload.write(ByteBuffer.wrap(buffer, 0, (int) piece.length()));
            }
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
