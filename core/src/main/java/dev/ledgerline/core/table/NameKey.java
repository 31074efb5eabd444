package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Decisions;
import dev.ledgerline.core.catalog.Decisions.Decision;
import dev.ledgerline.core.log.state.Identity;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TablePin;
import dev.ledgerline.core.write.commit.KeySearch;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency key of a create or a drop, by which all its copies get one outcome. Where a method takes the state of
 * the name's present log, that is for the keys which format 2 kept there.
 *
 * @param isRepeatable false if the key was minted here, so that no other copy has it and nothing need be stored
 */
record NameKey(String name, String hash, boolean isRepeatable, Catalog catalog, Decisions decisions) {
    /** The id of the table that a copy has created or dropped, or null if none has. */
    @Nullable
    String outcome(@Nullable TableState present) {
        if (!isRepeatable) {
            return null;
        } else if (present != null && present.tableOfKey(hash) != null) {
            return present.tableOfKey(hash);
        }
        Decision decision = decisions.find(hash);
        if (decision == null || decision.number() == null) {
            return decision == null ? null : decision.tableId();
        }
        CatalogRecord record = ownRecord(decision.number());
        return record == null ? null : record.tableId();
    }

    /** The record that a copy has published, if any. */
    @Nullable
    CatalogRecord record() {
        Decision decision = isRepeatable ? decisions.find(hash) : null;
        return decision == null || decision.number() == null ? null : ownRecord(decision.number());
    }

    private @Nullable CatalogRecord ownRecord(long decided) {
        CatalogRecord record = turnFrom(decided).record;
        return isOthers(record) ? null : record;
    }

    /** The only number as which the request may take effect, and its record if there is one yet. */
    private record Turn(long number, @Nullable CatalogRecord record) {}

    /** Others' reservations and drops leave the name free, and are passed. Records never change, so all copies pass the same. */
    private Turn turnFrom(long decided) {
        for (long number = decided; ; number++) {
            CatalogRecord record = catalog.read(name, number);
            if (record == null || record.placement() != null || record.departure() != null || !isOthers(record)) {
                return new Turn(number, record);
            }
        }
    }

    /**
     * For a request with a condition. A refusal lasts, since its reason may pass and a copy that was held up would then
     * take effect. The key stays free for other conditions.
     *
     * @return whether it may take effect as record {@code number}. If not, another copy has seen more, so look again
     */
    boolean admit(
            String condition,
            @Nullable TableState present,
            boolean isMet,
            long number,
            Supplier<LedgerlineException> conflict) {
        return admit(condition, present, isMet, false, number, conflict);
    }

    /** @param hasPassed whether the table before record {@code number} can never meet the condition again */
    boolean admit(
            String condition,
            @Nullable TableState present,
            boolean isMet,
            boolean hasPassed,
            long number,
            Supplier<LedgerlineException> conflict) {
        Decision proposed = isMet ? Decision.as(number) : Decision.REFUSED;
        String attempt = attemptOf(condition);
        Identity identity = present == null ? null : present.identity();
        if (identity != null && identity.hasRefused(attempt)) {
            throw conflict.get();
        }
        Long decided = (isRepeatable ? decisions.decide(attempt, proposed) : proposed).number();
        if (decided == null || (decided == number && hasPassed)) {
            throw conflict.get();
        }
        Turn turn = decided == number && isMet ? new Turn(number, null) : turnFrom(decided);
        if (isOthers(turn.record)) {
            throw conflict.get();
        }
        return turn.number == number && isMet && reserve(decided);
    }

    /**
     * For a drop or a rename. That it has found no table lasts, since one may come to the name.
     *
     * @param statedId empty if the request is for any table
     * @return false if another copy has met the table and may still take effect, so look again
     */
    boolean meets(String statedId, boolean isThere, long number, Supplier<LedgerlineException> notFound) {
        Decision proposed = isThere ? Decision.as(number) : Decision.REFUSED;
        Long met = (isRepeatable ? decisions.decide(KeySearch.hash("met:" + hash + statedId), proposed) : proposed)
                .number();
        if (met == null) {
            throw isThere ? foundNoTableBefore() : notFound.get();
        } else if (!isThere) {
            Long reserved = decisions.decide(hash, Decision.as(met)).number();
            if (reserved != null && isLost(reserved)) {
                throw notFound.get();
            }
        }
        return isThere;
    }

    /** Like {@link #admit}, for the key alone. */
    boolean reserve(long number) {
        Long decided =
                isRepeatable ? decisions.decide(hash, Decision.as(number)).number() : (Long) number;
        if (decided != null && decided != number && isLost(decided)) {
            throw LedgerlineException.notFound("The table " + name
                    + " that this Idempotency-Key was for has been dropped or renamed. Nothing was written.");
        }
        return decided != null && decided == number;
    }

    /** Must come before a log is sealed, since its folder may then be removed. */
    void carryOver(@Nullable TableState present) {
        Identity identity = present == null ? null : present.identity();
        if (identity != null && Objects.requireNonNull(catalog.newest(name)).isInPlace()) {
            identity.keys().forEach(key -> decisions.decide(key.hash(), new Decision(null, key.tableId())));
            identity.refusals().forEach(refusal -> decisions.decide(refusal.hash(), Decision.REFUSED));
        }
    }

    LedgerlineException refusedBefore(long version) {
        return LedgerlineException.conflict(
                "A request like this one was refused, and their Idempotency-Key keeps that outcome."
                        + " Nothing was written. To try it anew, give it another key.",
                version);
    }

    /** Runs a drop or a rename. Of two reasons to refuse it, all copies are given the one that was told first. */
    String keepingRefusal(TablePin pin, String condition, Supplier<String> change) {
        String told = KeySearch.hash("told:" + hash + condition + ":" + (pin.isGiven() ? pin.id() : ""));
        try {
            return change.get();
        } catch (LedgerlineException e) {
            boolean isConflict = e.code() == ErrorCode.CONFLICT;
            if (!isRepeatable
                    || !(isConflict || e.code() == ErrorCode.NOT_FOUND)
                    || decisions.isConflict(told, isConflict) == isConflict) {
                throw e;
            }
            throw isConflict ? foundNoTableBefore() : refusedBefore(0);
        }
    }

    private LedgerlineException foundNoTableBefore() {
        return LedgerlineException.notFound("A copy of this request found no table " + name + ", and their"
                + " Idempotency-Key keeps that outcome. Nothing was written. To try it anew, give it another key.");
    }

    private String attemptOf(String condition) {
        return KeySearch.hash("refused:" + hash + condition);
    }

    private boolean isLost(long number) {
        return isOthers(catalog.read(name, number));
    }

    private boolean isOthers(@Nullable CatalogRecord record) {
        return record != null && !record.key().equals(hash);
    }
}
