package dev.ledgerline.core.catalog;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Gives all copies of a keyed create or drop one outcome. The first copy to get here stores the number of the only
 * record as which the request may take effect, or its refusal. So the outcome is whatever has that number. Thread-safe.
 */
public final class Decisions {
    /** Ends the name of a decision's second object. The loss of an only one would look like no decision. */
    private static final String SPARE = "-copy";

    private final Store store;

    /**
     * What holds for all copies of a request.
     *
     * @param number of a record of the name; null if the request is refused, or took effect in format 2
     * @param tableId the table that it created or dropped in format 2, which had no records
     */
    public record Decision(
            @Tag("n") @Nullable Long number,
            @Tag("i") @Nullable String tableId) {
        public static final Decision REFUSED = new Decision(null, null);
        private static final Decision NO_TABLE = as(-1);

        public static Decision as(long number) {
            return new Decision(number, null);
        }
    }

    public Decisions(Store root, String name) {
        this.store = root.under(Catalog.FOLDER + name + "/keys");
    }

    /** Null if no copy has been decided yet. */
    public @Nullable Decision find(String hash) {
        Decision first = read(hash);
        return first != null ? first : read(hash + SPARE);
    }

    private @Nullable Decision read(String name) {
        Decision found = Envelope.CATALOG.read(store, name, Decision.class);
        if (found != null) {
            store.makeDurable(name);
        }
        return found;
    }

    /** Settles whether a refused request's answer is a conflict, or that it has no table. The first proposal holds. */
    public boolean isConflict(String hash, boolean proposed) {
        return decide(hash, proposed ? Decision.REFUSED : Decision.NO_TABLE).equals(Decision.REFUSED);
    }

    /** Returns the decision that holds for good: {@code proposed}, unless another copy came first. */
    public Decision decide(String hash, Decision proposed) {
        Decision spare = read(hash + SPARE);
        if (spare != null) {
            return spare;
        }
        Decision first = Envelope.CATALOG.create(store, hash, proposed) ? proposed : find(hash);
        if (first == null) {
            throw LedgerlineException.busy("The catalog is being removed. Nothing was written. Try again.");
        }
        if (!Envelope.CATALOG.create(store, hash + SPARE, first)) {
            store.makeDurable(hash + SPARE);
        }
        return first;
    }
}
