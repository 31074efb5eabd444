package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.Position;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.ForgottenPaths;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.LiveSample;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Names;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Keeps a commit from adding a file that vacuum may delete, or that vacuum or a replaced folder has taken. Not thread-safe. */
final class VacuumCheck {
    private final TableLog table;
    private final List<RunRef> addRuns;
    private final PathSet adds;
    private final ConcealedPaths concealed;
    private final @Nullable Position storedAfter;

    /** The tombstones that are answered for. A later delete of the same file brings a new one. */
    private final Set<RunId> asked = new HashSet<>();

    /** Those whose files have been looked for. */
    private @Nullable ForgottenPaths lookedFor;

    private @Nullable String objection;
    private boolean hasCheckedFolder;

    /** @param adds the paths of {@code addRuns} */
    VacuumCheck(TableLog table, List<RunRef> addRuns, PathSet adds, @Nullable Position storedAfter) {
        this.table = table;
        this.addRuns = addRuns;
        this.adds = adds;
        this.concealed = new ConcealedPaths(table.storage(), addRuns);
        this.storedAfter = storedAfter;
    }

    /** Why the adds cannot follow {@code state}, or null if they can. */
    @Nullable
    String objectionIn(TableState state) {
        if (!hasCheckedFolder && adds.size() > 0) {
            checkFolder(state);
            hasCheckedFolder = true;
        }
        ForgottenPaths forgotten = unanswered(state);
        if (forgotten != null) {
            lookForFiles(
                    run -> forgotten.rowsIn(table.storage().runs().open(run)),
                    "which has no file. Vacuum may have deleted it");
            lookedFor = forgotten;
        }
        List<Claim> claims = state.layout().claims();
        if (claims.isEmpty()) {
            return objection;
        }
        List<Claim> held = held(state);
        // Before any refusal, since a large commit is not decided until it is prepared.
        ask(unasked(state, held), refusing(state, held));
        concealed.search(refusing(state, held));
        for (Claim tombstone : held) {
            if (meets(List.of(tombstone))) {
                return "The commit adds a path whose delete by vacuum may land again until "
                        + Instant.ofEpochMilli(heldUntilMillis(tombstone))
                        + ". Use a new name, or store the file after that time.";
            }
        }
        if (meets(claims.stream().filter(claim -> !claim.isTombstone()).toList())) {
            return "The commit adds a path whose file vacuum has claimed, and may delete at any time. Use a new name.";
        }
        return objection;
    }

    private boolean meets(List<Claim> claims) {
        return adds.meets(plainRefs(claims)) || concealed.meets(claims);
    }

    /** The concealed claims that refuse their paths outright. */
    private static List<Claim> refusing(TableState state, List<Claim> held) {
        return state.layout().claims().stream()
                .filter(claim -> claim.isConcealed() && (!claim.isTombstone() || held.contains(claim)))
                .toList();
    }

    /** These signs of a loss also bind the tables that {@link RequiredFiles} exempts, such as an empty one. */
    private void checkFolder(TableState state) {
        if (table.log().copyWatch().mayBeReplaced() && mayHaveFiles(state)) {
            lookForFiles(
                    VacuumCheck::allRows, "which has no file. The table's folder may have been replaced by a copy");
        }
        if (table.positions().incarnation().isEmpty()) {
            Format1Entries old = new Format1Entries(table, state);
            if (addRuns.stream().anyMatch(run -> !old.rowsIn(run).isEmpty()) && mayHaveFiles(state)) {
                lookForFiles(old::rowsIn, "which has no file. An earlier release's vacuum may have deleted it");
            }
        }
    }

    /** False for a table of entries alone, judged by one of them. */
    private boolean mayHaveFiles(TableState state) {
        return state.files().runs().stream()
                .max(Comparator.comparingInt(LiveRun::liveRows))
                .flatMap(run ->
                        LiveSample.of(table.storage().open(run), 1).stream().findFirst())
                .filter(file -> !file.isImported() && Names.isValid(file.path()))
                .map(file -> table.dataFiles().size(file.path()) >= 0)
                .orElse(true);
    }

    /** Whether {@link #objectionIn} need not ask the store. */
    boolean isPreparedFor(TableState draft) {
        return (draft.layout().claims().isEmpty() || hasAsked(draft, held(draft))) && unanswered(draft) == null;
    }

    private boolean hasAsked(TableState state, List<Claim> held) {
        return unasked(state, held).isEmpty() && concealed.hasSearched(refusing(state, held));
    }

