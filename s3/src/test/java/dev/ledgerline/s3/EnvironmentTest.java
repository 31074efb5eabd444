package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a process takes from its environment and its user's files: credentials and encryption. */
class EnvironmentTest {
    private static final String FAR = "2099-01-01T00:00:00Z";
    private static final String PAST = "2020-01-01T00:00:00Z";

    private MockAmazon amazon;

    @BeforeEach
    void start(@TempDir Path home) throws IOException {
        amazon = new MockAmazon(home);
        amazon.write(".aws/config", """
                [profile analyst]
                sso_session = firm
                sso_account_id = 000000000000
                sso_role_name = Analyst
                [sso-session firm]
                sso_region = eu-west-1
                sso_start_url = %s/start
                [profile deputy]
                role_arn = arn:aws:iam::000000000000:role/Deputy
                source_profile = analyst
                [profile console]
                login_session = someone
                [profile regional]
                region = eu-west-1
                """.formatted(amazon.url()));
    }

    @AfterEach
    void stop() {
        amazon.close();
    }

    @ParameterizedTest
    @CsvSource({
        "analyst, " + FAR + ", sso-cached",
        "analyst, " + PAST + ", sso-renewed",
        "deputy, " + FAR + ", AssumeRole"
    })
    void aProfileSignsInBySso(String profile, String loginEnds, String key) throws Exception {
        logInBySso(loginEnds);

        assertWritesAs(key, onAMachineWithARole(profile));
    }

    @Test
    void aProfileUsesALoginToTheConsole() throws Exception {
        amazon.write(".aws/login/cache/" + digest("SHA-256", "someone") + ".json", """
                {"accessToken": {"accessKeyId": "console", "secretAccessKey": "s", "sessionToken": "t",
                 "accountId": "000000000000", "expiresAt": "%s"},
                 "tokenType": "aws_sigv4", "refreshToken": "r", "clientId": "c", "dpopKey": "unused"}""".formatted(FAR));

        assertWritesAs("console", onAMachineWithARole("console"));
    }

    @Test
    void aProfileWithoutCredentialsLeavesThemToTheMachine() throws Exception {
        assertWritesAs("machine", onAMachineWithARole("regional"));
    }

    @Test
    void aProfileWhoseLoginHasEndedDoesNotActAsTheMachine() throws Exception {
        logInBySso(FAR);
        amazon.portalStatus = 401;

        assertThat(amazon.runWriter(onAMachineWithARole("analyst"))).contains("UNAUTHORIZED: ", "aws sso login");
        assertThat(amazon.s3Requests).isEmpty();
    }

    @Test
    void aPortalThatIsUnwellIsWorthAnotherTry() throws Exception {
        logInBySso(FAR);
        amazon.portalStatus = 500;

        assertThat(amazon.runWriter(onAMachineWithARole("analyst"))).contains("BUSY: ");
    }

    @Test
    void eachRequestThatBeginsAnObjectAsksForEncryptionAndNoOtherDoes() throws Exception {
        assertWritesAs(
                "static",
                Map.of(
                        "AWS_ACCESS_KEY_ID", "static",
                        "AWS_SECRET_ACCESS_KEY", "made-up",
                        "LEDGERLINE_S3_SSE_KMS_KEY_ID", "alias/freight"));

        assertThat(amazon.s3Requests).anyMatch(request -> request.target().endsWith("?uploads"));
        assertThat(amazon.s3Requests).allSatisfy(request -> {
            boolean begins = !request.target().contains("uploadId");
            assertThat(request.headers().getFirst("x-amz-server-side-encryption"))
                    .isEqualTo(begins ? "aws:kms" : null);
            assertThat(request.headers().getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
                    .isEqualTo(begins ? "alias/freight" : null);
        });
    }

    @Test
    void encryptionNeedsNoKeyAndIsTheBucketsAffairByDefault() {
        assertThat(Encryption.from(Map.of(Encryption.KIND_VARIABLE, "AES256")))
                .contains(new Encryption("AES256", null));
        assertThat(Encryption.from(Map.of(Encryption.KIND_VARIABLE, ""))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"kms, '', one of AES256", "AES256, key, takes no key", "aws:kms, 'a\nb: c', alias or ARN"})
    void encryptionThatCannotBeMeantIsRefused(String kind, String key, String remedy) {
        assertThatThrownBy(() -> Encryption.from(Map.of(Encryption.KIND_VARIABLE, kind, Encryption.KEY_VARIABLE, key)))
                .hasMessageContaining(remedy);
    }

    private Map<String, String> onAMachineWithARole(String profile) {
        return Map.of("AWS_PROFILE", profile, "AWS_CONTAINER_CREDENTIALS_FULL_URI", amazon.url() + "/container");
    }

    private void logInBySso(String ends) throws IOException, NoSuchAlgorithmException {
        amazon.write(".aws/sso/cache/" + digest("SHA-1", "firm") + ".json", """
                {"startUrl": "%s/start", "region": "eu-west-1", "accessToken": "cached", "expiresAt": "%s",
                 "refreshToken": "r", "clientId": "c", "clientSecret": "s", "registrationExpiresAt": "%s"}""".formatted(amazon.url(), ends, FAR));
    }

    private void assertWritesAs(String key, Map<String, String> settings) throws IOException, InterruptedException {
        assertThat(amazon.runWriter(settings)).contains("written");
        assertThat(amazon.s3Requests)
                .extracting(request -> request.headers().getFirst("Authorization"))
                .isNotEmpty()
                .allMatch(signature -> signature.contains("Credential=" + key + "/"));
    }

    private static String digest(String algorithm, String text) throws NoSuchAlgorithmException {
        return HexFormat.of().formatHex(MessageDigest.getInstance(algorithm).digest(text.getBytes(UTF_8)));
    }
}
