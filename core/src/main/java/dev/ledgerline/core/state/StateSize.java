package dev.ledgerline.core.state;

import dev.ledgerline.core.log.DefinitionSize;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.snapshot.LiveRun;

/** About how much heap a state takes. */
public final class StateSize {
    /** An entry of a map and its key's string. */
    private static final int NODE_BYTES = 96;

    /** A run's reference and its dead rows, a merge, or an entry of a map. */
    private static final int ITEM_BYTES = 256;

    private StateSize() {}

    /** All but its {@linkplain DefinitionSize definition}, which its later states share. */
    public static long ofChangingParts(TableState state) {
        Layout layout = state.layout();
        long items = (long) layout.files().runs().size()
                + layout.removals().size()
                + layout.keys().size()
                + layout.claims().size()
                + state.merges().size()
                + (state.identity() == null ? 0 : state.identity().keys().size());
        long bytes = layout.tailBytes() + ITEM_BYTES * items;
        for (LiveRun run : layout.files().runs()) {
            bytes += run.dead().recent().getLongSizeInBytes();
        }
        for (String app : state.epochs().keySet()) {
            bytes += NODE_BYTES + app.length();
        }
        return bytes;
    }
}
