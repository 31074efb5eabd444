package dev.ledgerline.core.store;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import org.jspecify.annotations.Nullable;

/** A stored object is missing, short or damaged. */
public final class CorruptException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    private final String objectName;
    private final String problem;

    /**
     * @param objectName as the reader named it, relative to the store that it asked
     * @param problem what is wrong, such as "a block's checksum does not match"
     */
    public CorruptException(String objectName, String problem) {
        this(objectName, problem, null);
    }

    public CorruptException(String objectName, String problem, @Nullable Throwable cause) {
        super(
                ErrorCode.CORRUPT,
                "The stored object " + objectName + " is damaged: " + problem
                        + ". Put it back from a copy, or replace the table with `ledgerline recover --replace`.",
                cause);
        this.objectName = objectName;
        this.problem = problem;
    }

    public static CorruptException missing(String objectName) {
        return new CorruptException(objectName, "it is missing");
    }

    public static CorruptException shorterThan(String objectName, long bytes) {
        return new CorruptException(objectName, "it is shorter than " + bytes + " bytes");
    }

    public static CorruptException oversized(String objectName, long bytes) {
        return new CorruptException(objectName, "it has " + bytes + " bytes, far more than any object of its kind");
    }

    public String objectName() {
        return objectName;
    }

    /** The same failure, for a reader that knows the object by another name. */
    public CorruptException renamed(String name) {
        return new CorruptException(name, problem, getCause());
    }
}
