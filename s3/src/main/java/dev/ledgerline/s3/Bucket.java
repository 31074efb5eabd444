package dev.ledgerline.s3;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Store.Dated;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.s3.DirectCalls.Call;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.TaggingDirective;
import software.amazon.awssdk.utils.DateUtils;
import software.amazon.awssdk.utils.Md5Utils;

/** The requests that Ledgerline sends to S3, each with its retries, and what their answers mean. Thread-safe. */
final class Bucket {
    /** The most keys in one page of a listing. */
    static final int MOST_KEYS = 1000;

    /** S3 takes 1,000, but they would use a prefix's writes for over a quarter of a second, at one blow. */
    static final int MOST_DELETED_KEYS = 250;

    private static final long LARGEST_PUT_BYTES = 5_000_000_000L;
    private static final int BYTES_PER_KEY = 400;

    /** A server that writes so many in a row in its own way is left to the SDK, or each would be asked for twice. */
    private static final int MOST_UNUSUAL_LISTINGS = 8;

    /** User metadata that tells one call's write from another's, even when their bytes are equal. */
    private static final String WRITE_TOKEN = "ledgerline-write";

    /** User metadata with the ETag of a copy's original. */
    private static final String COPY_OF = "ledgerline-copy-of";

    /** The statuses of a server that lacks copies, or does not allow this one. */
    private static final Set<Integer> NO_COPIES = Set.of(400, 403, 405, 501);

    /**
     * @param marked whether a delete marker was added or removed
     * @param settled false if an earlier attempt may still land
     * @param expired whether objects are left because of an {@link ExpiringSignature}
     */
    record Deleted(boolean marked, boolean settled, boolean expired) {
        Deleted and(Deleted other) {
            return new Deleted(marked || other.marked, settled && other.settled, expired || other.expired);
        }
    }

    private final DirectCalls direct;
    private final S3Client client;
    private final String name;
    private final StagedPut staged;
    private final RequestBudget budget;
    private final AtomicInteger unusualListings = new AtomicInteger();
    private volatile boolean hasGivenVersion;

    /** Set once, so that no write takes a way which the check of the store, that makes the first writes, has not tried. */
    private final AtomicReference<@Nullable ServerKind> server = new AtomicReference<>();

    Bucket(S3Client client, String name, Platform platform) {
        this(client, name, new RequestBudget(platform));
    }

    Bucket(S3Client client, String name, RequestBudget budget) {
        this.budget = budget;
        this.client = client;
        this.direct = new DirectCalls(client.serviceClientConfiguration()
                .overrideConfiguration()
                .scheduledExecutorService()
                .orElseThrow());
        this.name = name;
        this.staged = new StagedPut(client, name);
    }

    /** Whether a write has been answered with a version's id, which shows that the bucket keeps versions. */
    boolean hasGivenVersion() {
        return hasGivenVersion;
    }

    /** Whether a write has shown the server to be one that ignores the conditions of a delete. */
    boolean ignoresDeleteConditions() {
        return isMinio();
    }

    /** Amazon's buckets have no quota, except those on an Outpost, whose aliases end alike. */
    boolean canFill() {
        return server.get() != ServerKind.AMAZON || name.endsWith("--op-s3");
    }

    private boolean isMinio() {
        return server.get() == ServerKind.MINIO;
    }

    /** @param reply one that decided a conditional PUT */
    private void learnFrom(SdkHttpResponse reply) {
        server.compareAndSet(null, ServerKind.of(reply));
    }

    /** The cheapest that a process with rights to {@code prefix} can get. */
    SdkHttpResponse anyReply(String prefix) {
        return listPage(new ListingPage.Query(prefix + "clock", "", false, 1, null))
                .head();
    }

    static OptionalLong dateOf(SdkHttpResponse reply) {
        return reply.firstMatchingHeader("Date").stream()
                .mapToLong(date -> DateUtils.parseRfc1123Date(date).toEpochMilli())
                .findFirst();
    }

    /** Null unless the server ignores the conditions of a delete. The keys are paid for first, so that it is fresh. */
    @Nullable
    ExpiringSignature signatureToDelete(List<String> keys) {
        if (keys.isEmpty() || (server.get() != null && !isMinio())) {
            return null;
        }
        budget.deletes().await(isMinio() ? keys.size() : 0);
        String key = keys.get(0);
        SdkHttpResponse reply = anyReply(key.substring(0, key.lastIndexOf('/') + 1));
        OptionalLong now = dateOf(reply);
        return ServerKind.of(reply) == ServerKind.MINIO && now.isPresent()
                ? new ExpiringSignature(Instant.ofEpochMilli(now.getAsLong()))
                : null;
    }

