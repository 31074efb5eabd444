package dev.ledgerline.core.log;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** An immutable list of receipts, with the hashes of their keys side by side, since every commit searches them all. */
public final class Receipts extends AbstractList<Receipt> implements RandomAccess {
    private final Receipt[] receipts;
    private final int[] hashes;

    private Receipts(Receipt[] receipts, int[] hashes) {
        this.receipts = receipts;
        this.hashes = hashes;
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
        Receipts longer = new Receipts(Arrays.copyOf(receipts, size() + 1), Arrays.copyOf(hashes, size() + 1));
        longer.receipts[size()] = next;
        longer.hashes[size()] = next.key().hashCode();
        return longer;
    }

    public Receipts withoutFirst(int count) {
        return new Receipts(Arrays.copyOfRange(receipts, count, size()), Arrays.copyOfRange(hashes, count, size()));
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
