package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.RunList;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a version's files and records lie. Checkpoints and compaction change the layout but never its meaning.
 *
 * @param receipts of the writes whose keys are not yet in {@code keys}, oldest first
 * @param forgottenSlot every key that was used in a later slot is still here
 * @param forgottenPaths null while the tombstones among {@code claims} name every file that vacuum has deleted
 */
public record Layout(
        @Tag("f") Snapshot files,
        @Tag("r") List<DatedRun> removals,
        @Tag("k") List<DatedRun> keys,
        @Tag("c") List<Claim> claims,
        @Tag("e") List<Receipt> receipts,
        @Tag("x") long forgottenSlot,
        @Tag("p") @Nullable ForgottenPaths forgottenPaths) {
    private static final long RECEIPT_BYTES = 128;
    /** About what an inline run costs beyond its bytes, once it has been read. */
    private static final long OPENED_RUN_BYTES = 4096;

    public static final Layout EMPTY = new Layout(Snapshot.EMPTY, List.of(), List.of(), List.of(), List.of(), 0, null);

    public Layout {
        removals = RunList.of(removals, DatedRun::ref);
        receipts = Receipts.of(receipts);
    }

    public List<DatedRun> shelf(RecordKind shelf) {
        return switch (shelf) {
            case REMOVALS -> removals;
            case KEYS -> keys;
        };
    }

    public Layout withShelf(RecordKind shelf, List<DatedRun> runs) {
        return switch (shelf) {
            case REMOVALS -> new Layout(files, runs, keys, claims, receipts, forgottenSlot, forgottenPaths);
            case KEYS -> new Layout(files, removals, runs, claims, receipts, forgottenSlot, forgottenPaths);
        };
    }

    public Layout withFiles(Snapshot snapshot) {
        return new Layout(snapshot, removals, keys, claims, receipts, forgottenSlot, forgottenPaths);
    }

    public Layout withClaims(List<Claim> next) {
        return new Layout(files, removals, keys, next, receipts, forgottenSlot, forgottenPaths);
    }

    public Layout withReceipts(List<Receipt> unsaved) {
        return new Layout(files, removals, keys, claims, unsaved, forgottenSlot, forgottenPaths);
    }

    /** Without those runs of keys. A replay around damage may lack one, none of whose keys is later than its birth. */
    public Layout forgetting(List<RunId> runs) {
        long newest = runs.stream()
                .mapToLong(id -> keys.stream()
                        .filter(run -> run.id().equals(id))
                        .mapToLong(DatedRun::newestSlot)
                        .findAny()
                        .orElse(id.bornSlot()))
                .reduce(forgottenSlot, Math::max);
        List<DatedRun> kept =
                keys.stream().filter(run -> !runs.contains(run.id())).toList();
        return new Layout(files, removals, kept, claims, receipts, newest, forgottenPaths);
    }

    /** With {@code paths} in the place of those tombstones. */
    public Layout withoutTombstones(List<RunId> tombstones, ForgottenPaths paths) {
        List<Claim> kept = claims.stream()
                .filter(claim -> !tombstones.contains(claim.ref().id()))
                .toList();
        return new Layout(files, removals, keys, kept, receipts, forgottenSlot, paths.and(forgottenPaths));
    }

    public Stream<RunRef> runs() {
        return Stream.concat(files.needed().map(LiveRun::ref).distinct(), records());
    }

    /** The runs and bitmaps that this needs in order to be read. */
    public Stream<RunId> named() {
        return Stream.concat(
                files.needed().flatMap(LiveRun::named).distinct(), records().map(RunRef::id));
    }

    /** Those of {@link #named} that are objects of the store. Unfolded runs are carried by whatever holds this. */
    public Stream<RunId> stored() {
        Set<RunId> carried = runs().filter(RunRef::isInline).map(RunRef::id).collect(Collectors.toSet());
        return named().filter(id -> !carried.contains(id));
    }

    /** The memory taken by commits that no checkpoint has folded yet. */
    public long tailBytes() {
        long bytes = RECEIPT_BYTES * receipts.size() + Receipts.of(receipts).textBytes();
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
