package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.runtime.Cores;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Looks a commit's adds up in {@linkplain Claim#isConcealed concealed} claims, and passes over all others. It asks each
 * only once. Not thread-safe.
 */
public final class ConcealedPaths {
    private static final int PATHS_AT_ONCE = 4096;
    private static final int HASHES_PER_RUN = 1 << 18;

    private record Stretch(RunRef adds, int firstRow, int rows) {}

    private record Hit(RunId claim, RunId adds, RoaringBitmap rows) {}

    private final Storage storage;
    private final List<RunRef> addRuns;

    /** By claim, the rows of each run of adds that it holds. */
    private final Map<RunId, Map<RunId, RoaringBitmap>> found = new HashMap<>();

    ConcealedPaths(Storage storage, List<RunRef> addRuns) {
        this.storage = storage;
        this.addRuns = addRuns;
    }

    /** Writes the hashes of some paths as runs, in which one may come more than once. */
    public static List<RunRef> hashesOf(List<MaskedRun> paths, Runs into) {
        MessageDigest digest = KeySearch.newDigest();
        List<RunRef> runs = new ArrayList<>();
        long[] hashes = new long[HASHES_PER_RUN];
        KeyMerge entries = new KeyMerge(paths, 1 << 16);
        for (boolean more = entries.advance(); more; ) {
            int count = 0;
            for (; more && count < hashes.length; more = entries.advance()) {
                hashes[count++] = hashOf(entries.cursor(), digest);
            }
            try (RunWriter writer = into.writer(0, 0, MemoryBudget.Use.MAINTENANCE)) {
                RowBatch rows = new RowBatch();
                for (long hash : inOrder(Arrays.copyOf(hashes, count))) {
                    rows.addEntry(HexFormat.of().toHexDigits(hash), 0, 0);
                    if (rows.rows() == PATHS_AT_ONCE) {
                        writer.append(rows);
                        rows.clear();
                    }
                }
                writer.append(rows);
                runs.add(Objects.requireNonNull(writer.finish()));
            }
        }
        return runs;
    }

    /** Each once. It overwrites {@code hashes}. */
    private static long[] inOrder(long[] hashes) {
        Arrays.sort(hashes);
        int distinct = 0;
        for (long hash : hashes) {
            if (distinct == 0 || hash != hashes[distinct - 1]) {
                hashes[distinct++] = hash;
            }
        }
        return Arrays.copyOf(hashes, distinct);
    }

    /** Never negative, so hashes have the order of their texts. */
    private static long hashOf(EntryCursor entry, MessageDigest digest) {
        digest.update(entry.pathBytes(), 0, entry.pathLength());
        return ByteBuffer.wrap(digest.digest()).getLong() >>> 1;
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

    /** It hashes every path, so all claims are best asked at once. */
    void search(List<Claim> claims) {
        List<RunRef> unasked = unasked(claims);
        if (unasked.isEmpty()) {
            return;
        }
        List<Stretch> stretches = new ArrayList<>();
        for (RunRef adds : addRuns) {
            for (long from = 0; from < adds.rows(); from += PATHS_AT_ONCE) {
                stretches.add(new Stretch(adds, (int) from, (int) Math.min(PATHS_AT_ONCE, adds.rows() - from)));
            }
        }
        Queue<Hit> hits = new ConcurrentLinkedQueue<>();
        Cores cores = stretches.size() > 1 ? storage.resources().cores() : Cores.inline();
        cores.forEach(Cores.Priority.BULK, stretches.size(), i -> search(stretches.get(i), unasked, hits::add));
        unasked.forEach(claim -> found.put(claim.id(), new HashMap<>()));
        hits.forEach(hit -> Objects.requireNonNull(found.get(hit.claim()))
                .merge(hit.adds(), hit.rows(), (some, more) -> RoaringBitmap.or(some, more)));
    }

    private void search(Stretch stretch, List<RunRef> claims, Consumer<Hit> hits) {
        MessageDigest digest = KeySearch.newDigest();
        long[] hashes = new long[stretch.rows()];
        EntryCursor entry = storage.runs()
                .open(stretch.adds())
                .entries(RoaringBitmap.bitmapOfRange(stretch.firstRow(), (long) stretch.firstRow() + stretch.rows()));
        for (int i = 0; entry.advance(); i++) {
            hashes[i] = hashOf(entry, digest);
        }
        KeyBatch keys = new KeyBatch(hashes.length);
        for (long hash : inOrder(hashes.clone())) {
            byte[] text = HexFormat.of().toHexDigits(hash).getBytes(StandardCharsets.US_ASCII);
            keys.add(text, 0, text.length);
        }
        for (RunRef claim : claims) {
            Set<Long> held = new HashSet<>();
            storage.runs()
                    .open(claim)
                    .find(keys, (key, row) -> held.add(HexFormat.fromHexDigitsToLong(keys.path(key))));
            if (!held.isEmpty()) {
                int[] rows = IntStream.range(0, hashes.length)
                        .filter(i -> held.contains(hashes[i]))
                        .map(i -> stretch.firstRow() + i)
                        .toArray();
                hits.accept(new Hit(claim.id(), stretch.adds().id(), RoaringBitmap.bitmapOf(rows)));
            }
        }
    }

    private List<RunRef> unasked(List<Claim> claims) {
        return claims.stream()
                .filter(claim ->
                        claim.isConcealed() && !found.containsKey(claim.ref().id()))
                .map(Claim::ref)
                .toList();
    }
}