    String location() {
        return "s3://" + name;
    }

    String location(String key) {
        return location() + "/" + key;
    }

    /**
     * Returns false only if another call's write holds the key.
     *
     * @param content gives the same bytes every time
     */
    boolean putIfAbsent(String key, long length, Supplier<InputStream> content) {
        return putIfAbsent(key, length, content, creating(key, length), false);
    }

    /** Like {@link #putIfAbsent}, for one of many data files that may share a slow link. */
    boolean putFile(String key, long length, Supplier<InputStream> content) {
        Attempts attempts = creating(key, length);
        // MinIO answers nothing about a key while the upload that was given up still trickles in.
        return attempts.transferFile(
                creation(key, length, content, attempts, false), timeout -> likelySize(key + ".absent", timeout));
    }

    /** Like {@link #putIfAbsent}, for a key that others may want while this process is frozen amid its request. */
    boolean contend(String key, long length, Supplier<InputStream> content) {
        boolean isStaged = isMinio();
        try {
            return putIfAbsent(key, length, content, creating(key, length), isStaged);
        } catch (StoreException failure) {
            throw isStaged ? StagedPut.explain(failure) : failure;
        }
    }

    /** Without a condition, for a key that is never given other bytes. */
    void put(String key, long length, Supplier<InputStream> content) {
        String md5 = md5Of(key, content);
        RequestBody body = bodyOf(length, content);
        Call call = new Call(
                SdkHttpMethod.PUT,
                key,
                Map.of(),
                Map.of("Content-Length", Long.toString(length), "Content-MD5", md5),
                body.contentStreamProvider());
        noteVersionIn(new Attempts("write", location(key), length)
                .within(budget.forWrite(() -> 0))
                .run(timeout -> direct.send(
                        call,
                        timeout,
                        Bucket::stored,
                        settings -> client.putObject(
                                put -> put.bucket(name).key(key).contentMD5(md5).overrideConfiguration(settings),
                                body))));
    }

    private static @Nullable PutObjectResponse stored(SdkHttpResponse reply, InputStream body) throws IOException {
        return reply.statusCode() == 200 && body.read() < 0
                ? PutObjectResponse.builder()
                        .versionId(reply.firstMatchingHeader("x-amz-version-id").orElse(null))
                        .build()
                : null;
    }

    /** As {@link Store#copyFrom}. The ETag of an object that was uploaded in parts is not its copy's, so the copy notes it. */
    Store.Copy copy(String fromBucket, Dated original, String key, boolean mayExist) {
        String tag = original.tag();
        Map<String, String> notes = tag == null ? Map.of() : Map.of(COPY_OF, tag.replace("\"", ""));
        if (mayExist
                && tag != null
                && head(key)
                        .filter(copy -> noteIn(copy, COPY_OF).equals(notes.get(COPY_OF)))
                        .isPresent()) {
            return Store.Copy.MADE;
        }
        return creating(key, Math.max(0, original.size()))
                .run(
                        timeout -> {
                            try {
                                client.copyObject(copy -> copy.sourceBucket(fromBucket)
                                        .sourceKey(original.name())
                                        .copySourceIfMatch(tag)
                                        .destinationBucket(name)
                                        .destinationKey(key)
                                        .metadataDirective(MetadataDirective.REPLACE)
                                        .metadata(notes)
                                        // The original's tags may be what a rule expires it by.
                                        .taggingDirective(TaggingDirective.REPLACE)
                                        .overrideConfiguration(timeout));
                                return Store.Copy.MADE;
                            } catch (S3Exception refusal) {
                                if (refusal.statusCode() == 412 || hasCode(refusal, "NoSuchKey")) {
                                    return Store.Copy.GONE;
                                } else if (NO_COPIES.contains(refusal.statusCode())) {
                                    return Store.Copy.UNABLE;
                                }
                                throw refusal;
                            }
                        },
                        timeout -> likelySize(fromBucket, original.name(), timeout));
    }

    private static RequestBody bodyOf(long length, Supplier<InputStream> content) {
        return RequestBody.fromContentProvider(
                ContentStreamProvider.fromInputStreamSupplier(content), length, "application/octet-stream");
    }

    private void noteVersionIn(PutObjectResponse put) {
        if (put.versionId() != null && !"null".equals(put.versionId())) {
            hasGivenVersion = true;
        }
    }

