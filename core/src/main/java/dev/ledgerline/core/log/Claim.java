package dev.ledgerline.core.log;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.time.Duration;

/**
 * Paths whose files a vacuum may be deleting, and which therefore cannot be added. Or a <i>tombstone</i>: some paths whose
 * files were deleted, each of which can be added once it has a file again.
 *
 * <p>A tombstone is a spent claim whose id holds a mark and the week of its making. So release 0.2 reads it, and refuses its paths.
 */
public record Claim(RunRef ref, Status status) {
    private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();
    private static final int WEEK_BITS = 16;
    private static final long TOMBSTONE_MARK = 0xdead_f11e_0000L;

    public enum Status {
        /** One vacuum is at work, and drops the claim when it is done. */
        OWNED,
        /** It can never be dropped, since a paused vacuum, a held-up delete or a paused writer may yet act on it. */
        SHARED,
        /** A shared claim whose files are gone, or a tombstone. */
        SPENT
    }

    /** How {@code paths} enter the log. */
    public static Claim of(RunRef paths) {
        return new Claim(paths, isTombstone(paths.id()) ? Status.SPENT : Status.OWNED);
    }

    /** Makes {@code fresh} the id of a tombstone for the week of {@code nowMillis}. */
    public static RunId tombstoneId(RunId fresh, long nowMillis) {
        return new RunId(fresh.bornSlot(), TOMBSTONE_MARK << WEEK_BITS | (char) (nowMillis / WEEK_MILLIS), fresh.low());
    }

    private static boolean isTombstone(RunId id) {
        return id.high() >>> WEEK_BITS == TOMBSTONE_MARK;
    }

    public boolean isTombstone() {
        return isTombstone(ref.id());
    }

    /** For a tombstone: whether the week after its own has ended. */
    public boolean isOld(long nowMillis) {
        return nowMillis / WEEK_MILLIS - (char) ref.id().high() > 1;
    }
}
