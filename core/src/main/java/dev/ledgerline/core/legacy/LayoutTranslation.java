package dev.ledgerline.core.legacy;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.Outcome;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import java.time.Duration;
import java.util.List;

/** Turns the layouts of formats 1 and 2, and their parts, into today's. */
final class LayoutTranslation {
    private static final long TOMBSTONE_MARK = 0xdead_f11e_0000L;
    private static final int WEEK_BITS = 16;
    private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();

    /** Those formats do not say in which slot a key was used. No write in them had a position, so none asks. */
    private static final long NO_SLOT = 0;

    private LayoutTranslation() {}

    static Layout layout(Stored.Layout old) {
        return new Layout(
                files(old.files()),
                datedRuns(old.removals()),
                datedRuns(old.keys()),
                claims(old.claims()),
                old.receipts().stream().map(LayoutTranslation::receipt).toList(),
                NO_SLOT,
                null);
    }

    static Snapshot files(Stored.Snapshot old) {
        return new Snapshot(liveRuns(old.runs()));
    }

    static List<LiveRun> liveRuns(List<Stored.LiveRun> runs) {
        return runs.stream()
                .map(old -> new LiveRun(old.ref(), deadRows(old.dead())))
                .toList();
    }

    static List<DatedRun> datedRuns(List<Stored.DatedRun> runs) {
        return runs.stream().map(LayoutTranslation::datedRun).toList();
    }

    static DatedRun datedRun(Stored.DatedRun old) {
        return new DatedRun(old.ref(), old.count(), old.newestMillis(), old.newestVersion(), NO_SLOT);
    }

    static List<Claim> claims(List<Stored.Claim> claims) {
        return claims.stream().map(LayoutTranslation::claim).toList();
    }

    private static Claim claim(Stored.Claim old) {
        long high = old.ref().id().high();
        if (high >>> WEEK_BITS == TOMBSTONE_MARK) {
            return Claim.tombstone(old.ref(), (char) high * WEEK_MILLIS);
        }
        return new Claim(
                old.ref(),
                switch (old.status()) {
                    case OWNED -> Claim.Status.OWNED;
                    case SHARED -> Claim.Status.SHARED;
                    case SPENT -> Claim.Status.SPENT;
                });
    }

    private static DeadRows deadRows(Stored.DeadRows old) {
        Stored.Saved saved = old.saved();
        return new DeadRows(
                saved == null ? null : new DeadRows.Saved(saved.id(), saved.count(), saved.checksum()), old.recent());
    }

    private static Receipt receipt(Stored.Receipt old) {
        return new Receipt(old.key(), new Outcome.Unstated(old.digest()), old.version(), old.timeMillis(), NO_SLOT);
    }
}
