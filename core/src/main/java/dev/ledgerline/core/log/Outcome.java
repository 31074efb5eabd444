package dev.ledgerline.core.log;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.envelope.Tag;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What became of a write with an idempotency key. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Outcome {
    /** Null unless it is a commit with a client's key, of format 4 or later. */
    default @Nullable Sent sent() {
        return null;
    }

    /** It made a version. The digest is of its actions. */
    @Tag("c")
    record Committed(
            @Tag("d") long digest, @Tag("s") @Nullable Sent sent) implements Outcome {}

    /** It was left out, since the table had its epoch. */
    @Tag("s")
    record Skipped(
            @Tag("d") long digest, @Tag("s") @Nullable Sent sent) implements Outcome {}

    /** It opened the merge whose id has this slot and {@linkplain Entry.MergeOpened#lag lag}. */
    @Tag("o")
    record Opened(@Tag("s") long bornSlot, @Tag("l") long lag) implements Outcome {}

    /** The reason is what its sender was told, which format 2 did not keep. */
    @Tag("r")
    record Refused(
            @Tag("c") Cause cause,
            @Tag("r") @Nullable String reason,
            @Tag("u") boolean isUndated) implements Outcome {}

    /**
     * All that formats 1 and 2 kept, whose meaning depends on what the key is for: a commit's digest, with every bit
     * flipped if it was skipped; a refusal's status; or the slot in a merge's id.
     */
    @Tag("u")
    record Unstated(@Tag("n") long number) implements Outcome {}

    /** The refusals that rest on the table's state, so that their reason may pass. */
    enum Cause {
        @Tag("conflict")
        CONFLICT(ErrorCode.CONFLICT),
        @Tag("expired")
        VERSION_EXPIRED(ErrorCode.VERSION_EXPIRED),
        @Tag("large")
        TOO_LARGE(ErrorCode.TOO_LARGE),
        @Tag("absent")
        NOT_FOUND(ErrorCode.NOT_FOUND),
        @Tag("unfit")
        BAD_REQUEST(ErrorCode.BAD_REQUEST);

        private final ErrorCode code;

        Cause(ErrorCode code) {
            this.code = code;
        }

        /** The one that has this HTTP status, or null. */
        public static @Nullable Cause withStatus(long status) {
            return Stream.of(values())
                    .filter(cause -> cause.code.status() == status)
                    .findAny()
                    .orElse(null);
        }

        /** After the others, a writer may mend the commit and keep its key, so they bind only exact copies. */
        public static boolean lastsForCommits(ErrorCode code) {
            Cause cause = withStatus(code.status());
            return cause != null && cause != NOT_FOUND && cause != BAD_REQUEST;
        }

        public ErrorCode code() {
            return code;
        }
    }
}
