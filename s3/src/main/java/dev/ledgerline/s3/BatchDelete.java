package dev.ledgerline.s3;

import dev.ledgerline.s3.Bucket.Deleted;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** What the attempts at one {@code DeleteObjects} have done. Its status is 200 whatever became of each key. */
final class BatchDelete {
    /** The object that was meant is not there, though another may have its key. */
    private static final Set<String> ALREADY_GONE =
            Set.of("NoSuchVersion", "NoSuchKey", "PreconditionFailed", "412 Precondition Failed");

    private final boolean canExpire;
    private List<ObjectIdentifier> left;
    private boolean marked;
    private int unanswered;

    BatchDelete(List<ObjectIdentifier> objects, boolean canExpire) {
        this.canExpire = canExpire;
        this.left = objects.stream().distinct().toList();
    }

    int keysLeft() {
        return left.size();
    }

    /** Sends the keys that are left, and fails if some are left again. */
    Deleted attempt(Function<List<ObjectIdentifier>, DeleteObjectsResponse> request) {
        unanswered++;
        DeleteObjectsResponse reply;
        try {
            reply = request.apply(left);
        } catch (S3Exception refusal) {
            if (canExpire && ExpiringSignature.hasExpired(refusal.getMessage())) {
                return new Deleted(marked, --unanswered == 0, true);
            }
            unanswered -= Attempts.isSlowDown(refusal) ? 1 : 0;
            throw refusal;
        }
        if (reply.deleted().size() + reply.errors().size() < left.size()) {
            throw SdkClientException.create("The reply to a delete does not tell of every key.");
        }
        unanswered--;
        marked |= reply.deleted().stream().anyMatch(one -> Boolean.TRUE.equals(one.deleteMarker()));
        List<S3Error> failed = reply.errors().stream()
                .filter(error -> !ALREADY_GONE.contains(String.valueOf(error.code()))
                        && !Bucket.isImpossibleName(asRefusal(error)))
                .toList();
        boolean expired = canExpire && failed.stream().map(S3Error::message).anyMatch(ExpiringSignature::hasExpired);
        if (failed.isEmpty() || expired) {
            return new Deleted(marked, unanswered == 0, expired);
        }
        Set<String> keys = failed.stream().map(S3Error::key).collect(Collectors.toSet());
        List<ObjectIdentifier> again =
                left.stream().filter(object -> keys.contains(object.key())).toList();
        if (again.stream().map(ObjectIdentifier::key).distinct().count() == keys.size()) {
            left = again;
        }
        // A key that is refused for good must not end the attempts at the others.
        List<S3Exception> refusals = failed.stream().map(BatchDelete::asRefusal).toList();
        throw refusals.stream().filter(Attempts::mayPass).findFirst().orElse(refusals.get(0));
    }

    private static S3Exception asRefusal(S3Error error) {
        int status =
                switch (String.valueOf(error.code())) {
                    case "AccessDenied", "InvalidRequest" -> 403;
                    case "SlowDown" -> 503;
                    default -> 500;
                };
        return (S3Exception) S3Exception.builder()
                .statusCode(status)
                .awsErrorDetails(AwsErrorDetails.builder()
                        .errorCode(error.code())
                        .errorMessage(error.toString())
                        .build())
                .build();
    }
}
