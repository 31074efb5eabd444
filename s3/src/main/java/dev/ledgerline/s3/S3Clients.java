package dev.ledgerline.s3;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** The process's SDK clients: one for each endpoint and region, kept for as long as the process lives. */
final class S3Clients {
    /** More than the I/O scheduler uses, so that calls queue there, by class, and never in this pool. */
    static final int MOST_CONNECTIONS = 192;

    /** Below this, asking before sending costs a round trip and saves nothing. */
    private static final long EXPECT_CONTINUE_FROM_BYTES = 4 << 20;

    private static final List<String> CREDENTIAL_PROPERTIES = List.of(
            ProfileProperty.AWS_ACCESS_KEY_ID,
            ProfileProperty.ROLE_ARN,
            ProfileProperty.SSO_ACCOUNT_ID,
            ProfileProperty.LOGIN_SESSION,
            ProfileProperty.CREDENTIAL_PROCESS);

    private record Target(Optional<String> endpoint, Optional<String> region) {}

    private static final Map<Target, S3Client> CLIENTS = new ConcurrentHashMap<>();

    private S3Clients() {}

    static S3Client fromEnvironment() {
        Optional<String> endpoint = firstSet(
                System.getProperty("aws.endpointUrlS3"),
                System.getProperty("aws.endpointUrl"),
                System.getenv("AWS_ENDPOINT_URL_S3"),
                System.getenv("AWS_ENDPOINT_URL"));
        Optional<String> region = firstSet(
                System.getProperty("aws.region"), System.getenv("AWS_REGION"), System.getenv("AWS_DEFAULT_REGION"));
        return CLIENTS.computeIfAbsent(new Target(endpoint, region), S3Clients::build);
    }

    /** Everything but where to connect, and as whom. */
    static S3ClientBuilder builder(Optional<Encryption> encryption) {
        return builder(encryption, InetAddress::getAllByName);
    }

    static S3ClientBuilder builder(Optional<Encryption> encryption, SpreadingHttpClient.Resolver resolver) {
        Apache5HttpClient.Builder connections = Apache5HttpClient.builder()
                .maxConnections(MOST_CONNECTIONS)
                .connectionTimeout(Duration.ofSeconds(2))
                .socketTimeout(Duration.ofSeconds(15))
                .connectionMaxIdleTime(Duration.ofSeconds(5));
        // A proxy chooses the address itself.
        SdkHttpClient http = ProxyConfiguration.builder().build().host() == null
                ? new SpreadingHttpClient(connections, resolver)
                : connections.build();
        return S3Client.builder()
                .httpClient(http)
                .putAuthScheme(new ExpiringSignature.Scheme())
                .overrideConfiguration(settings -> {
                    // A retry inside the SDK would hide that a refused create may have met its own first attempt.
                    settings.retryStrategy(AwsRetryStrategy.doNotRetry());
                    settings.addExecutionInterceptor(new SharedXmlParsers());
                    settings.addExecutionInterceptor(Precedent.capturing(http));
                    encryption.ifPresent(settings::addExecutionInterceptor);
                })
                // Many S3 servers other than Amazon's reject trailing checksums, and want Content-MD5 on deletes.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .addPlugin(LegacyMd5Plugin.create())
                .serviceConfiguration(s3 ->
                        s3.chunkedEncodingEnabled(false).expectContinueThresholdInBytes(EXPECT_CONTINUE_FROM_BYTES));
    }

    private static S3Client build(Target target) {
        try {
            S3ClientBuilder builder = builder(Encryption.from(System.getenv()));
            credentialsUpToProfile().ifPresent(builder::credentialsProvider);
            // A server of one's own seldom has a region, or a host name for each bucket.
            target.endpoint().ifPresent(url -> builder.endpointOverride(URI.create(url))
                    .forcePathStyle(true)
                    .region(Region.US_EAST_1));
            target.region().map(Region::of).ifPresent(builder::region);
            return builder.build();
        } catch (SdkClientException | IllegalArgumentException | NullPointerException failure) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    "S3 is not set up. Set AWS_REGION for Amazon S3, or AWS_ENDPOINT_URL (such as http://host:9000) for"
                            + " another server. The SDK says: " + failure.getMessage(),
                    failure);
        }
    }

    /**
     * The SDK's chain goes on when a profile fails, so one whose login has ended would act as the machine's role. Where the
     * profile names credentials, this chain ends with it, as that of Amazon's command line does.
     */
    private static Optional<AwsCredentialsProvider> credentialsUpToProfile() {
        // Like the SDK's own, it reads the files again when keys in them are rotated.
        ProfileFileSupplier files = ProfileFileSupplier.defaultSupplier();
        return files.get()
                .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
                .filter(profile -> CREDENTIAL_PROPERTIES.stream().anyMatch(profile.properties()::containsKey))
                .map(unused -> AwsCredentialsProviderChain.of(
                        SystemPropertyCredentialsProvider.create(),
                        EnvironmentVariableCredentialsProvider.create(),
                        WebIdentityTokenFileCredentialsProvider.create(),
                        ProfileCredentialsProvider.builder().profileFile(files).build()));
    }

    private static Optional<String> firstSet(String... values) {
        return Stream.of(values)
                .filter(Objects::nonNull)
                .filter(value -> !value.isBlank())
                .findFirst();
    }
}
