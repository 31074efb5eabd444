package dev.ledgerline.core.log;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.snapshot.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a version's files and records lie. Checkpoints and compaction change the layout but never its meaning.
 *
 * @param receipts of the writes whose keys are not yet in {@code keys}, oldest first
 */
public record Layout(
        Snapshot files, List<DatedRun> removals, List<DatedRun> keys, List<Claim> claims, List<Receipt> receipts) {
    private static final long RECEIPT_BYTES = 128;
    /** About what an inline run costs beyond its bytes, once it has been read. */
    private static final long OPENED_RUN_BYTES = 4096;

    public static final Layout EMPTY = new Layout(Snapshot.EMPTY, List.of(), List.of(), List.of(), List.of());

    public List<DatedRun> shelf(RecordKind shelf) {
        return switch (shelf) {
            case REMOVALS -> removals;
            case KEYS -> keys;
        };
    }

    public Layout withShelf(RecordKind shelf, List<DatedRun> runs) {
        return switch (shelf) {
            case REMOVALS -> new Layout(files, runs, keys, claims, receipts);
            case KEYS -> new Layout(files, removals, runs, claims, receipts);
        };
    }

    public Layout withFiles(Snapshot snapshot) {
        return new Layout(snapshot, removals, keys, claims, receipts);
    }

    public Layout withClaims(List<Claim> next) {
        return new Layout(files, removals, keys, next, receipts);
    }

    public Layout withReceipts(List<Receipt> unsaved) {
        return new Layout(files, removals, keys, claims, unsaved);
    }

    public Stream<RunRef> runs() {
        return Stream.concat(files.runs().stream().map(LiveRun::ref), records());
    }

    /** The runs and bitmaps that this needs in order to be read. */
    public Stream<RunId> named() {
        return Stream.concat(
                files.runs().stream().flatMap(LiveRun::named), records().map(RunRef::id));
    }

    /** Those of {@link #named} that are objects of the store. Unfolded runs are carried by whatever holds this. */
    public Stream<RunId> stored() {
        Set<RunId> carried = runs().filter(RunRef::isInline).map(RunRef::id).collect(Collectors.toSet());
        return named().filter(id -> !carried.contains(id));
    }

    /** The memory taken by commits that no checkpoint has folded yet. */
    public long tailBytes() {
        long bytes = RECEIPT_BYTES * receipts.size();
        for (LiveRun run : files.runs()) {
            bytes += inlineBytes(run.ref());
        }
        for (DatedRun run : removals) {
            bytes += inlineBytes(run.ref());
        }
        return bytes;
    }

    /** Whether this is one of the runs of adds or of removal records. */
    public boolean holds(RunId id) {
        for (DatedRun run : removals) {
            if (run.id().equals(id)) {
                return true;
            }
        }
        return files.holds(id);
    }

    /** The memory that a run takes for as long as it is named, apart from the cache. */
    public static long inlineBytes(RunRef run) {
        return run.isInline() ? run.bytes() + OPENED_RUN_BYTES : 0;
    }

    private Stream<RunRef> records() {
        return Stream.concat(
                Stream.concat(removals.stream(), keys.stream()).map(DatedRun::ref),
                claims.stream().map(Claim::ref));
    }
}
