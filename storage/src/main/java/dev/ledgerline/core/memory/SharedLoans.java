package dev.ledgerline.core.memory;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** Lends once for all who hold the same thing, from the first's coming to the last's going. Thread-safe. */
final class SharedLoans {
    private final LongConsumer lend;
    private final Map<Object, Integer> holders = new HashMap<>();

    SharedLoans(LongConsumer lend) {
        this.lend = lend;
    }

    /** A loan of {@code bytes}, which may only be closed. */
    Loan join(Object thing, long bytes) {
        Loan loan = new Loan(moreBytes -> count(new Key(thing, bytes), moreBytes));
        loan.resize(bytes);
        return loan;
    }

    private record Key(Object thing, long bytes) {}

    private synchronized void count(Key key, long moreBytes) {
        boolean wasHeld = holders.containsKey(key);
        holders.merge(key, Long.signum(moreBytes), (count, more) -> count + more == 0 ? null : count + more);
        if (holders.containsKey(key) != wasHeld) {
            lend.accept(moreBytes);
        }
    }
}
