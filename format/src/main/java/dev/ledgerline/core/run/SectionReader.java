package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.store.Crc32c;
import org.jspecify.annotations.Nullable;

/**
 * Reads sections and checks their sums. While requests move forward in short steps it reads ever further ahead, and a
 * jump brings it back to reading only what is asked for. Not thread-safe.
 */
final class SectionReader {
    /** Copying a gap of this size costs about as much as another read. */
    static final int SHORT_STEP_BYTES = 8 << 10;

    private final int mostReadAheadBytes;
    private final ByteSink buffer = new ByteSink(0);
    private final ByteSource window = new ByteSource();
    private final ByteSource section = new ByteSource();

    private @Nullable RunObject windowObject;
    private long windowOffset;
    private int readAheadBytes;

    SectionReader(int mostReadAheadBytes) {
        this.mostReadAheadBytes = mostReadAheadBytes;
    }

    /** A section without its checksum, valid until the next call. */
    ByteSource open(RunObject object, long offset, int length) {
        return open(object, offset, length, 0);
    }

    /** @param bytesAfter how far past the section it may read */
    ByteSource open(RunObject object, long offset, int length, int bytesAfter) {
        return open(object, offset, length, bytesAfter, object.run.salt(object.part, offset));
    }

    /** A footer's checksum has no salt, so that an intact footer can say whose it is. */
    ByteSource openFooter(RunObject object, long offset, int length) {
        return open(object, offset, length, 0, 0);
    }

    private ByteSource open(RunObject object, long offset, int length, int bytesAfter, int salt) {
        checkPlace(object, offset, length);
        if (!holds(object, offset, length)) {
            boolean isShortStep = object == windowObject
                    && offset >= windowOffset
                    && offset - windowOffset - window.remaining() <= SHORT_STEP_BYTES;
            readAheadBytes = isShortStep ? Math.min(mostReadAheadBytes, 2 * readAheadBytes + length) : 0;
            fill(object, offset, length + Math.max(0, Math.min(readAheadBytes, bytesAfter)));
        }
        if (!select(offset, length, salt)) {
            fillAgain(object, offset, length);
            if (!select(offset, length, salt)) {
                windowObject = null;
                throw object.corrupt(
                        "the checksum of its " + length + " bytes at offset " + offset + " does not match");
            }
        }
        return section;
    }

    /** Whether a section can be opened without a read. */
    boolean holds(RunObject object, long offset, int length) {
        return object == windowObject && offset >= windowOffset && offset - windowOffset <= window.remaining() - length;
    }

    /** Reads a range, for a caller who knows that it will open sections in it. */
    void fill(RunObject object, long offset, int length) {
        checkPlace(object, offset, length);
        windowObject = null;
        object.read(offset, length, buffer, window);
        windowObject = object;
        windowOffset = offset;
    }

    /** The same past all caches, for a range that has failed a check. */
    void fillAgain(RunObject object, long offset, int length) {
        windowObject = null;
        object.readAgain(offset, length, buffer, window);
        windowObject = object;
        windowOffset = offset;
    }

    private static void checkPlace(RunObject object, long offset, int length) {
        if (offset < 0 || length < RunFormat.CHECKSUM_BYTES || length > RunFormat.MAX_SECTION_BYTES) {
            throw object.corrupt("a section has an impossible place");
        }
    }

    /** A section that has been opened, and is still held. */
    ByteSource reopen(long offset, int length) {
        int start = window.position + (int) (offset - windowOffset);
        return section.wrap(window.bytes, start, start + length - RunFormat.CHECKSUM_BYTES);
    }

    private boolean select(long offset, int length, int salt) {
        ByteSource in = reopen(offset, length);
        return (Crc32c.of(in.bytes, in.position, in.remaining()) ^ salt) == LittleEndian.getInt(in.bytes, in.limit);
    }
}
