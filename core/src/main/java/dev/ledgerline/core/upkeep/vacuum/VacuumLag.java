package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.core.log.state.TableState;

/**
 * For how long the table has had removed files that are past its retention, or 0.
 *
 * @param dueMillis for those that a vacuum would delete now
 * @param heldMillis for those that a tag, a pin or an open merge keeps
 */
public record VacuumLag(boolean isAutomatic, long dueMillis, long heldMillis) {
    /** Reads nothing. */
    public static VacuumLag of(TableState state, long nowMillis) {
        return new VacuumLag(
                state.definition().hasAutomaticUpkeep(), since(state, false, nowMillis), since(state, true, nowMillis));
    }

    private static long since(TableState state, boolean areHeld, long nowMillis) {
        return Math.max(
                0, nowMillis - VacuumSchedule.firstExpiryMillis(state, areHeld).orElse(nowMillis));
    }
}
