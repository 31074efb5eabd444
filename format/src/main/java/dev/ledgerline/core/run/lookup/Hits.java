package dev.ledgerline.core.run.lookup;

/** Receives the keys that a run holds, in ascending order. */
@FunctionalInterface
public interface Hits {
    void accept(int keyIndex, int row);
}
