package dev.ledgerline.core.store;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.io.NoAnswerException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The store failed or did not answer. A write that fails so may have happened, or may still happen. */
public final class StoreException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    /** What the store's answer says of the failure. An object's name has no part in that. */
    public enum Kind {
        /** There is no answer to go by, only a text. */
        UNKNOWN,
        /** The store has refused this process the right to make the call. */
        DENIED,
        /** The store has no room left, or no quota. */
        FULL,
        OTHER
    }

    /** How Linux, macOS and S3 servers say so. The JDK gives an error's text alone. */
    private static final Pattern FULL =
            Pattern.compile("(?i)no space left|quota ?exceeded|StorageFull|Status Code: 507|exceeded.{0,20}quota");

    private final Kind kind;
    private final ErrorCode localCode;

    public StoreException(String detail) {
        this(detail, null);
    }

    public StoreException(String detail, @Nullable Throwable cause) {
        this(detail, cause, Kind.UNKNOWN, ErrorCode.BUSY);
    }

    public StoreException(String detail, @Nullable Throwable cause, Kind kind) {
        this(detail, cause, kind, ErrorCode.BUSY);
    }

    private StoreException(String detail, @Nullable Throwable cause, Kind kind, ErrorCode localCode) {
        super(ErrorCode.BUSY, detail, cause);
        this.kind = kind;
        this.localCode = localCode;
    }

    /** For a failed {@code action}, such as "read" or "create", in a file system. */
    public static StoreException failed(String action, String location, Throwable cause) {
        String reason = reasonOf(cause);
        boolean isDenied = cause instanceof AccessDeniedException || reason.contains("Operation not permitted");
        if (isDenied || reason.contains("Read-only file system")) {
            return lasting(
                    action,
                    location,
                    cause,
                    isDenied ? Kind.DENIED : Kind.OTHER,
                    ErrorCode.FORBIDDEN,
                    "Give this process's user the right to do so, on a writable mount.");
        }
        return passing(action, location, cause, saysFull(reason) ? Kind.FULL : Kind.OTHER);
    }

    /** The system's own words, without the file's name. */
    private static String reasonOf(Throwable failure) {
        Throwable cause =
                failure instanceof UncheckedIOException wrapper ? Objects.requireNonNull(wrapper.getCause()) : failure;
        return String.valueOf(cause instanceof FileSystemException named ? named.getReason() : cause.getMessage());
    }

    /** Whether a system's or a server's words tell of a full store. */
    public static boolean saysFull(String reason) {
        return FULL.matcher(reason).find();
    }

    /** For a failure that may end by itself. */
    public static StoreException passing(String action, String location, Throwable cause, Kind kind) {
        String remedy = isOutOfDescriptors(cause)
                ? "This process has too many files and connections open. Raise its limit (ulimit -n)"
                : "Check that the store is reachable, writable and has free space";
        return new StoreException(
                "Could not %s %s (%s). %s, then try again.".formatted(action, location, cause, remedy), cause, kind);
    }

    private static boolean isOutOfDescriptors(@Nullable Throwable failure) {
        return failure != null
                && (failure.toString().contains("Too many open files") || isOutOfDescriptors(failure.getCause()));
    }

    /** For a refusal that this process would meet again, until someone follows the {@code remedy}. */
    public static StoreException lasting(
            String action, String location, Throwable cause, Kind kind, ErrorCode localCode, String remedy) {
        return new StoreException(
                "Could not %s %s (%s). %s".formatted(action, location, cause, remedy), cause, kind, localCode);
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
        return new StoreException(
                "Could not upload " + location + ", because it exists. Try again with a new name.", null, Kind.OTHER);
    }

    /** For a create that was refused, and cannot tell whether it met itself. */
    public static StoreException vanished(String location) {
        return new StoreException(
                location + " was deleted while it was being created, so its writer is unknown. Try again.",
                null,
                Kind.OTHER);
    }

    public boolean isDenied() {
        return kind == Kind.DENIED || (getCause() instanceof StoreException first && first.isDenied());
    }

    /** Whether the same call would be refused again, until someone acts. */
    public boolean isLasting() {
        return localCode != ErrorCode.BUSY || isDenied();
    }

    /** Whether the wait for the store was given up, so that another call would likely wait as long. */
    public boolean isUnanswered() {
        return getCause() instanceof NoAnswerException;
    }

    /** Whether it stems from a store that is {@link Kind#FULL}. Of another process's failure, only the text has come here. */
    public static boolean tellsOfFullStore(LedgerlineException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof StoreException own && own.kind != Kind.UNKNOWN) {
                return own.kind == Kind.FULL;
            }
        }
        return saysFull(failure.detail());
    }
}
