package dev.ledgerline.core.commit;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.run.KeyMerge;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.PathSet;
import dev.ledgerline.core.state.TableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Keeps a commit from adding a file that vacuum may delete, or has deleted. Not thread-safe. */
final class VacuumCheck {
    private static final int FILES_AT_ONCE = 1000;

    private final TableLog table;
    private final PathSet adds;
    private final boolean imported;

    /** The tombstones that are answered for. A later delete of the same file brings a new one. */
    private final Set<RunId> asked = new HashSet<>();

    private final AtomicReference<@Nullable String> deleted = new AtomicReference<>();

    /** @param imported whether the files lie under another root, where vacuum deletes nothing */
    VacuumCheck(TableLog table, PathSet adds, boolean imported) {
        this.table = table;
        this.adds = adds;
        this.imported = imported;
    }

    /** Why the adds cannot follow {@code state}, or null if they can. */
    @Nullable
    String objectionIn(TableState state) {
        List<Claim> claims = state.layout().claims();
        if (claims.isEmpty()) {
            return null;
        }
        adds.search(claims.stream().map(Claim::ref).toList());
        for (RunRef tombstone : unasked(state)) {
            lookForFiles(tombstone);
            asked.add(tombstone.id());
        }
        if (claims.stream().anyMatch(claim -> !claim.isTombstone() && adds.meets(List.of(claim.ref())))) {
            return "The commit adds a path whose file vacuum has claimed, and may delete at any time. Use a new name.";
        }
        return deleted.get() == null
                ? null
                : "The commit adds '" + deleted.get()
                        + "', whose file vacuum has deleted. Store it again, best under a new name.";
    }

    /** Whether {@link #objectionIn} need not ask the store. */
    boolean isPreparedFor(TableState draft) {
        return draft.layout().claims().isEmpty() || unasked(draft).isEmpty();
    }

    private List<RunRef> unasked(TableState state) {
        return state.layout().claims().stream()
                .filter(claim -> claim.isTombstone() && !imported && adds.size() > 0)
                .map(Claim::ref)
                .filter(tombstone -> !asked.contains(tombstone.id()))
                .toList();
    }

    private void lookForFiles(RunRef tombstone) {
        RoaringBitmap rows = adds.rowsIn(tombstone);
        if (rows.isEmpty()) {
            return;
        }
        KeyMerge paths = new KeyMerge(List.of(table.storage().openOnly(tombstone, rows)), 0);
        for (long left = rows.getLongCardinality(); left > 0 && deleted.get() == null; left -= FILES_AT_ONCE) {
            List<String> batch = new ArrayList<>();
            while (batch.size() < Math.min(left, FILES_AT_ONCE) && paths.advance()) {
                batch.add(paths.cursor().path());
            }
            table.storage().resources().cores().forEachBlocking(batch.size(), i -> {
                if (table.dataFiles().size(batch.get(i)) < 0) {
                    deleted.set(batch.get(i));
                }
            });
        }
    }
}