    private Attempts reading(String action, String key, long bytes) {
        return new Attempts(action, location(key), bytes).within(budget.forRead());
    }

    private Attempts creating(String key, long length) {
        return new Attempts("create", location(key), length).within(budget.forWrite(() -> 0));
    }

    private boolean putIfAbsent(
            String key, long length, Supplier<InputStream> content, Attempts attempts, boolean isStaged) {
        return attempts.run(creation(key, length, content, attempts, isStaged));
    }

    private Function<AwsRequestOverrideConfiguration, Boolean> creation(
            String key, long length, Supplier<InputStream> content, Attempts attempts, boolean isStaged) {
        if (length > LARGEST_PUT_BYTES) {
            throw LedgerlineException.tooLarge(
                    "%s would have %s, but one S3 object may have 5 GB here. Write smaller files."
                            .formatted(location(key), Sizes.describe(length)));
        }
        String token = UUID.randomUUID().toString();
        String md5 = md5Of(key, content);
        RequestBody body = bodyOf(length, content);
        return timeout -> {
            try {
                if (isStaged) {
                    staged.put(key, body, md5, Map.of(WRITE_TOKEN, token), timeout);
                    return true;
                }
                PutObjectResponse reply = client.putObject(
                        put -> put.bucket(name)
                                .key(key)
                                .ifNoneMatch("*")
                                .contentMD5(md5)
                                .metadata(Map.of(WRITE_TOKEN, token))
                                .overrideConfiguration(timeout),
                        body);
                learnFrom(reply.sdkHttpResponse());
                noteVersionIn(reply);
                return true;
            } catch (S3Exception refusal) {
                if (refusal.statusCode() != 412) {
                    throw refusal;
                }
                learnFrom(refusal.awsErrorDetails().sdkHttpResponse());
                return attempts.isRetry() && token.equals(tokenOf(key));
            }
        };
    }

    /** The one checksum that every S3 server compares, so that none keeps bytes that were damaged on their way. */
    private String md5Of(String key, Supplier<InputStream> content) {
        try (InputStream bytes = content.get()) {
            return Md5Utils.md5AsBase64(bytes);
        } catch (IOException | UncheckedIOException failure) {
            throw StoreException.failed("create", location(key), failure);
        }
    }

    /** Empty if there is no such object. */
    <T> Optional<T> get(String key, long expectedBytes, Body.Reader<T> reader) {
        return reading("read", key, expectedBytes).run(wholeRead(key, reader), timeout -> likelySize(key, timeout));
    }

    /** Like {@link #get}, for one of many data files that may share a slow link. */
    <T> Optional<T> getFile(String key, long expectedBytes, Body.Reader<T> reader) {
        return reading("read", key, expectedBytes)
                .transferFile(wholeRead(key, reader), timeout -> likelySize(key, timeout));
    }

    private <T> Function<AwsRequestOverrideConfiguration, Optional<T>> wholeRead(String key, Body.Reader<T> reader) {
        return read(key, null, (reply, stream) -> reader.read(Body.whole(reply, stream)));
    }

