package dev.ledgerline.s3;

import dev.ledgerline.core.store.StoreException;
import java.util.Map;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A conditional write whose bytes reach the server before its condition does, as a multipart upload of one part. MinIO
 * locks the key of a conditional PUT while it waits for the body, so a sender that freezes midway would keep everybody
 * from that key for 30 s. Thread-safe.
 */
final class StagedPut {
    private final S3Client client;
    private final String bucket;

    StagedPut(S3Client client, String bucket) {
        this.client = client;
        this.bucket = bucket;
    }

    /** Where a PUT would be told of a full disk, every attempt at a part is told that its body was incomplete. */
    static StoreException explain(StoreException failure) {
        return failure.getCause() instanceof S3Exception refusal && Bucket.hasCode(refusal, "IncompleteBody")
                ? new StoreException(failure.detail() + " MinIO answers so when it has no space left.", refusal)
                : failure;
    }

    /** One attempt, which ends as a conditional PUT would. */
    void put(
            String key,
            RequestBody body,
            String md5,
            Map<String, String> metadata,
            AwsRequestOverrideConfiguration timeout) {
        String id = client.createMultipartUpload(create ->
                        create.bucket(bucket).key(key).metadata(metadata).overrideConfiguration(timeout))
                .uploadId();
        try {
            String tag = client.uploadPart(
                            part -> part.bucket(bucket)
                                    .key(key)
                                    .uploadId(id)
                                    .partNumber(1)
                                    .contentMD5(md5)
                                    .overrideConfiguration(timeout),
                            body)
                    .eTag();
            CompletedPart only = CompletedPart.builder().partNumber(1).eTag(tag).build();
            String created = client.completeMultipartUpload(complete -> complete.bucket(bucket)
                            .key(key)
                            .uploadId(id)
                            .multipartUpload(upload -> upload.parts(only))
                            .ifNoneMatch("*")
                            .overrideConfiguration(timeout))
                    .eTag();
            if (created == null) {
                // Its status may be sent before the outcome is known.
                throw SdkClientException.create("The reply to an upload's completion names no object.");
            }
        } catch (S3Exception refusal) {
            try {
                // MinIO hangs up after a refusal, so the first attempt often meets a dead connection.
                new Attempts("abort the upload of", key, 0)
                        .run(deadline -> client.abortMultipartUpload(abort ->
                                abort.bucket(bucket).key(key).uploadId(id).overrideConfiguration(deadline)));
            } catch (StoreException leftForMinioToExpire) {
                refusal.addSuppressed(leftForMinioToExpire);
            }
            throw refusal;
        }
    }
}
