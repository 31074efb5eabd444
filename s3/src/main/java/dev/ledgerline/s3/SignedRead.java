package dev.ledgerline.s3;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * A GET as the SDK has built and signed it, which S3 accepts for minutes. Most reads ask about the same few objects, to
 * prove a state current, and building one costs several times as much as sending it. No answer is ever kept.
 */
record SignedRead(SdkHttpClient http, SdkHttpRequest request) {
    /** A call that has this attribute gives it its request. */
    static final ExecutionAttribute<Consumer<SignedRead>> KEEPER = new ExecutionAttribute<>("LedgerlineSignedRead");

    private static final int LONGEST_REFUSAL_BYTES = 8 << 10;

    /** For a client that sends its requests through {@code http}. */
    static ExecutionInterceptor capturing(SdkHttpClient http) {
        return new ExecutionInterceptor() {
            @Override
            public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes call) {
                call.getOptionalAttribute(KEEPER)
                        .ifPresent(keeper -> keeper.accept(new SignedRead(http, context.httpRequest())));
            }
        };
    }

    /**
     * Sends it again. Empty if there is no such object.
     *
     * @param otherwise for any other answer, such as that the credentials have expired
     */
    <T> Optional<T> repeat(
            ScheduledExecutorService timer,
            Duration timeout,
            Body.ReplyReader<T> reader,
            Supplier<Optional<T>> otherwise) {
        ExecutableHttpRequest call = http.prepareRequest(
                HttpExecuteRequest.builder().request(request).build());
        Future<?> deadline = timer.schedule(call::abort, timeout.toMillis(), TimeUnit.MILLISECONDS);
        try {
            HttpExecuteResponse reply = call.call();
            SdkHttpResponse head = reply.httpResponse();
            try (InputStream body = reply.responseBody().orElseGet(AbortableInputStream::createEmpty)) {
                if (head.statusCode() == 200 || head.statusCode() == 206) {
                    return Optional.of(reader.read(head, body));
                } else if (head.statusCode() == 404 && saysNoSuchKey(body)) {
                    return Optional.empty();
                }
            }
        } catch (IOException failure) {
            throw SdkClientException.create("Unable to execute HTTP request: " + failure.getMessage(), failure);
        } finally {
            deadline.cancel(false);
        }
        return otherwise.get();
    }

    private static boolean saysNoSuchKey(InputStream refusal) throws IOException {
        return new String(refusal.readNBytes(LONGEST_REFUSAL_BYTES), StandardCharsets.UTF_8)
                .contains("<Code>NoSuchKey</Code>");
    }
}
