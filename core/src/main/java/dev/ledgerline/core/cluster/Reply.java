package dev.ledgerline.core.cluster;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.store.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A sequencer's answer to a request that another coordinator passed on. */
record Reply(
        Request.@Nullable Answer value,
        boolean notSequencer,
        boolean storeFailed,
        @Nullable ErrorCode error,
        String detail,
        @Nullable Long currentVersion) {
    /** Whatever refuses the work becomes part of the reply. */
    static Pending<Reply> of(Supplier<Pending<Request.Answer>> work) {
        return Pending.begin(work)
                .map(answer -> new Reply(answer, false, false, null, "", null))
                .recovering(LedgerlineException.class, Reply::refusing);
    }

    private static Reply refusing(LedgerlineException e) {
        Long currentVersion =
                e.currentVersion().isPresent() ? e.currentVersion().getAsLong() : null;
        return new Reply(
                null,
                e instanceof NotSequencerException,
                e instanceof StoreException,
                e.code(),
                // It may quote a user's text that has no UTF-8.
                new String(e.detail().getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8),
                currentVersion);
    }

    /** Whether another coordinator might do better with the store. */
    boolean isStoreTrouble() {
        return storeFailed || error == ErrorCode.OUTCOME_UNKNOWN;
    }

    Request.Answer valueOrThrow() {
        if (error == null) {
            return Objects.requireNonNull(value);
        }
        throw notSequencer ? new NotSequencerException() : new LedgerlineException(error, detail, null, currentVersion);
    }
}
