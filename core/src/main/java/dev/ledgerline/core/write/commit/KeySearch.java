package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.KeyRows;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.Receipts;
import dev.ledgerline.core.log.snapshot.AbsentKeys;
import dev.ledgerline.core.log.snapshot.NamedRuns;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.PathSearch;
import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.runtime.Platform;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks for one idempotency key, asking each stored run of keys only once. Not thread-safe. */
public final class KeySearch {
    private static final int KEY_BYTES = 16;

    private final Storage storage;
    private final String key;
    private final List<String> lastingKeys;
    private final KeyBatch batch;
    private final @Nullable KeyBatch lasting;
    private final long firstSlot;
    private final Set<RunId> asked = new HashSet<>();
    private List<AbsentKeys> absent = List.of();
    private List<DatedRun> searched = List.of();
    private @Nullable Receipt saved;
    private @Nullable Receipt lasted;
    private boolean mayBeLost;

    public KeySearch(Storage storage, String key) {
        this(storage, key, null, 0);
    }

    /**
     * @param lastingKey what to look for among the {@link LastingKeys}, if anything
     * @param firstSlot that key cannot have been used before it
     */
    KeySearch(Storage storage, String key, @Nullable String lastingKey, long firstSlot) {
        this.firstSlot = firstSlot;
        this.storage = storage;
        this.key = key;
        this.lastingKeys = lastingKey == null ? List.of() : List.of(lastingKey, LastingKeys.LOST);
        this.batch = batchOf(List.of(key));
        this.lasting = lastingKey == null ? null : batchOf(lastingKeys);
    }

    private static KeyBatch batchOf(List<String> keys) {
        KeyBatch batch = new KeyBatch(keys.size());
        for (String key : keys) {
            batch.add(key.getBytes(StandardCharsets.US_ASCII), 0, key.length());
        }
        return batch;
    }

    public static String hash(String text) {
        return HexFormat.of().formatHex(newDigest().digest(text.getBytes(StandardCharsets.UTF_8)), 0, KEY_BYTES);
    }

    static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /**
     * The hash of a client's key for one kind of write. A write without a key gets one, so that it takes effect once
     * however often it is passed on.
     */
    public static String hashOrMint(String kind, @Nullable String given, Platform platform) {
        CommitRequest.requireShort("Idempotency-Key", given);
        return given == null ? mint(platform) : hash(kind + ":" + given);
    }

    /** A key that nobody has used. */
    public static String mint(Platform platform) {
        return HexFormat.of().toHexDigits(platform.randomLong())
                + HexFormat.of().toHexDigits(platform.randomLong());
    }

    /** Does all {@code searches} at once, for {@link #assume} elsewhere. It tells only of the runs in which none finds anything. */
    static List<AbsentKeys> absentFrom(KeyRuns runs, List<KeySearch> searches, Storage storage) {
        return Stream.concat(
                        absentFrom(runs.expiring(), searches.stream().map(search -> search.key), storage),
                        absentFrom(
                                runs.lasting(),
                                searches.stream().flatMap(search -> search.lastingKeys.stream()),
                                storage))
                .toList();
    }

    private static Stream<AbsentKeys> absentFrom(NamedRuns runs, Stream<String> sought, Storage storage) {
        List<String> keys = sought.distinct().sorted().toList();
        AtomicBoolean isFound = new AtomicBoolean();
        PathSearch.run(storage.runs(), runs.refs(), batchOf(keys), (run, row) -> isFound.set(true));
        return isFound.get() || keys.isEmpty() || runs.refs().isEmpty()
                ? Stream.empty()
                : Stream.of(new AbsentKeys(keys, runs.ids()));
    }

    /** Spares the runs that another process has asked for the same keys. */
    void assume(List<AbsentKeys> found) {
        absent = found;
    }

    private boolean isAnswered(DatedRun keys) {
        for (AbsentKeys some : absent) {
            if (some.runs().contains(keys.id())
                    && (LastingKeys.include(keys)
                            ? some.keys().containsAll(lastingKeys)
                            : some.keys().contains(key))) {
                return true;
            }
        }
        return asked.contains(keys.id());
    }

    /** Whether the search has shown that the store has lost lasting keys, of which this may be one. */
    boolean mayBeLost() {
        return mayBeLost;
    }

    /** The key's newest use. A repair can bring back an earlier one that had expired. */
    public @Nullable Receipt findIn(Layout layout) {
        Receipt recent = Receipts.of(layout.receipts()).find(key);
        if (recent != null) {
            return recent;
        }
        searchRuns(layout);
        return saved;
    }

    /** Its use among the lasting keys, even if the key has been used again since. */
    @Nullable
    Receipt findLastingIn(Layout layout) {
        if (lasting != null) {
            searchRuns(layout);
        }
        return lasted;
    }

    @SuppressWarnings("ReferenceEquality")
    private void searchRuns(Layout layout) {
        if (layout.keys() == searched) {
            return;
        }
        List<DatedRun> unasked = new ArrayList<>();
        for (DatedRun keys : layout.keys()) {
            boolean isSpared = LastingKeys.include(keys) && (lasting == null || keys.newestSlot() < firstSlot);
            if (!isSpared && !isAnswered(keys)) {
                unasked.add(keys);
            }
        }
        List<Run> runs =
                unasked.stream().map(keys -> storage.runs().open(keys.ref())).toList();
        // A new sequencer would otherwise wait for the store once for each, with all commits behind it.
        Prefetch small = new Prefetch();
        runs.forEach(small::addIfSmall);
        small.await();
        for (int i = 0; i < runs.size(); i++) {
            search(unasked.get(i), runs.get(i));
        }
        searched = layout.keys();
    }

    private void search(DatedRun keys, Run run) {
        run.find(LastingKeys.include(keys) ? Objects.requireNonNull(lasting) : batch, (index, row) -> {
            Receipt found = KeyRows.read(keys, run, row);
            if (found.key().equals(LastingKeys.LOST)) {
                mayBeLost = true;
                return;
            }
            if (LastingKeys.include(keys)) {
                lasted = found;
            }
            if (saved == null || found.version() > saved.version()) {
                saved = found;
            }
        });
        asked.add(keys.id());
    }
}
