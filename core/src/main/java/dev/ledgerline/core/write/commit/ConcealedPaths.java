package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.merge.KeyMerge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Looks a commit's adds up in {@linkplain Claim#isConcealed concealed} claims, and passes over all others. It asks each
 * only once. Not thread-safe.
 */
public final class ConcealedPaths {
    private static final int PATHS_AT_ONCE = 2048;
    private static final int READ_AHEAD_BYTES = 1 << 16;

    private final Storage storage;
    private final List<RunRef> addRuns;

    /** By claim, the rows of each run of adds that it holds. */
    private final Map<RunId, Map<RunId, RoaringBitmap>> found = new HashMap<>();

    ConcealedPaths(Storage storage, List<RunRef> addRuns) {
        this.storage = storage;
        this.addRuns = addRuns;
    }

    /** What stands for a path in a concealed claim. */
    public static String hashOf(String path) {
        return KeySearch.hash("path:" + path);
    }

    boolean hasSearched(List<Claim> claims) {
        return unasked(claims).isEmpty();
    }

    boolean meets(List<Claim> claims) {
        search(claims);
        return !found.isEmpty()
                && addRuns.stream().anyMatch(run -> !rowsOf(run, claims).isEmpty());
    }

    /** The rows of a run of adds whose paths one of these claims holds, as far as they have been searched. */
    RoaringBitmap rowsOf(RunRef adds, List<Claim> claims) {
        RoaringBitmap rows = new RoaringBitmap();
        for (Claim claim : claims) {
            Optional.ofNullable(found.get(claim.ref().id()))
                    .map(byRun -> byRun.get(adds.id()))
                    .ifPresent(rows::or);
        }
        return rows;
    }

    void search(List<Claim> claims) {
        List<RunRef> unasked = unasked(claims);
        if (unasked.isEmpty()) {
            return;
        }
        Map<RunId, Map<RunId, RoaringBitmap>> more = new HashMap<>();
        unasked.forEach(claim -> more.put(claim.id(), new HashMap<>()));
        for (RunRef adds : addRuns) {
            SortedMap<String, Integer> rows = new TreeMap<>();
            KeyMerge paths = new KeyMerge(storage.openWhole(List.of(adds)), READ_AHEAD_BYTES);
            for (boolean hasMore = paths.advance(); hasMore; rows.clear()) {
                for (; hasMore && rows.size() < PATHS_AT_ONCE; hasMore = paths.advance()) {
                    rows.put(hashOf(paths.cursor().path()), paths.cursor().row());
                }
                KeyBatch hashes = KeySearch.batchOf(List.copyOf(rows.keySet()));
                for (RunRef claim : unasked) {
                    storage.runs().open(claim).find(hashes, (hash, row) -> Objects.requireNonNull(more.get(claim.id()))
                            .computeIfAbsent(adds.id(), id -> new RoaringBitmap())
                            .add(Objects.requireNonNull(rows.get(hashes.path(hash)))));
                }
            }
        }
        found.putAll(more);
    }

    private List<RunRef> unasked(List<Claim> claims) {
        return claims.stream()
                .filter(claim ->
                        claim.isConcealed() && !found.containsKey(claim.ref().id()))
                .map(Claim::ref)
                .toList();
    }
}
