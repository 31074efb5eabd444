package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.staging.WriteNotes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * How much vacuum remembers of the files that it has deleted. Safety does not depend on it.
 *
 * @param paths the newest tombstones stay for as long as they have no more than these together
 * @param age a younger one stays anyway, so that the files of a writer who is at work need not be looked for
 */
public record TombstoneLimit(long paths, Duration age) {
    public static final TombstoneLimit USUAL = new TombstoneLimit(100_000, WriteNotes.PATIENCE);

    /** The tombstones among {@code claims}, which are in the order of the log, that lie beyond the limit. */
    List<Claim> beyond(List<Claim> claims, long nowMillis) {
        List<Claim> tombstones = claims.stream().filter(Claim::isTombstone).toList();
        long fromHereOn = tombstones.stream().mapToLong(one -> one.ref().rows()).sum();
        List<Claim> beyond = new ArrayList<>();
        for (Claim tombstone : tombstones) {
            if (fromHereOn > paths
                    && tombstone.heldUntilMillis() == null
                    && nowMillis - Objects.requireNonNull(tombstone.madeMillis()) >= age.toMillis()) {
                beyond.add(tombstone);
            }
            fromHereOn -= tombstone.ref().rows();
        }
        return beyond;
    }
}
