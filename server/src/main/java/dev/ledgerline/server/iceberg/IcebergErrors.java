package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.write.commit.StockAppend;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Problem;
import java.util.Map;

/**
 * Errors in the form that Iceberg's clients read. They choose an exception by its code and its type.
 *
 * @param ofCommit Spark deletes its files when a commit gets one of the usual codes below 500, though an earlier request may
 *     have committed them. So whatever the reply's status is, its body names an exception after which Java's writers keep them
 */
record IcebergErrors(boolean ofCommit) implements Problem.Format {
    static final String NO_SUCH_NAMESPACE = "There is no such namespace";

    @Override
    public String contentType() {
        return MediaTypes.JSON;
    }

    @Override
    public byte[] encode(Problem problem) {
        if (!ofCommit) {
            return encode(problem, typeOf(problem), problem.status());
        }
        // A conflict often means that the rows have landed under another key.
        return problem.detail().endsWith(StockAppend.FINAL) && problem.code() != ErrorCode.CONFLICT
                ? encode(problem, "IllegalArgumentException", 400)
                : encode(problem, typeOf(problem), 500);
    }

    private static byte[] encode(Problem problem, String type, int code) {
        return Json.toBytes(Map.of("error", Map.of("message", problem.detail(), "type", type, "code", code)));
    }

    private static String typeOf(Problem problem) {
        return switch (problem.code()) {
            case NOT_FOUND ->
                problem.detail().startsWith(NO_SUCH_NAMESPACE) ? "NoSuchNamespaceException" : "NoSuchTableException";
            case UNAUTHORIZED -> "NotAuthorizedException";
            case FORBIDDEN -> "ForbiddenException";
            case CONFLICT -> "CommitFailedException";
            case OUTCOME_UNKNOWN -> "CommitStateUnknownException";
            case BUSY -> "ServiceUnavailableException";
            default -> problem.status() < 500 ? "BadRequestException" : "InternalServerError";
        };
    }
}
