package dev.ledgerline.trino;

import com.google.common.base.Throwables;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.parquet.Hazards;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

/** Gives Ledgerline's failures error codes in Trino, such as {@code LEDGERLINE_VERSION_EXPIRED}. */
final class Failures {
    /** Beyond the ranges of Trino's own connectors. */
    private static final int FIRST_CODE = 0x4C4C_0000;

    private Failures() {}

    static <T> T translating(Supplier<T> work) {
        try {
            return work.get();
        } catch (LedgerlineException e) {
            throw translated(e);
        }
    }

    /** The errors of Trino's Parquet reader seldom name the file. */
    static <T> T reading(String location, Callable<T> work) {
        try {
            return work.call();
        } catch (Exception e) {
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                if (cause instanceof LedgerlineException known) {
                    throw translated(known);
                } else if (cause instanceof TrinoException limit
                        && limit.getErrorCode().getType() == ErrorType.INSUFFICIENT_RESOURCES) {
                    throw limit;
                }
            }
            throw new TrinoException(
                    StandardErrorCode.GENERIC_INTERNAL_ERROR,
                    "Trino cannot read %s (%s). %s".formatted(location, Throwables.getRootCause(e), Hazards.REMEDY),
                    e);
        }
    }

    /** Refuses a file. The problem is the rest of a sentence that starts with its name. */
    static LedgerlineException refusal(String location, String problem) {
        return LedgerlineException.badRequest(location + " " + problem + ". " + Hazards.REMEDY);
    }

    private static TrinoException translated(LedgerlineException failure) {
        int status = failure.code().status();
        ErrorCode code = new ErrorCode(
                FIRST_CODE + status,
                "LEDGERLINE_" + failure.code(),
                status < 500 ? ErrorType.USER_ERROR : ErrorType.EXTERNAL);
        return new TrinoException(() -> code, failure.detail(), failure);
    }
}
