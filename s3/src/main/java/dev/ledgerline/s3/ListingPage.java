package dev.ledgerline.s3;

import dev.ledgerline.core.store.Store.Dated;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * One page of a listing of objects.
 *
 * @param folders each with its prefix and its last slash
 * @param nextToken null on the last page
 */
record ListingPage(
        List<Dated> objects, List<String> folders, @Nullable String nextToken, SdkHttpResponse head) {
    /**
     * XML cannot carry every character of a key, so it asks for them URL-encoded.
     *
     * @param startAfter empty for the beginning
     * @param token that of the page before, which then says where to start
     */
    record Query(
            String prefix,
            String startAfter,
            boolean groupsFolders,
            int keys,
            @Nullable String token) {
        Query withKeys(int most) {
            return new Query(prefix, startAfter, groupsFolders, most, token);
        }

        void fill(ListObjectsV2Request.Builder request) {
            request.prefix(prefix)
                    .maxKeys(keys)
                    .encodingType(EncodingType.URL)
                    .delimiter(groupsFolders ? "/" : null)
                    .continuationToken(token)
                    .startAfter(token != null || startAfter.isEmpty() ? null : startAfter);
        }
    }

    /** A 200 can carry any XML, or none, which must not pass for a listing that has ended. */
    static ListingPage of(ListObjectsV2Response reply) {
        List<Dated> objects = reply.contents().stream().map(ListingPage::dated).toList();
        List<String> folders =
                reply.commonPrefixes().stream().map(CommonPrefix::prefix).toList();
        String token = reply.nextContinuationToken();
        if (token != null && !token.isEmpty()) {
            return new ListingPage(objects, folders, token, reply.sdkHttpResponse());
        } else if (reply.isTruncated() == null ? objects.isEmpty() && folders.isEmpty() : reply.isTruncated()) {
            throw unfinished();
        }
        return new ListingPage(objects, folders, null, reply.sdkHttpResponse());
    }

    static SdkClientException unfinished() {
        return SdkClientException.create("The reply to a listing does not say where it goes on, or that it ends.");
    }

    /** A HEAD tells whole seconds, and some servers' listings more. */
    private static Dated dated(S3Object object) {
        Instant stored = object.lastModified();
        if (object.key() == null) {
            throw SdkClientException.create("The reply to a listing has an object without a key.");
        }
        return new Dated(
                object.key(),
                stored == null ? OptionalLong.empty() : OptionalLong.of(stored.getEpochSecond() * 1000),
                object.eTag(),
                Objects.requireNonNullElse(object.size(), -1L));
    }
}
