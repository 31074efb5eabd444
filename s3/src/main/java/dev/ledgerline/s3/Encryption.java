package dev.ledgerline.s3;

import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * Asks for server-side encryption in each request that begins an object, as a bucket's policy may demand. The parts of an
 * upload inherit it, and S3 refuses these headers on them and on reads.
 *
 * @param keyId null for the bucket's or the account's own key
 */
record Encryption(String kind, @Nullable String keyId) implements ExecutionInterceptor {
    static final String KIND_VARIABLE = "LEDGERLINE_S3_SSE";
    static final String KEY_VARIABLE = "LEDGERLINE_S3_SSE_KMS_KEY_ID";

    private static final String KMS = "aws:kms";
    private static final List<String> KINDS = List.of("AES256", KMS, "aws:kms:dsse");
    private static final Pattern KEY_ID = Pattern.compile("\\p{Graph}+");

    /** Empty if the bucket's default is to hold. A key alone means {@code aws:kms}. */
    static Optional<Encryption> from(Map<String, String> environment) {
        String keyId = environment.getOrDefault(KEY_VARIABLE, "").strip();
        String named = environment.getOrDefault(KIND_VARIABLE, "").strip();
        if (named.isEmpty() && keyId.isEmpty()) {
            return Optional.empty();
        }
        String kind = named.isEmpty() ? KMS : named;
        if (!KINDS.contains(kind)) {
            throw LedgerlineException.badRequest(
                    "%s is '%s'. Set it to one of %s.".formatted(KIND_VARIABLE, kind, String.join(", ", KINDS)));
        }
        if (keyId.isEmpty()) {
            return Optional.of(new Encryption(kind, null));
        }
        if (!kind.startsWith(KMS)) {
            throw LedgerlineException.badRequest(
                    "%s takes no key. Unset %s, or set %s to %s.".formatted(kind, KEY_VARIABLE, KIND_VARIABLE, KMS));
        }
        if (!KEY_ID.matcher(keyId).matches()) {
            throw LedgerlineException.badRequest(
                    KEY_VARIABLE + " has spaces or other characters that no key has. Give a key's id, alias or ARN.");
        }
        return Optional.of(new Encryption(kind, keyId));
    }

    @Override
    public SdkRequest modifyRequest(Context.ModifyRequest context, ExecutionAttributes attributes) {
        if (context.request() instanceof PutObjectRequest put) {
            return put.copy(request -> request.serverSideEncryption(kind).ssekmsKeyId(keyId));
        }
        if (context.request() instanceof CopyObjectRequest copy) {
            return copy.copy(request -> request.serverSideEncryption(kind).ssekmsKeyId(keyId));
        }
        if (context.request() instanceof CreateMultipartUploadRequest upload) {
            return upload.copy(request -> request.serverSideEncryption(kind).ssekmsKeyId(keyId));
        }
        return context.request();
    }
}
