package dev.ledgerline.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PositionException;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** Why a request failed. A position is given if the one that it stated is the reason. */
public record Problem(
        int status,
        ErrorCode code,
        String detail,
        @Nullable Long currentVersion,
        @Nullable String position) {
    /** Details quote what the client sent, which may be long. */
    private static final int MAX_DETAIL_LENGTH = 2_000;

    /** How a family of routes spells its errors. */
    public interface Format {
        String contentType();

        byte[] encode(Problem problem);
    }

    /** RFC 9457. */
    public static final Format PROBLEM_JSON = new Format() {
        @Override
        public String contentType() {
            return "application/problem+json";
        }

        @Override
        public byte[] encode(Problem problem) {
            String title = HttpStatus.getMessage(problem.status);
            return Json.toBytes(new Body(
                    title,
                    problem.status,
                    problem.code.wireName(),
                    problem.detail,
                    problem.currentVersion,
                    problem.position));
        }
    };

    public Problem {
        if (detail.length() > MAX_DETAIL_LENGTH) {
            int half = MAX_DETAIL_LENGTH / 2;
            detail = detail.substring(0, half) + " ... " + detail.substring(detail.length() - half);
        }
    }

    static Problem of(ErrorCode code, String detail) {
        return new Problem(code.status(), code, detail, null, null);
    }

    static Problem of(Throwable failure) {
        if (failure instanceof LedgerlineException known) {
            Long version =
                    known.currentVersion().isPresent() ? known.currentVersion().getAsLong() : null;
            String position = known instanceof PositionException refusal
                    ? refusal.reason().wireName()
                    : null;
            return new Problem(known.code().status(), known.code(), known.detail(), version, position);
        }
        return of(
                ErrorCode.INTERNAL,
                "The coordinator failed with " + failure.getClass().getSimpleName() + "; its log has the cause. "
                        + "Repeat a commit with the same Idempotency-Key to learn whether it happened.");
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Body(
            String title,
            int status,
            String code,
            String detail,
            @Nullable Long currentVersion,
            @Nullable String position) {}
}
