package dev.ledgerline.s3;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sends a bucket's most frequent requests after a {@link Precedent}, since the SDK takes several times as long to build one
 * as to send it. It knows only the usual replies. After any other the SDK makes the request again and says what is wrong, so
 * each must be harmless to repeat. No answer is ever kept. Thread-safe.
 */
final class DirectCalls {
    private static final Duration PRECEDENT_LASTS = Duration.ofSeconds(5);
    private static final int MOST_SIGNED_READS = 128;
    private static final int LONGEST_REFUSAL_BYTES = 8 << 10;
    private static final Pattern CODE = Pattern.compile("<Code>([^<]*)</Code>");

    /**
     * @param key empty for a request about the bucket
     * @param body gives the same bytes every time
     */
    record Call(
            SdkHttpMethod method,
            String key,
            Map<String, String> query,
            Map<String, String> headers,
            @Nullable ContentStreamProvider body) {
        private Kind kind() {
            return new Kind(method, key.isEmpty());
        }
    }

    private record Kind(SdkHttpMethod method, boolean isAboutBucket) {}

    interface Reader<T> {
        /** Null for a reply that it does not know. */
        @Nullable
        T read(SdkHttpResponse head, InputStream body) throws IOException;
    }

    /** Most reads ask about the same few objects, to prove a state current, and so need no new signature either. */
    private record Known(Precedent precedent, Cache<Call, HttpExecuteRequest> signedReads) {
        Known(Precedent precedent) {
            this(
                    precedent,
                    Caffeine.newBuilder()
                            .maximumSize(MOST_SIGNED_READS)
                            .executor(Runnable::run)
                            .build());
        }

        HttpExecuteRequest signed(Call call) {
            return call.body == null ? signedReads.get(call, precedent::signedFor) : precedent.signedFor(call);
        }
    }

    private final Cache<Kind, Known> known = Caffeine.newBuilder()
            .expireAfterWrite(PRECEDENT_LASTS)
            .executor(Runnable::run)
            .build();
    private final ScheduledExecutorService timer;

    DirectCalls(ScheduledExecutorService timer) {
        this.timer = timer;
    }

    /** @param bySdk makes the same request. All of one {@link Kind} differ only in what a {@link Call} says */
    <T> T send(
            Call call,
            AwsRequestOverrideConfiguration timeout,
            Reader<T> reader,
            Function<AwsRequestOverrideConfiguration, T> bySdk) {
        Known like = Thread.currentThread().isInterrupted() ? null : known.getIfPresent(call.kind());
        T answer = like == null
                ? null
                : send(like, call, timeout.apiCallAttemptTimeout().orElseThrow(), reader);
        if (answer != null) {
            return answer;
        }
        List<Precedent> sent = new ArrayList<>();
        answer = bySdk.apply(timeout.toBuilder()
                .putExecutionAttribute(Precedent.KEEPER, new Precedent.Keeper(call.key, sent::add))
                .build());
        sent.forEach(accepted -> known.put(call.kind(), new Known(accepted)));
        return answer;
    }

    private <T> @Nullable T send(Known like, Call call, Duration timeout, Reader<T> reader) {
        ExecutableHttpRequest request = like.precedent.http().prepareRequest(like.signed(call));
        Future<?> deadline = timer.schedule(request::abort, timeout.toMillis(), TimeUnit.MILLISECONDS);
        try {
            HttpExecuteResponse reply = request.call();
            SdkHttpResponse head = reply.httpResponse();
            try (InputStream body = reply.responseBody().orElseGet(AbortableInputStream::createEmpty)) {
                T answer = reader.read(head, body);
                if (answer == null) {
                    known.invalidate(call.kind());
                    throwIfUnavailable(head, body);
                }
                return answer;
            }
        } catch (IOException failure) {
            throw SdkClientException.create("Unable to execute HTTP request: " + failure.getMessage(), failure);
        } finally {
            deadline.cancel(false);
        }
    }

    /** A store that asks for fewer requests must not get another at once. */
    private static void throwIfUnavailable(SdkHttpResponse head, InputStream body) throws IOException {
        if (head.statusCode() == 503 || head.statusCode() == 429) {
            String code = codeIn(body);
            throw S3Exception.builder()
                    .statusCode(head.statusCode())
                    .message(code)
                    .awsErrorDetails(AwsErrorDetails.builder()
                            .errorCode(code)
                            .sdkHttpResponse(head)
                            .build())
                    .build();
        }
    }

    /** Empty if the refusal has none. */
    static String codeIn(InputStream refusal) throws IOException {
        Matcher code = CODE.matcher(new String(refusal.readNBytes(LONGEST_REFUSAL_BYTES), StandardCharsets.UTF_8));
        return code.find() ? code.group(1) : "";
    }
}
