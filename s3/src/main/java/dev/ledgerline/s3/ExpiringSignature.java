package dev.ledgerline.s3;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignerProperty;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.services.s3.auth.scheme.S3AuthSchemeProvider;

/**
 * Presigns requests as of a moment that has passed, so that the server refuses them soon after it, wherever they are held
 * up. The SDK's presigner does not take {@code DeleteObjects}.
 *
 * @param from by the server's clock
 */
record ExpiringSignature(Instant from) {
    /** Long enough for a check and a delete. The first table of a store waits as long. */
    static final Duration LASTS = Duration.ofSeconds(4);

    private static final SignerProperty<Instant> FROM = SignerProperty.create(ExpiringSignature.class, "From");

    /** The code is that of any other denial. */
    static boolean hasExpired(@Nullable String refusal) {
        return refusal != null && refusal.contains("Request has expired");
    }

    /** For a client that has the {@link Scheme}. */
    AwsRequestOverrideConfiguration addTo(AwsRequestOverrideConfiguration settings) {
        S3AuthSchemeProvider dated =
                request -> S3AuthSchemeProvider.defaultProvider().resolveAuthScheme(request).stream()
                        .map(option ->
                                option.toBuilder().putSignerProperty(FROM, from).build())
                        .toList();
        return settings.toBuilder()
                .addPlugin(client -> ((S3ServiceClientConfiguration.Builder) client).authSchemeProvider(dated))
                .build();
    }

    /** Signs all other requests as usual. A scheme that one request brought along would stay in the client. */
    static final class Scheme implements AwsV4AuthScheme, AwsV4HttpSigner {
        private final AwsV4HttpSigner usual = AwsV4HttpSigner.create();

        @Override
        public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
            Instant from = request.property(FROM);
            if (from == null) {
                return usual.sign(request);
            }
            // A presigned request has no hash of its body, for which the signed Content-MD5 stands.
            SignedRequest signed = usual.sign(request.toBuilder()
                    .payload(null)
                    .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(CHECKSUM_ALGORITHM, null)
                    .putProperty(AUTH_LOCATION, AuthLocation.QUERY_STRING)
                    .putProperty(EXPIRATION_DURATION, LASTS)
                    .putProperty(SIGNING_CLOCK, Clock.fixed(from, ZoneOffset.UTC))
                    .build());
            return signed.toBuilder().payload(request.payload().orElse(null)).build();
        }

        @Override
        public CompletableFuture<AsyncSignedRequest> signAsync(
                AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
            return usual.signAsync(request);
        }

        @Override
        public String schemeId() {
            return SCHEME_ID;
        }

        @Override
        public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
            return providers.identityProvider(AwsCredentialsIdentity.class);
        }

        @Override
        public AwsV4HttpSigner signer() {
            return this;
        }
    }
}
