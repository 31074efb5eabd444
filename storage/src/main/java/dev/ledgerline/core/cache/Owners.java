package dev.ledgerline.core.cache;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The processes whose disks are one cache, as this one sees them. An object's key is the hash of its name from the store's root.
 * Only speed depends on any answer. Thread-safe, and no method blocks.
 */
public interface Owners {
    /** No call outlasts this. */
    Duration TIMEOUT = Duration.ofSeconds(2);

    /** For a process that is alone. */
    Owners NONE = new Owners() {
        @Override
        public List<String> addresses() {
            return List.of("");
        }

        @Override
        public int rankOf(int key) {
            return 0;
        }

        @Override
        public List<String> lendersOf(int key) {
            return List.of();
        }

        @Override
        public CompletableFuture<byte[]> ask(String address, byte[] request, boolean isUrgent) {
            throw new IllegalArgumentException(address + " is no lender.");
        }
    };

    /** Of those that are alive, this process included. */
    List<String> addresses();

    /** How many of them come before this process in the order in which they should keep the object. */
    int rankOf(int key);

    /** The few others that are most likely to have it, the likeliest first. */
    List<String> lendersOf(int key);

    /** Whether that one has only just started, and so may have an empty disk and be slow to say so. */
    default boolean isCold(String address) {
        return false;
    }

    /** Has another process run {@link BlockCache#lend}. */
    CompletableFuture<byte[]> ask(String address, byte[] request, boolean isUrgent);
}
