package dev.ledgerline.server.admission;

import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the bytes that requests hold on their way from or to clients. Nobody waits for it: a charge that does not
 * fit takes the bytes of stalled clients, or fails. Thread-safe.
 */
public final class BufferBudget {
    /** Only accounts up to this size may use the last quarter, so large bodies cannot keep out small ones. */
    private static final long SMALL_ACCOUNT_BYTES = 64 << 10;

    private final long capacityBytes;
    private final Set<Account> accounts = new HashSet<>();
    private long usedBytes;

    BufferBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    /** Whether work that can wait without buffers should. */
    public boolean isCrowded() {
        return usedBytes() > capacityBytes / 4;
    }

    private long sharedBytes() {
        return capacityBytes / 4 * 3;
    }

    /** An empty account. */
    public Account open(Evictable holder) {
        return new Account(holder);
    }

    /** One request's bytes. It may be charged again after it was closed. */
    public final class Account implements AutoCloseable {
        private final Evictable holder;
        private long bytes;

        private Account(Evictable holder) {
            this.holder = holder;
        }

        /** Whether {@code more} bytes may be allocated. */
        public boolean tryCharge(long more) {
            while (true) {
                Account stalled;
                synchronized (BufferBudget.this) {
                    long limit = bytes + more <= SMALL_ACCOUNT_BYTES ? capacityBytes : sharedBytes();
                    if (usedBytes + more <= limit) {
                        add(more);
                        return true;
                    }
                    stalled = SlowClientPolicy.worst(accounts, account -> account.holder);
                    if (stalled == null || stalled == this) {
                        return false;
                    }
                    stalled.close();
                }
                stalled.holder.cutOff();
            }
        }

        /** For work that can do without: it takes nobody's bytes, and none of those kept for small accounts. */
        public boolean tryChargeSpare(long more) {
            synchronized (BufferBudget.this) {
                boolean fits = usedBytes + more <= sharedBytes();
                if (fits) {
                    add(more);
                }
                return fits;
            }
        }

        /** Counts bytes that already exist and cannot be refused, such as the answer to a write. */
        public void charge(long more) {
            if (!tryCharge(more)) {
                add(more);
            }
        }

        @Override
        public void close() {
            synchronized (BufferBudget.this) {
                usedBytes -= bytes;
                bytes = 0;
                accounts.remove(this);
            }
        }

        private void add(long more) {
            synchronized (BufferBudget.this) {
                usedBytes += more;
                bytes += more;
                accounts.add(this);
            }
        }
    }
}
