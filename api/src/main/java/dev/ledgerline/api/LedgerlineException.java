package dev.ledgerline.api;

import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A failure with a stable code, and a message that names the cause and the remedy. */
public class LedgerlineException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final @Nullable Long currentVersion;

    public LedgerlineException(ErrorCode code, String detail) {
        this(code, detail, null, null);
    }

    public LedgerlineException(ErrorCode code, String detail, @Nullable Throwable cause) {
        this(code, detail, cause, null);
    }

    public LedgerlineException(
            ErrorCode code, String detail, @Nullable Throwable cause, @Nullable Long currentVersion) {
        super(detail, cause);
        this.code = code;
        this.currentVersion = currentVersion;
    }

    public static LedgerlineException badRequest(String detail) {
        return new LedgerlineException(ErrorCode.BAD_REQUEST, detail);
    }

    public static LedgerlineException notFound(String detail) {
        return new LedgerlineException(ErrorCode.NOT_FOUND, detail);
    }

    public static LedgerlineException tooLarge(String detail) {
        return new LedgerlineException(ErrorCode.TOO_LARGE, detail);
    }

    public static LedgerlineException busy(String detail) {
        return new LedgerlineException(ErrorCode.BUSY, detail);
    }

    public static LedgerlineException conflict(String detail, long currentVersion) {
        return new LedgerlineException(ErrorCode.CONFLICT, detail, null, currentVersion);
    }

    public ErrorCode code() {
        return code;
    }

    /** The message, which is never null. */
    public String detail() {
        return String.valueOf(getMessage());
    }

    /** The table's version when a conflict was found. */
    public OptionalLong currentVersion() {
        return currentVersion == null ? OptionalLong.empty() : OptionalLong.of(currentVersion);
    }

    /** Runs a step that follows a write's commit point. If the system fails there, it must not say that nothing was written. */
    public static <T extends @Nullable Object> T afterWriting(String written, Supplier<T> step) {
        try {
            return step.get();
        } catch (LedgerlineException e) {
            throw e.code().status() < 500
                    ? e
                    : new LedgerlineException(
                            ErrorCode.OUTCOME_UNKNOWN, written + ", but reading it back failed: " + e.detail(), e);
        }
    }
}
