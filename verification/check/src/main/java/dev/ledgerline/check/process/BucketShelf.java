package dev.ledgerline.check.process;

import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

final class BucketShelf implements Shelf {
    private final S3Client s3;

    BucketShelf(Map<String, String> environment) {
        s3 = S3Client.builder()
                .endpointOverride(URI.create(Objects.requireNonNull(environment.get("AWS_ENDPOINT_URL_S3"))))
                .region(Region.of(environment.get("AWS_REGION")))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        environment.get("AWS_ACCESS_KEY_ID"), environment.get("AWS_SECRET_ACCESS_KEY"))))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .forcePathStyle(true)
                .build();
    }

    @Override
    public boolean put(String file, byte[] bytes) {
        s3.putObject(put -> put.bucket(bucket(file)).key(key(file)), RequestBody.fromBytes(bytes));
        return true;
    }

    @Override
    public boolean create(String file, byte[] bytes) {
        try {
            s3.putObject(put -> put.bucket(bucket(file)).key(key(file)).ifNoneMatch("*"), RequestBody.fromBytes(bytes));
            return true;
        } catch (S3Exception e) {
            if (e.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
                throw e;
            }
            return false;
        }
    }

    @Override
    public void delete(String file) {
        s3.deleteObject(delete -> delete.bucket(bucket(file)).key(key(file)));
    }

    @Override
    public Optional<byte[]> get(String file) {
        try {
            return Optional.of(
                    s3.getObjectAsBytes(get -> get.bucket(bucket(file)).key(key(file)))
                            .asByteArray());
        } catch (NoSuchKeyException missing) {
            return Optional.empty();
        }
    }

    @Override
    public void remove(String folder) {
        List<S3Object> left;
        do {
            left = s3.listObjectsV2(list -> list.bucket(bucket(folder)).prefix(key(folder) + "/"))
                    .contents();
            left.parallelStream()
                    .forEach(object -> s3.deleteObject(
                            delete -> delete.bucket(bucket(folder)).key(object.key())));
        } while (!left.isEmpty());
    }

    private static String bucket(String place) {
        return URI.create(place).getHost();
    }

    private static String key(String place) {
        return URI.create(place).getPath().substring(1);
    }

    @Override
    public void close() {
        s3.close();
    }
}
