package dev.ledgerline.core.keys;

import dev.ledgerline.core.cache.BlockCache;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** The bytes of an index that were read last, from which it opens sections. Not thread-safe. */
final class Window {
    private final KeyObjects objects;
    private final byte @Nullable [] inline;
    private final boolean readsKeptCopies;
    private Extent held = Extent.NONE;

    /** Goes on for a word past any page. */
    byte[] bytes = {};

    /** @param readsKeptCopies false to learn what the store holds, which a copy from an earlier process does not tell */
    Window(KeyObjects objects, KeyRef ref, boolean readsKeptCopies) {
        this.readsKeptCopies = readsKeptCopies;
        this.objects = objects;
        this.inline = ref.inline();
        if (inline != null) {
            bytes = inline;
            held = new Extent(0, 0, inline.length);
        }
    }

    boolean holds(Extent section) {
        return section.object() == held.object()
                && section.offset() >= held.offset()
                && section.length() >= KeyObjects.CHECKSUM_BYTES
                && section.offset() - held.offset() <= held.length() - section.length();
    }

    void fill(Extent range) {
        if (inline != null
                || (range.object() | range.offset()) < 0
                || range.length() < KeyObjects.CHECKSUM_BYTES
                || range.length() > KeyObjects.MAX_SECTION_BYTES) {
            throw objects.corrupt(range, "a section has an impossible place");
        }
        held = Extent.NONE;
        if (bytes.length < range.length() + Long.BYTES) {
            bytes = new byte[range.length() + Long.BYTES];
        }
        String name = objects.name(range.object());
        if (readsKeptCopies && objects.store() instanceof BlockCache blocks) {
            blocks.object(name).read(range.offset(), bytes, 0, range.length());
        } else {
            objects.store().read(name, range.offset(), bytes, 0, range.length());
        }
        held = range;
    }

    /** Checks a section's sum, and returns where it starts in {@link #bytes}. After a mismatch it asks the store itself. */
    int open(Extent section) {
        if (!holds(section)) {
            fill(section);
        }
        boolean isIntact = isIntact(section);
        if (!isIntact && inline == null) {
            String name = objects.name(section.object());
            objects.store().distrust(name);
            held = Extent.NONE;
            objects.store().readUncached(name, section.offset(), bytes, 0, section.length());
            held = section;
            isIntact = isIntact(section);
        }
        if (!isIntact) {
            throw objects.corrupt(
                    section,
                    "the checksum of its " + section.length() + " bytes at offset " + section.offset()
                            + " does not match");
        }
        return section.offset() - held.offset();
    }

    /** A section without its checksum. */
    ByteBuffer content(Extent section) {
        int start = open(section);
        return ByteBuffer.wrap(bytes, start, section.length() - KeyObjects.CHECKSUM_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    private boolean isIntact(Extent section) {
        int start = section.offset() - held.offset();
        return objects.checksum(section, bytes, start)
                == ByteBuffer.wrap(bytes)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getInt(start + section.length() - KeyObjects.CHECKSUM_BYTES);
    }
}
