package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.store.Names;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * All that a table keeps of the tombstones that it has dropped. It only ever widens.
 *
 * @param first no path of theirs is below this one
 * @param last nor above this one; null if that is not known
 * @param slot each of their deletes had been answered before anyone saw a later slot than this
 */
public record ForgottenPaths(
        @Tag("f") String first,
        @Tag("l") @Nullable String last,
        @Tag("s") long slot) {
    /** For a tombstone that cannot be read. */
    public static ForgottenPaths any(long slot) {
        return new ForgottenPaths("", null, slot);
    }

    public ForgottenPaths and(@Nullable ForgottenPaths other) {
        if (other == null) {
            return this;
        }
        return new ForgottenPaths(
                Collections.min(List.of(first, other.first), Names.ORDER),
                last == null || other.last == null ? null : Collections.max(List.of(last, other.last), Names.ORDER),
                Math.max(slot, other.slot));
    }

    /** The rows whose paths may be among them. */
    public RoaringBitmap rowsIn(Run run) {
        int from = first.isEmpty() ? 0 : run.lowerBound(first.getBytes(StandardCharsets.UTF_8));
        int to = last == null ? run.rows() : run.lowerBound((last + '\0').getBytes(StandardCharsets.UTF_8));
        return RoaringBitmap.bitmapOfRange(from, to);
    }
}
