package dev.ledgerline.s3;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SelectedAuthScheme;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.interceptor.SdkInternalExecutionAttribute;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.Identity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * A request as the SDK has sent it, with the endpoint, credentials and signer that it chose. Requests
 * of its kind are made after it, and bear its date, which S3 accepts for minutes.
 *
 * @param common with the path up to the key, and without what belongs to the one request
 */
record Precedent(SdkHttpClient http, SdkHttpRequest common, SelectedAuthScheme<?> scheme, Clock date) {
    /** A call that has this attribute tells it of its request. */
    static final ExecutionAttribute<Keeper> KEEPER = new ExecutionAttribute<>("LedgerlinePrecedent");

    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");
    private static final List<String> OWN_HEADERS = List.of(
            "Authorization",
            "x-amz-content-sha256",
            "amz-sdk-invocation-id",
            "amz-sdk-request",
            "Content-Length",
            "Content-MD5",
            "Expect",
            "Range");

    record Keeper(String key, Consumer<Precedent> place) {}

    /** For a client that sends its requests through {@code http}. */
    static ExecutionInterceptor capturing(SdkHttpClient http) {
        return new ExecutionInterceptor() {
            @Override
            public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes call) {
                call.getOptionalAttribute(KEEPER).ifPresent(keeper -> of(http, context.httpRequest(), keeper.key, call)
                        .ifPresent(keeper.place));
            }
        };
    }

    private static Optional<Precedent> of(
            SdkHttpClient http, SdkHttpRequest sent, String key, ExecutionAttributes call) {
        String path = sent.encodedPath();
        String ownPath = SdkHttpUtils.urlEncodeIgnoreSlashes(key);
        if (!key.isEmpty() && !path.endsWith("/" + ownPath)) {
            return Optional.empty();
        }
        SdkHttpRequest.Builder common =
                sent.toBuilder().encodedPath(path.substring(0, path.length() - ownPath.length()));
        if (key.isEmpty()) {
            common.clearQueryParameters();
        }
        OWN_HEADERS.forEach(common::removeHeader);
        return sent.firstMatchingHeader("X-Amz-Date")
                .map(date -> new Precedent(
                        http,
                        common.build(),
                        call.getAttribute(SdkInternalExecutionAttribute.SELECTED_AUTH_SCHEME),
                        Clock.fixed(DATE.parse(date, Instant::from), ZoneOffset.UTC)));
    }

    HttpExecuteRequest signedFor(DirectCalls.Call call) {
        SdkHttpRequest.Builder request =
                common.toBuilder().encodedPath(common.encodedPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(call.key()));
        call.query().forEach(request::putRawQueryParameter);
        call.headers().forEach(request::putHeader);
        SignedRequest signed = sign(scheme, request.build(), call.body());
        return HttpExecuteRequest.builder()
                .request(signed.request())
                .contentStreamProvider(signed.payload().orElse(null))
                .build();
    }

    private <T extends Identity> SignedRequest sign(
            SelectedAuthScheme<T> chosen, SdkHttpRequest request, @Nullable ContentStreamProvider body) {
        SignRequest.Builder<T> signing =
                SignRequest.builder(chosen.identity().join()).request(request).payload(body);
        chosen.authSchemeOption().forEachSignerProperty(signing::putProperty);
        return chosen.signer()
                .sign(signing.putProperty(HttpSigner.SIGNING_CLOCK, date).build());
    }
}
