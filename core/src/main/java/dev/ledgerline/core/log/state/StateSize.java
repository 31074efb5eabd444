package dev.ledgerline.core.log.state;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.DefinitionSize;
import dev.ledgerline.core.log.EpochsSize;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.snapshot.LiveRun;
import java.util.List;
import java.util.Objects;

/** About how much heap a state takes. */
public final class StateSize {
    /** What reading a run leaves on its reference. */
    private static final int OPENED_RUN_BYTES = 4096;

    /** A run's reference and its dead rows, a merge, or an entry of a map. */
    private static final int ITEM_BYTES = 256;

    private StateSize() {}

    /** All that a state keeps if it shares nothing with another, as a cached one must be taken to. */
    public static long of(TableState state) {
        return ofChangingParts(state)
                + (long) OPENED_RUN_BYTES * state.files().runs().size()
                + (state.identity() == null ? 0 : DefinitionSize.of(state.definition()));
    }

    /** All but its {@linkplain DefinitionSize definition}, which its later states share. */
    public static long ofChangingParts(TableState state) {
        Layout layout = state.layout();
        long items = (long) layout.files().runs().size()
                + layout.removals().size()
                + layout.keys().size()
                + layout.claims().size()
                + state.merges().size()
                + state.upkeep().damaged().size()
                + (state.identity() == null
                        ? 0
                        : state.identity().keys().size()
                                + state.identity().refusals().size());
        long bytes = layout.tailBytes() + ITEM_BYTES * items;
        for (LiveRun run : layout.files().runs()) {
            bytes += run.dead().recent().getLongSizeInBytes();
        }
        for (LiveRun run : Objects.requireNonNullElse(layout.files().beforeFills(), List.<LiveRun>of())) {
            bytes += ITEM_BYTES + Layout.inlineBytes(run.ref());
        }
        for (DatedRun run : layout.keys()) {
            bytes += run.ref().serializedBytes();
        }
        for (Claim claim : layout.claims()) {
            bytes += claim.ref().serializedBytes();
        }
        return bytes + EpochsSize.of(state.epochs());
    }
}