    /**
     * The body is shorter than {@code length} where the object ends.
     *
     * @throws CorruptException if the object is missing, or ends before the range begins
     */
    <T> T getRange(String key, long offset, long length, Body.Reader<T> reader) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        try {
            return reading("read", key, length)
                    .run(read(key, range, (reply, stream) -> reader.read(Body.range(reply, stream, offset, length))))
                    .orElseThrow(() -> CorruptException.missing(key));
        } catch (StoreException failure) {
            if (isPastTheEnd(failure)) {
                throw CorruptException.shorterThan(key, offset + 1);
            }
            throw failure;
        }
    }

    /** -1 if there is no such object. */
    long size(String key) {
        Call call = new Call(SdkHttpMethod.HEAD, key, Map.of(), Map.of(), null);
        return reading("read", key, 0).run(timeout -> {
            long size = direct.send(call, timeout, (reply, none) -> sizeIn(reply), settings -> headOnce(key, settings)
                    .map(HeadObjectResponse::contentLength)
                    .orElse(-1L));
            if (size < 0) {
                requireAbsent(key, timeout);
            }
            return size;
        });
    }

    /**
     * The same in one request where the object is absent, which a HEAD cannot tell from a missing bucket. Not for data files:
     * those may be archived, or under a key that this process may not use.
     */
    long sizeByFirstByte(String key) {
        try {
            return reading("read", key, 1)
                    .run(read(key, "bytes=0-0", (reply, stream) -> Body.range(reply, stream, 0, 1)
                            .objectBytes()))
                    .orElse(-1L);
        } catch (StoreException failure) {
            if (isPastTheEnd(failure)) {
                return 0;
            }
            throw failure;
        }
    }

    private static boolean isPastTheEnd(StoreException failure) {
        return failure.getCause() instanceof S3Exception refusal && refusal.statusCode() == 416;
    }

    private static @Nullable Long sizeIn(SdkHttpResponse reply) {
        return switch (reply.statusCode()) {
            case 200 ->
                reply.firstMatchingHeader("Content-Length").map(Long::valueOf).orElse(null);
            case 404 -> -1L;
            default -> null;
        };
    }

    /** That of the latest version. Empty if there is no such object. */
    Optional<String> versionId(String key) {
        return head(key).map(found -> Objects.requireNonNullElse(found.versionId(), "null"));
    }

    Optional<Dated> find(String key) {
        return head(key)
                .map(found -> new Dated(
                        key,
                        found.lastModified() == null
                                ? OptionalLong.empty()
                                : OptionalLong.of(found.lastModified().toEpochMilli()),
                        found.eTag(),
                        Objects.requireNonNullElse(found.contentLength(), -1L)));
    }

    ListingPage listPage(ListingPage.Query query) {
        return reading("list", query.prefix(), (long) query.keys() * BYTES_PER_KEY)
                .run(timeout -> listOnce(query, timeout), timeout -> listOnce(query.withKeys(1), timeout)
                        .objects()
                        .size());
    }

    private ListingPage listOnce(ListingPage.Query query, AwsRequestOverrideConfiguration timeout) {
        Function<AwsRequestOverrideConfiguration, ListingPage> bySdk = settings -> ListingPage.of(
                client.listObjectsV2(list -> query.fill(list.bucket(name).overrideConfiguration(settings))));
        if (unusualListings.get() >= MOST_UNUSUAL_LISTINGS) {
            return bySdk.apply(timeout);
        }
        DirectCalls.Reader<ListingPage> usual = (reply, body) -> {
            if (reply.statusCode() != 200) {
                return null;
            }
            ListingPage page = ListingPage.ofUsual(reply, body);
            unusualListings.updateAndGet(inRow -> page == null ? inRow + 1 : 0);
            return page;
        };
        return direct.send(new Call(SdkHttpMethod.GET, "", query.parameters(), Map.of(), null), timeout, usual, bySdk);
    }

    /** The versions and delete markers after a key, or after one version of it. */
    ListObjectVersionsResponse listVersions(String prefix, String afterKey, @Nullable String afterId, int count) {
        return reading("list", prefix, (long) count * BYTES_PER_KEY).run(timeout -> {
            ListObjectVersionsResponse page = client.listObjectVersions(list -> list.bucket(name)
                    .prefix(prefix)
                    .keyMarker(afterKey.isEmpty() ? null : afterKey)
                    .versionIdMarker(afterId)
                    .maxKeys(count)
                    .encodingType(EncodingType.URL)
                    .overrideConfiguration(timeout));
            if (page.isTruncated() == null || (page.isTruncated() && page.nextKeyMarker() == null)) {
                throw ListingPage.unfinished();
            }
            return page;
        });
    }

    Deleted delete(ObjectIdentifier object, @Nullable ExpiringSignature signature) {
        Attempts attempts = new Attempts("delete", location(object.key()), 0).within(budget.forWrite(() -> 1));
        return attempts.run(timeout -> {
            try {
                Boolean marked = client.deleteObject(delete -> delete.bucket(name)
                                .key(object.key())
                                .versionId(object.versionId())
                                .ifMatch(object.eTag())
                                .overrideConfiguration(signature == null ? timeout : signature.addTo(timeout)))
                        .deleteMarker();
                return new Deleted(Boolean.TRUE.equals(marked), !attempts.mayLandLate(), false);
            } catch (S3Exception refusal) {
                boolean expired = signature != null && ExpiringSignature.hasExpired(refusal.getMessage());
                // With a condition, the last two say that the object which was meant is gone.
                if (expired
                        || isImpossibleName(refusal)
                        || refusal.statusCode() == 412
                        || hasCode(refusal, "NoSuchKey")) {
                    return new Deleted(false, !attempts.mayLandLate(), expired);
                }
                throw refusal;
            }
        });
    }

    /** Like {@link #delete}, for up to {@link #MOST_DELETED_KEYS} keys without control characters. */
    Deleted deleteAll(List<ObjectIdentifier> objects, @Nullable ExpiringSignature signature) {
        BatchDelete batch = new BatchDelete(objects, signature != null);
        // Deleting takes a server far longer than sending the keys does.
        Attempts attempts = new Attempts("delete from", location(), 10L * objects.size() * BYTES_PER_KEY)
                .within(budget.forWrite(() -> signature == null ? batch.keysLeft() : 0));
        return attempts.run(timeout -> batch.attempt(left -> client.deleteObjects(delete -> delete.bucket(name)
                .delete(what -> what.objects(left))
                .overrideConfiguration(signature == null ? timeout : signature.addTo(timeout)))));
    }

    /** Whether the server says that no object can have this key. */
    static boolean isImpossibleName(S3Exception refusal) {
        return Stream.of("KeyTooLongError", "XMinioInvalidObjectName", "XMinioInvalidResourceName")
                .anyMatch(code -> hasCode(refusal, code));
    }

    static boolean hasCode(S3Exception refusal, String code) {
        return refusal.awsErrorDetails() != null
                && code.equals(refusal.awsErrorDetails().errorCode());
    }

    /** A 404 for a missing bucket, or from something that is no S3 server, must not pass for an absent object. */
    private <T> Function<AwsRequestOverrideConfiguration, Optional<T>> read(
            String key, @Nullable String range, Body.ReplyReader<T> reader) {
        Call call = new Call(SdkHttpMethod.GET, key, Map.of(), range == null ? Map.of() : Map.of("Range", range), null);
        DirectCalls.Reader<Optional<T>> usual = (reply, stream) -> switch (reply.statusCode()) {
            case 200, 206 -> Optional.of(reader.read(reply, stream));
            case 404 -> DirectCalls.codeIn(stream).equals("NoSuchKey") ? Optional.empty() : null;
            default -> null;
        };
        return timeout -> direct.send(call, timeout, usual, settings -> {
            try {
                return Optional.of(client.getObject(
                        get -> get.bucket(name).key(key).range(range).overrideConfiguration(settings),
                        (reply, stream) -> reader.read(reply.sdkHttpResponse(), stream)));
            } catch (S3Exception refusal) {
                if (!hasCode(refusal, "NoSuchKey")) {
                    throw refusal;
                }
                return Optional.empty();
            }
        });
    }

    /** Only for a deadline. What a refusal means is left to the request itself. */
    private long likelySize(String key, AwsRequestOverrideConfiguration timeout) {
        return likelySize(name, key, timeout);
    }

    private long likelySize(String bucket, String key, AwsRequestOverrideConfiguration timeout) {
        try {
            Long size = client.headObject(head -> head.bucket(bucket).key(key).overrideConfiguration(timeout))
                    .contentLength();
            return Objects.requireNonNullElse(size, 0L);
        } catch (S3Exception refusal) {
            return 0;
        }
    }

    private Optional<HeadObjectResponse> head(String key) {
        return reading("read", key, 0).run(timeout -> {
            Optional<HeadObjectResponse> found = headOnce(key, timeout);
            if (found.isEmpty()) {
                requireAbsent(key, timeout);
            }
            return found;
        });
    }

    /** Empty if the object may be absent. */
    private Optional<HeadObjectResponse> headOnce(String key, AwsRequestOverrideConfiguration timeout) {
        try {
            return Optional.of(
                    client.headObject(head -> head.bucket(name).key(key).overrideConfiguration(timeout)));
        } catch (S3Exception refusal) {
            if (refusal.statusCode() != 404 && refusal.statusCode() != 400) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    /** The answer to a HEAD has no body, so only a GET tells who refuses it, and why. */
    private void requireAbsent(String key, AwsRequestOverrideConfiguration timeout) {
        try {
            if (read(key, "bytes=0-0", (reply, stream) -> reply).apply(timeout).isEmpty()) {
                return;
            }
        } catch (S3Exception refusal) {
            if (isImpossibleName(refusal)) {
                return;
            } else if (refusal.statusCode() != 416) {
                throw refusal;
            }
        }
        throw SdkClientException.create("A HEAD did not find the object, but a GET did.");
    }

    /** Has attempts of its own: it may draw the very connection that the server closed after refusing the write. */
    private String tokenOf(String key) {
        return noteIn(head(key).orElseThrow(() -> StoreException.vanished(location(key))), WRITE_TOKEN);
    }

    private static String noteIn(HeadObjectResponse object, String name) {
        return object.metadata().entrySet().stream()
                .filter(entry -> entry.getKey().equalsIgnoreCase(name))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse("");
    }
}
