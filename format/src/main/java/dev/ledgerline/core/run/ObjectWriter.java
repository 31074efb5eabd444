package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.Limits;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.VectorEncoder;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a part or a manifest, section by section. The store sees nothing until the buffer fills. Not thread-safe. */
final class ObjectWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 256 << 10;

    private final Store store;
    private final RunId run;
    private final int part;
    private final int inlineLimitBytes;
    private final ByteSink buffer = new ByteSink(1024);

    private @Nullable Upload upload;
    private long flushedBytes;
    private int sectionStart;

    /** Where an object's footer lies, and its bytes if they were kept out of the store. */
    static final class Written {
        final long footerOffset;
        final int footerLength;
        final byte @Nullable [] inlineBytes;

        Written(long footerOffset, int footerLength, byte @Nullable [] inlineBytes) {
            this.footerOffset = footerOffset;
            this.footerLength = footerLength;
            this.inlineBytes = inlineBytes;
        }

        long bytes() {
            return footerOffset + footerLength;
        }
    }

    ObjectWriter(Store store, RunId run, int part, int inlineLimitBytes) {
        this.store = store;
        this.run = run;
        this.part = part;
        this.inlineLimitBytes = inlineLimitBytes;
    }

    /** Where the current section's bytes go. */
    ByteSink section() {
        return buffer;
    }

    /** Where the current section starts in the object. */
    long offset() {
        return flushedBytes + sectionStart;
    }

    /** Seals the current section and returns its length. */
    int endSection() {
        int length = seal(run.salt(part, offset()));
        if (buffer.size > Math.max(BUFFER_BYTES, inlineLimitBytes)) {
            flush();
        }
        sectionStart = buffer.size;
        return length;
    }

    /** Seals the current section and notes where it lies. */
    void endSection(Extents extents, int index) {
        extents.set(index, offset(), endSection());
    }

    void writeSection(Extents extents, int index, Consumer<ByteSink> content) {
        content.accept(buffer);
        endSection(extents, index);
    }

    /** Writes the footer, and makes the object durable unless it may stay inline and is small enough. */
    Written finish(Footer footer, VectorEncoder encoder, boolean mayStayInline) {
        long offset = offset();
        new Footer.Identity(footer.version(), run, part).writeTo(buffer);
        footer.writeTo(encoder, buffer);
        buffer.writeInt(buffer.size - sectionStart + Footer.TRAILER_BYTES);
        buffer.writeInt(RunFormat.MAGIC);
        int length = seal(0);
        if (mayStayInline && upload == null && buffer.size <= inlineLimitBytes) {
            return new Written(offset, length, Arrays.copyOf(buffer.bytes, buffer.size));
        }
        flush().finish();
        return new Written(offset, length, null);
    }

    @Override
    public void close() {
        if (upload != null) {
            upload.close();
        }
    }

    private int seal(int salt) {
        buffer.writeInt(Crc32c.of(buffer.bytes, sectionStart, buffer.size - sectionStart) ^ salt);
        int length = buffer.size - sectionStart;
        Limits.checkSection(length);
        return length;
    }

    private Upload flush() {
        if (upload == null) {
            upload = store.upload(run.partName(part));
        }
        upload.write(ByteBuffer.wrap(buffer.bytes, 0, buffer.size));
        flushedBytes += buffer.size;
        buffer.size = 0;
        return upload;
    }
}
