package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.Json;
import dev.ledgerline.core.commit.StockAppend;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Problem;
import java.util.Map;

/**
 * Errors in the form that Iceberg's clients read. They choose an exception by its code and its type.
 *
 * @param ofCommit Spark deletes its files when a commit gets a code below 500, even for a token that was revoked after an
 *     earlier copy had landed. So only a final refusal has such a code in its body, whatever the reply's status is
 */
record IcebergErrors(boolean ofCommit) implements Problem.Format {
    static final String NO_SUCH_NAMESPACE = "There is no such namespace";

    @Override
    public String contentType() {
        return MediaTypes.JSON;
    }

    @Override
    public byte[] encode(Problem problem) {
        int code = ofCommit && !problem.detail().endsWith(StockAppend.FINAL) ? 500 : problem.status();
        return Json.toBytes(
                Map.of("error", Map.of("message", problem.detail(), "type", typeOf(problem), "code", code)));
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
