package dev.ledgerline.core.keys;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Store;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where the objects of one index lie, and the checksum that ends each of their sections.
 *
 * @param place null for an inline index
 * @param names gives an object's name for its suffix
 * @param seed differs from run to run, so that intact bytes from elsewhere fail the checksum too
 */
public record KeyObjects(@Nullable Store place, UnaryOperator<String> names, long seed) {
    /** An object's number follows it. */
    public static final String SUFFIX = "keys";

    static final int CHECKSUM_BYTES = Integer.BYTES;
    /** No section is longer, so that a wrong length cannot exhaust the heap. */
    static final int MAX_SECTION_BYTES = 32 << 20;

    Store store() {
        return Objects.requireNonNull(place);
    }

    String name(int object) {
        return names.apply(SUFFIX + object);
    }

    /** Of the section at {@code extent}, whose bytes begin at {@code start}. */
    int checksum(Extent extent, byte[] bytes, int start) {
        return Crc32c.of(bytes, start, extent.length() - CHECKSUM_BYTES)
                ^ (int) KeyHash.of(seed ^ ((long) extent.object() << Integer.SIZE | extent.offset()));
    }

    CorruptException corrupt(Extent extent, String problem) {
        return Spill.unlessSpilled(place, new CorruptException(name(extent.object()), problem));
    }
}
