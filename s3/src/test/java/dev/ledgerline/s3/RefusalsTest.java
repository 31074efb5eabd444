package dev.ledgerline.s3;

import static dev.ledgerline.core.store.StoreContract.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalsTest {
    @Test
    void aPolicyThatEnforcesConditionalWritesIsNamed() throws IOException {
        try (RelayedStore bucket = new RelayedStore(64 << 20)) {
            bucket.relay.script(FaultyRelay.error(403, "AccessDenied"));

            StoreException failure =
                    catchThrowableOfType(StoreException.class, () -> bucket.store.put("slot", text("x")));

            assertThat(StoreException.localCodeOf(failure)).isEqualTo(ErrorCode.FORBIDDEN);
            assertThat(failure.detail()).contains("enforces conditional writes", "s3:if-none-match");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "403, AccessDenied, FORBIDDEN, s3:PutObject",
        "403, AccessDenied, FORBIDDEN, LEDGERLINE_S3_SSE",
        "400, KMS.DisabledException, FORBIDDEN, KMS key",
        "400, ExpiredToken, UNAUTHORIZED, renew",
        "403, InvalidAccessKeyId, UNAUTHORIZED, AWS_ACCESS_KEY_ID",
        "403, SignatureDoesNotMatch, UNAUTHORIZED, AWS_SECRET_ACCESS_KEY",
        "404, NoSuchBucket, BAD_REQUEST, bucket's name",
        "301, PermanentRedirect, BAD_REQUEST, bucket's region",
        "501, NotImplemented, BAD_REQUEST, AWS_ENDPOINT_URL",
        "403, QuotaExceeded, BUSY, free space",
        "507, XMinioStorageFull, BUSY, free space",
        "404, '', BUSY, try again",
        "500, InternalError, BUSY, try again"
    })
    void onlyWhatMayPassSaysToTryAgain(int status, String code, ErrorCode meaning, String remedy) throws IOException {
        try (RelayedStore bucket = new RelayedStore(64 << 20)) {
            Stream.generate(() -> FaultyRelay.error(status, code)).limit(7).forEach(bucket.relay::script);

            StoreException failure =
                    catchThrowableOfType(StoreException.class, () -> bucket.store.create("slot", text("x")));

            assertThat(StoreException.localCodeOf(failure)).isEqualTo(meaning);
            assertThat(failure.detail()).contains(remedy);
            assertThat(failure.detail().contains("try again")).isEqualTo(meaning == ErrorCode.BUSY);
            assertThat(failure.code()).as("for a coordinator's clients").isEqualTo(ErrorCode.BUSY);
        }
    }
}
