package dev.ledgerline.s3;

import dev.ledgerline.core.store.Store.Dated;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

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

        /** What the SDK sends after {@link #fill}. */
        Map<String, String> parameters() {
            Map<String, String> all = new HashMap<>(Map.of(
                    "list-type", "2", "prefix", prefix, "max-keys", Integer.toString(keys), "encoding-type", "url"));
            if (groupsFolders) {
                all.put("delimiter", "/");
            }
            if (token != null) {
                all.put("continuation-token", token);
            } else if (!startAfter.isEmpty()) {
                all.put("start-after", startAfter);
            }
            return all;
        }
    }

    static ListingPage of(ListObjectsV2Response reply) {
        ListingPage page = ifWhole(
                reply.contents().stream()
                        .map(object -> dated(object.key(), object.lastModified(), object.eTag(), object.size()))
                        .toList(),
                reply.commonPrefixes().stream().map(CommonPrefix::prefix).toList(),
                reply.nextContinuationToken(),
                reply.isTruncated(),
                reply.sdkHttpResponse());
        if (page == null) {
            throw unfinished();
        }
        return page;
    }

    /** A 200 can carry any XML, or none, which must not pass for a listing that has ended. */
    private static @Nullable ListingPage ifWhole(
            List<Dated> objects,
            List<String> folders,
            @Nullable String token,
            @Nullable Boolean isTruncated,
            SdkHttpResponse head) {
        if (token != null && !token.isEmpty()) {
            return new ListingPage(objects, folders, token, head);
        }
        boolean ends = isTruncated == null ? !objects.isEmpty() || !folders.isEmpty() : !isTruncated;
        return ends ? new ListingPage(objects, folders, null, head) : null;
    }

    static SdkClientException unfinished() {
        return SdkClientException.create("The reply to a listing does not say where it goes on, or that it ends.");
    }

    /** Null unless the reply is a whole listing in {@link PlainXml}, as those of Amazon and MinIO are. */
    static @Nullable ListingPage ofUsual(SdkHttpResponse head, InputStream body) throws IOException {
        try {
            return parse(new PlainXml(new String(body.readAllBytes(), StandardCharsets.UTF_8)), head);
        } catch (IllegalArgumentException | DateTimeException unusual) {
            return null;
        }
    }

    private static @Nullable ListingPage parse(PlainXml xml, SdkHttpResponse head) {
        List<Dated> objects = new ArrayList<>();
        List<String> folders = new ArrayList<>();
        Map<String, String> fields = new HashMap<>();
        xml.enterRoot("ListBucketResult");
        for (String element = xml.nextChild(); element != null; element = xml.nextChild()) {
            switch (element) {
                case "Contents" -> objects.add(dated(xml.fields()));
                case "CommonPrefixes" -> folders.add(nameIn(xml.fields(), "Prefix"));
                default -> fields.put(element, xml.text());
            }
        }
        if ("url".equals(fields.get("EncodingType"))) {
            objects.replaceAll(object -> object.renamed(SdkHttpUtils.urlDecode(object.name())));
            folders.replaceAll(SdkHttpUtils::urlDecode);
        }
        String truncated = fields.get("IsTruncated");
        return ifWhole(
                objects,
                folders,
                fields.get("NextContinuationToken"),
                truncated == null ? null : !truncated.equals("false"),
                head);
    }

    private static String nameIn(Map<String, String> fields, String element) {
        String name = fields.get(element);
        if (name == null || name.isEmpty()) {
            throw new IllegalArgumentException("no " + element);
        }
        return name;
    }

    private static Dated dated(Map<String, String> fields) {
        String stored = fields.get("LastModified");
        String size = fields.get("Size");
        return dated(
                nameIn(fields, "Key"),
                stored == null ? null : Instant.parse(stored),
                fields.get("ETag"),
                size == null ? null : Long.valueOf(size));
    }

    /** A HEAD tells whole seconds, and some servers' listings more. */
    private static Dated dated(String key, @Nullable Instant stored, @Nullable String tag, @Nullable Long size) {
        return new Dated(
                key,
                stored == null ? OptionalLong.empty() : OptionalLong.of(stored.getEpochSecond() * 1000),
                tag,
                Objects.requireNonNullElse(size, -1L));
    }
}
