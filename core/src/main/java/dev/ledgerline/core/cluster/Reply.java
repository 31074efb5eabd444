package dev.ledgerline.core.cluster;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.store.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sequencer's answer to a request that another coordinator passed on.
 *
 * @param takesBatches never said by release 0.4.0
 * @param batch the replies to a batch's messages, in their order
 */
record Reply(
        Request.@Nullable Answer value,
        @Nullable Position position,
        boolean notSequencer,
        boolean disowned,
        boolean storeFailed,
        @Nullable ErrorCode error,
        String detail,
        @Nullable Long currentVersion,
        boolean takesBatches,
        @Nullable List<Reply> batch) {
    /** From a process that does not lead the term that it was asked in, on the asker's store. */
    static final Reply DISOWNED = new Reply(null, null, true, true, false, ErrorCode.BUSY, "", null, false, null);

    /** Whatever refuses the work becomes part of the reply. */
    static Pending<Reply> of(Supplier<Pending<Reply>> work) {
        return Pending.begin(work).recovering(LedgerlineException.class, Reply::refusing);
    }

    static Reply answering(Request.Answer answer, @Nullable Position position) {
        return new Reply(answer, position, false, false, false, null, "", null, true, null);
    }

    static Reply ofBatch(List<Reply> each) {
        return new Reply(null, null, false, false, false, null, "", null, true, each);
    }

    private static Reply refusing(LedgerlineException e) {
        Long currentVersion =
                e.currentVersion().isPresent() ? e.currentVersion().getAsLong() : null;
        return new Reply(
                null,
                null,
                e instanceof NotSequencerException,
                false,
                e instanceof StoreException,
                e.code(),
                // It may quote a user's text that has no UTF-8.
                new String(e.detail().getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8),
                currentVersion,
                false,
                null);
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