    /** The forgotten paths, unless a look or the writer's word has answered for them. */
    private @Nullable ForgottenPaths unanswered(TableState state) {
        ForgottenPaths forgotten = state.layout().forgottenPaths();
        if (forgotten == null || forgotten.equals(lookedFor) || adds.size() == 0) {
            return null;
        }
        boolean areNewer = storedAfter != null
                && storedAfter.slot() > forgotten.slot()
                && storedAfter.incarnation().equals(table.positions().incarnation())
                && table.positions().isIn(state, storedAfter);
        return areNewer ? null : forgotten;
    }

    /** A look for a file of these would prove nothing yet. */
    private List<Claim> held(TableState state) {
        return state.layout().claims().stream()
                .filter(claim -> heldUntilMillis(claim) > 0
                        && heldUntilMillis(claim) > table.clock().earliestMillis())
                .toList();
    }

    /** Format 3 stated no holds, so there a tombstone's date must tell. */
    private long heldUntilMillis(Claim claim) {
        if (claim.heldUntilMillis() != null) {
            return claim.heldUntilMillis();
        }
        long periodMillis = claim.madeMillis() == null
                ? 0
                : table.dataFiles().deletesRepeatWithin().toMillis();
        return periodMillis == 0 ? 0 : Objects.requireNonNull(claim.madeMillis()) + periodMillis;
    }

    private List<Claim> unasked(TableState state, List<Claim> held) {
        return state.layout().claims().stream()
                .filter(claim -> claim.isTombstone()
                        && !held.contains(claim)
                        && adds.size() > 0
                        && !asked.contains(claim.ref().id()))
                .toList();
    }

    private static List<RunRef> plainRefs(List<Claim> claims) {
        return claims.stream()
                .filter(claim -> !claim.isConcealed())
                .map(Claim::ref)
                .toList();
    }

    private void ask(List<Claim> tombstones, List<Claim> refusing) {
        if (tombstones.isEmpty()) {
            return;
        }
        search(tombstones, refusing);
        tombstones.forEach(tombstone -> asked.add(tombstone.ref().id()));
    }

    private static RoaringBitmap allRows(RunRef run) {
        return RoaringBitmap.bitmapOfRange(0, run.rows());
    }

    /** The concealed claims that are {@code refusing} share the tombstones' pass over the paths. */
    private void search(List<Claim> tombstones, List<Claim> refusing) {
        Storage storage = table.storage();
        try {
            concealed.search(
                    Stream.concat(tombstones.stream(), refusing.stream()).toList());
            if (adds.meets(plainRefs(tombstones))) {
                PathSet deleted = new PathSet(
                        storage,
                        plainRefs(tombstones).stream()
                                .filter(tombstone -> !adds.rowsIn(tombstone).isEmpty())
                                .map(tombstone -> storage.openOnly(tombstone, adds.rowsIn(tombstone)))
                                .toList());
                lookForFiles(deleted::rowsIn, "whose file vacuum has deleted");
            }
            if (concealed.meets(tombstones)) {
                lookForFiles(run -> concealed.rowsOf(run, tombstones), "whose file vacuum has deleted");
            }
        } catch (CorruptException damage) {
            if (tombstones.stream().noneMatch(one -> new ClaimCopies(storage).isLostTombstone(one, damage))) {
                throw damage;
            }
            // A tombstone only says which files to look for.
            lookForFiles(
                    VacuumCheck::allRows,
                    "which has no file. Vacuum may have deleted it: its record, " + damage.objectName()
                            + ", is damaged");
        }
    }

    private void lookForFiles(Function<RunRef, RoaringBitmap> rows, String ifAbsent) {
        String absent = objection == null ? firstAbsent(rows) : null;
        if (absent != null) {
            objection = "The commit adds '" + absent + "', " + ifAbsent + ". Store it again, best under a new name.";
        }
    }

    private @Nullable String firstAbsent(Function<RunRef, RoaringBitmap> rows) {
        Storage storage = table.storage();
        List<MaskedRun> chosen = new ArrayList<>();
        for (RunRef run : addRuns) {
            RoaringBitmap ofRun = rows.apply(run);
            if (!ofRun.isEmpty()) {
                chosen.add(storage.openOnly(run, ofRun));
            }
        }
        String absent = new FileSearch(storage, table.dataFiles()).anyAbsent(chosen);
        return absent != null
                ? absent
                : new SpareCheck(table, addRuns)
                        .lackingAmong(chosen, table.head().peek());
    }
}
