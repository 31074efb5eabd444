package dev.ledgerline.s3;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.store.StoreException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Tells the failures of a request that waiting will not end from the others, and names the remedy for each. */
final class Refusals {
    /** A chain of credential providers keeps only the text of their failures. */
    private static final String NO_CREDENTIALS = "Unable to load credentials from any of the providers";

    private static final Pattern ISSUER_IS_UNWELL =
            Pattern.compile("Unable to execute HTTP request|Status Code: (5..|429)|Rate exceeded|Failed to load"
                    + " credentials from metadata service");

    private static final String CREDENTIALS = "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or AWS_PROFILE, or renew"
            + " them, as with 'aws sso login'.";

    private record Remedy(ErrorCode code, String text) {}

    private Refusals() {}

    /** For the last failure of a request that is given up. */
    static StoreException explain(String action, String location, RuntimeException failure) {
        StoreException passing = StoreException.failed(action, location, failure);
        // Some servers answer 400 or 403 when a quota is used up.
        Remedy remedy = StoreException.tellsOfFullStore(passing) ? null : remedyFor(action, failure);
        return remedy == null ? passing : StoreException.lasting(action, location, failure, remedy.code, remedy.text);
    }

    private static @Nullable Remedy remedyFor(String action, RuntimeException failure) {
        if (failure instanceof S3Exception refusal) {
            return remedyFor(action, refusal);
        }
        String text = String.valueOf(failure.getMessage());
        return failure instanceof SdkClientException
                        && text.contains(NO_CREDENTIALS)
                        && !ISSUER_IS_UNWELL.matcher(text).find()
                ? new Remedy(ErrorCode.UNAUTHORIZED, "There are no credentials for S3. " + CREDENTIALS)
                : null;
    }

    /** Empty if the answer has none. */
    static String codeOf(S3Exception refusal) {
        return refusal.awsErrorDetails() == null
                ? ""
                : Objects.requireNonNullElse(refusal.awsErrorDetails().errorCode(), "");
    }

    private static @Nullable Remedy remedyFor(String action, S3Exception refusal) {
        String code = codeOf(refusal);
        return switch (code) {
            case "InvalidAccessKeyId",
                    "SignatureDoesNotMatch",
                    "ExpiredToken",
                    "InvalidToken",
                    "TokenRefreshRequired" ->
                new Remedy(ErrorCode.UNAUTHORIZED, "S3 does not accept this process's credentials. " + CREDENTIALS);
            case "RequestTimeTooSkewed" -> new Remedy(ErrorCode.UNAUTHORIZED, "Set this machine's clock right.");
            case "NoSuchBucket" -> new Remedy(ErrorCode.BAD_REQUEST, "Check the bucket's name, or create it.");
            case "PermanentRedirect", "AuthorizationHeaderMalformed", "IllegalLocationConstraintException" ->
                new Remedy(ErrorCode.BAD_REQUEST, "Set AWS_REGION to the bucket's region.");
            default -> Attempts.mayPass(refusal) ? null : remedyFor(action, refusal.statusCode(), code);
        };
    }

    /** A status without S3's code may be a passing answer of something on the way, unless it is about rights. */
    private static @Nullable Remedy remedyFor(String action, int status, String code) {
        if (code.startsWith("KMS.")) {
            return new Remedy(
                    ErrorCode.FORBIDDEN,
                    "Check that the KMS key exists and is enabled, and grant kms:GenerateDataKey and kms:Decrypt.");
        }
        if (status == 401 || status == 403) {
            return new Remedy(ErrorCode.FORBIDDEN, "Grant this process's credentials " + rightsFor(action) + ".");
        }
        return code.isEmpty() || status == 507 || status == 404
                ? null
                : new Remedy(
                        ErrorCode.BAD_REQUEST,
                        "The server does not take such a request. Check AWS_ENDPOINT_URL, AWS_REGION and "
                                + Encryption.KIND_VARIABLE + ".");
    }

    private static String rightsFor(String action) {
        return switch (action) {
            case "create" -> "s3:PutObject. If the bucket's policy demands encryption, set " + Encryption.KIND_VARIABLE;
            case "write" ->
                "s3:PutObject without a condition. The log's objects are sent without If-None-Match, so a bucket"
                        + " policy that enforces conditional writes (s3:if-none-match) must leave out the store's prefix";
            case "read" -> "s3:GetObject and s3:ListBucket";
            case "list" -> "s3:ListBucket";
            case "delete", "delete from" -> "s3:DeleteObject, also for deletes without If-Match";
            default -> "the right to do so";
        };
    }
}
