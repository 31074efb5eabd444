package dev.ledgerline.s3;

import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * S3 sends the status of a copy, a batch delete or an upload's completion before it knows the outcome, and then reports an
 * error inside a 200. This gives such an error the status that it would have had, so that it is judged like any other.
 */
final class LateErrors implements ExecutionInterceptor {
    @Override
    public Throwable modifyException(Context.FailedExecution context, ExecutionAttributes call) {
        return context.exception() instanceof S3Exception late && late.statusCode() == 200
                ? late.toBuilder().statusCode(statusOf(Refusals.codeOf(late))).build()
                : context.exception();
    }

    /** An unknown code may pass. */
    static int statusOf(@Nullable String code) {
        return switch (String.valueOf(code)) {
            case "AccessDenied", "InvalidRequest" -> 403;
            case "NoSuchKey", "NoSuchBucket" -> 404;
            case "PreconditionFailed" -> 412;
            case "SlowDown" -> 503;
            default -> 500;
        };
    }
}
