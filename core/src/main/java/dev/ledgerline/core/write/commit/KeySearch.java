package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.KeyRows;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.Receipts;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.runtime.Platform;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Looks for one idempotency key, asking each stored run of keys only once. Not thread-safe. */
public final class KeySearch {
    private static final int KEY_BYTES = 16;

    private final Storage storage;
    private final String key;
    private final KeyBatch batch;
    private final @Nullable KeyBatch lasting;
    private final long firstSlot;
    private final Set<RunId> asked = new HashSet<>();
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
        this.batch = batchOf(key);
        this.lasting = lastingKey == null ? null : batchOf(lastingKey, LastingKeys.LOST);
    }

    private static KeyBatch batchOf(String... keys) {
        KeyBatch batch = new KeyBatch(keys.length);
        for (String key : keys) {
            batch.add(key.getBytes(StandardCharsets.US_ASCII), 0, key.length());
        }
        return batch;
    }

    public static String hash(String text) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(digest, 0, KEY_BYTES);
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

    private void searchRuns(Layout layout) {
        for (DatedRun keys : layout.keys()) {
            boolean isTooOld = LastingKeys.include(keys) && keys.newestSlot() < firstSlot;
            KeyBatch sought = LastingKeys.include(keys) ? lasting : batch;
            if (sought != null && !isTooOld && !asked.contains(keys.id())) {
                Run run = storage.runs().open(keys.ref());
                run.find(sought, (index, row) -> {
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
    }
}
