package dev.ledgerline.core.log;

import java.time.Duration;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** An immutable list of receipts, with the hashes of their keys side by side, since every commit searches them all. */
public final class Receipts extends AbstractList<Receipt> implements RandomAccess {
    /** A write of this age is never refused, or a table that keeps its keys for no time could take no keyed write. */
    public static final Duration ALWAYS_YOUNG = Duration.ofSeconds(2);

    /** By so much, one wrong clock can shorten a period. */
    private static final Duration CLOCK_ALLOWANCE = Duration.ofSeconds(2);

    private final Receipt[] receipts;
    private final int[] hashes;
    private final long textBytes;

    private Receipts(Receipt[] receipts, int[] hashes) {
        this(
                receipts,
                hashes,
                Arrays.stream(receipts).mapToLong(Receipt::textBytes).sum());
    }

    private Receipts(Receipt[] receipts, int[] hashes, long textBytes) {
        this.textBytes = textBytes;
        this.receipts = receipts;
        this.hashes = hashes;
    }

    /** How long a key is really kept: for as long as a copy of its write can pass for young. */
    public static Duration keptFor(Duration keyRetention) {
        return (keyRetention.compareTo(ALWAYS_YOUNG) > 0 ? keyRetention : ALWAYS_YOUNG).plus(CLOCK_ALLOWANCE);
    }

    public static Receipts of(List<Receipt> receipts) {
        return receipts instanceof Receipts same
                ? same
                : new Receipts(
                        receipts.toArray(Receipt[]::new),
                        receipts.stream()
                                .mapToInt(receipt -> receipt.key().hashCode())
                                .toArray());
    }

    public Receipts plus(Receipt next) {
        Receipts longer = new Receipts(
                Arrays.copyOf(receipts, size() + 1), Arrays.copyOf(hashes, size() + 1), textBytes + next.textBytes());
        longer.receipts[size()] = next;
        longer.hashes[size()] = next.key().hashCode();
        return longer;
    }

    public Receipts withoutFirst(int count) {
        return new Receipts(Arrays.copyOfRange(receipts, count, size()), Arrays.copyOfRange(hashes, count, size()));
    }

    /** The heap that the reasons of refusals take. */
    long textBytes() {
        return textBytes;
    }

    /** The last one with this key. */
    public @Nullable Receipt find(String key) {
        int hash = key.hashCode();
        for (int i = hashes.length - 1; i >= 0; i--) {
            if (hashes[i] == hash && receipts[i].key().equals(key)) {
                return receipts[i];
            }
        }
        return null;
    }

    @Override
    public Receipt get(int index) {
        return receipts[index];
    }

    @Override
    public int size() {
        return receipts.length;
    }
}
