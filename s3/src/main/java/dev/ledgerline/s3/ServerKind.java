package dev.ledgerline.s3;

import software.amazon.awssdk.http.SdkHttpResponse;

/** Whose S3 a server says that it is. */
enum ServerKind {
    AMAZON,
    MINIO,
    OTHER;

    static ServerKind of(SdkHttpResponse reply) {
        String server = reply.firstMatchingHeader("Server").orElse("");
        if (server.equals("AmazonS3")) {
            return AMAZON;
        }
        return server.startsWith("MinIO") ? MINIO : OTHER;
    }
}
