package dev.ledgerline.core.store;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.io.NoAnswerException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The store failed or did not answer. A write that fails so may have happened, or may still happen. */
public final class StoreException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    /** How Linux, macOS and S3 servers say so. The JDK gives an error's text alone. */
    private static final Pattern FULL =
            Pattern.compile("(?i)no space left|quota ?exceeded|StorageFull|Status Code: 507|exceeded.{0,20}quota");

    private static final Pattern UNWRITABLE = Pattern.compile("Operation not permitted|Read-only file system");

    private final ErrorCode localCode;

    public StoreException(String detail) {
        this(detail, null);
    }

    public StoreException(String detail, @Nullable Throwable cause) {
        this(detail, cause, ErrorCode.BUSY);
    }

    private StoreException(String detail, @Nullable Throwable cause, ErrorCode localCode) {
        super(ErrorCode.BUSY, detail, cause);
        this.localCode = localCode;
    }

    /** For a failed {@code action}, such as "read" or "create". */
    public static StoreException failed(String action, String location, Throwable cause) {
        if (cause instanceof AccessDeniedException
                || (cause instanceof IOException
                        && UNWRITABLE.matcher(cause.toString()).find())) {
            return lasting(
                    action,
                    location,
                    cause,
                    ErrorCode.FORBIDDEN,
                    "Give this process's user the right to do so, on a writable mount.");
        }
        String remedy = isOutOfDescriptors(cause)
                ? "This process has too many files and connections open. Raise its limit (ulimit -n)"
                : "Check that the store is reachable, writable and has free space";
        return new StoreException(
                "Could not %s %s (%s). %s, then try again.".formatted(action, location, cause, remedy), cause);
    }

    private static boolean isOutOfDescriptors(@Nullable Throwable failure) {
        return failure != null
                && (failure.toString().contains("Too many open files") || isOutOfDescriptors(failure.getCause()));
    }

    /** For a refusal that this process would meet again, until someone follows the {@code remedy}. */
    public static StoreException lasting(
            String action, String location, Throwable cause, ErrorCode localCode, String remedy) {
        return new StoreException(
                "Could not %s %s (%s). %s".formatted(action, location, cause, remedy), cause, localCode);
    }

    /**
     * What a failure means to the one who started this process. A lasting refusal stays {@code busy} for a coordinator's
     * clients, whose own rights are in order, and whom another coordinator may serve.
     */
    public static ErrorCode localCodeOf(LedgerlineException failure) {
        for (Throwable cause = failure; failure.code() == ErrorCode.BUSY && cause != null; cause = cause.getCause()) {
            if (cause instanceof StoreException ofStore && ofStore.localCode != ErrorCode.BUSY) {
                return ofStore.localCode;
            }
        }
        return failure.code();
    }

    /** For an upload, whose name was meant to be unique. */
    public static StoreException taken(String location) {
        return new StoreException("Could not upload " + location + ", because it exists. Try again with a new name.");
    }

    /** For a create that was refused, and cannot tell whether it met itself. */
    public static StoreException vanished(String location) {
        return new StoreException(
                location + " was deleted while it was being created, so its writer is unknown. Try again.");
    }

    /** Whether the store has refused this process the right to make the call. */
    public boolean isDenied() {
        return detail().contains("Status Code: 403")
                || getCause() instanceof AccessDeniedException
                || detail().contains("Operation not permitted");
    }

    /** Whether the same call would be refused again, until someone acts. */
    public boolean isLasting() {
        return localCode != ErrorCode.BUSY || isDenied();
    }

    /** Whether the wait for the store was given up, so that another call would likely wait as long. */
    public boolean isUnanswered() {
        return getCause() instanceof NoAnswerException;
    }

    /** Whether the store has no room left, or no quota. */
    boolean isFull() {
        return tellsOfFullStore(this);
    }

    /** The same for a failure that quotes the store's. */
    public static boolean tellsOfFullStore(LedgerlineException failure) {
        return FULL.matcher(failure.detail()).find();
    }
}
