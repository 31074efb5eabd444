package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.DateUtils;

/** A whole bucket as a store: an object's name is its key. */
final class S3Store implements Store {
    private static final int LONGEST_KEY_BYTES = 1024;

    private static final long USUAL_WHOLE_READ_BYTES = 64 << 10;

    private final Bucket bucket;
    private final Deletions deletions;
    private final @Nullable RangeCache cache;
    private final @Nullable KeptCopies copies;

    S3Store(Bucket bucket, @Nullable Resources resources) {
        this.bucket = bucket;
        this.deletions = new Deletions(bucket);
        this.cache = resources == null ? null : new RangeCache(bucket, resources);
        this.copies = resources == null || cache == null ? null : new KeptCopies(bucket, cache, resources);
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        long length = Stream.of(content).mapToLong(ByteBuffer::remaining).sum();
        return bucket.putIfAbsent(Names.checked(name), length, () -> ContentStream.of(content));
    }

    @Override
    public void createOnce(String name, ByteBuffer content) {
        bucket.putOnce(Names.checked(name), content.remaining(), () -> ContentStream.of(content));
    }

    @Override
    public Upload upload(String name) {
        return new S3Upload(bucket, Names.checked(name), cache);
    }

    @Override
    public byte @Nullable [] read(String name) {
        Body.Reader<byte[]> whole = body -> {
            if (body.length() > LARGEST_WHOLE_READ_BYTES) {
                throw CorruptException.oversized(name, body.length());
            }
            byte[] content = new byte[(int) body.length()];
            body.read(content, 0, content.length);
            return content;
        };
        return bucket.get(Names.checked(name), USUAL_WHOLE_READ_BYTES, whole).orElse(null);
    }

    @Override
    public void read(String name, long offset, byte[] into, int at, int length) {
        if (offset < 0) {
            throw CorruptException.shorterThan(name, offset + length);
        }
        if (length == 0 || (cache != null && cache.read(name, offset, into, at, length))) {
            return;
        }
        long received =
                bucket.getRange(Names.checked(name), offset, length, body -> body.read(into, at, (int) body.length()));
        if (received < length) {
            throw CorruptException.shorterThan(name, offset + length);
        }
    }

    @Override
    public void readAhead(String name, long offset, long length) {
        if (cache != null) {
            cache.readAhead(name, offset, length);
        }
    }

    @Override
    public boolean isRemote() {
        return true;
    }

    @Override
    public void fetchAll(List<Range> ranges) {
        if (cache != null) {
            cache.fetchAll(ranges);
        }
    }

    @Override
    public boolean keep(String name, String owner, Supplier<List<Span>> spans, byte @Nullable [] whole) {
        return copies != null && copies.keep(Names.checked(name), owner, spans, whole);
    }

    @Override
    public @Nullable Copy copyOf(String name) {
        return copies == null ? null : copies.find(name);
    }

    @Override
    public long size(String name) {
        return bucket.size(Names.checked(name));
    }

    /** S3 shows an object only once it is durable. */
    @Override
    public void makeDurable(String name) {}

    @Override
    public void distrust(String name) {
        if (cache != null) {
            cache.forget(name);
        }
        if (copies != null) {
            copies.forget(name);
        }
    }

    /** Keys that end with a slash are the folder markers of consoles, and no objects. */
    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        List<String> names = new ArrayList<>();
        String token = null;
        while (names.size() < limit) {
            String continuation = token;
            ListObjectsV2Response page = bucket.listPage(
                    Names.checkedPrefix(prefix),
                    Math.min(Bucket.MOST_KEYS, limit - names.size()),
                    request -> request.continuationToken(continuation)
                            .startAfter(continuation != null || startAfter.isEmpty() ? null : startAfter));
            page.contents().stream()
                    .map(S3Object::key)
                    .filter(key -> !key.endsWith("/"))
                    .forEach(names::add);
            token = page.nextContinuationToken();
            // A short page is not the last: only the missing token says so.
            if (token == null) {
                break;
            }
        }
        return names;
    }

    @Override
    public List<String> folders(String folder) {
        String prefix = Names.folderPrefix(folder);
        List<String> steps = new ArrayList<>();
        String token = null;
        do {
            String continuation = token;
            ListObjectsV2Response page = bucket.listPage(
                    prefix, Bucket.MOST_KEYS, request -> request.delimiter("/").continuationToken(continuation));
            for (CommonPrefix common : page.commonPrefixes()) {
                steps.add(common.prefix()
                        .substring(prefix.length(), common.prefix().length() - 1));
            }
            token = page.nextContinuationToken();
        } while (token != null);
        steps.sort(Names.ORDER);
        return steps;
    }

    /** A longer name can be no object's, and S3 would refuse its whole batch. */
    @Override
    public boolean delete(List<String> names) {
        boolean settled = deletions.delete(names.stream()
                .filter(name -> Names.checked(name).getBytes(UTF_8).length <= LONGEST_KEY_BYTES)
                .toList());
        names.forEach(this::distrust);
        return settled;
    }

    /** Every answer is dated, and an empty listing is a cheap one. */
    @Override
    public OptionalLong clockMillis(String prefix) {
        return bucket
                .listPage(prefix + "clock", 1, request -> {})
                .sdkHttpResponse()
                .firstMatchingHeader("Date")
                .stream()
                .mapToLong(date -> DateUtils.parseRfc1123Date(date).toEpochMilli())
                .findFirst();
    }

    @Override
    public String location() {
        return bucket.location();
    }

    /** Data files pass by the cache, which is for metadata. */
    @Override
    public void putFile(String name, Path source) {
        try {
            if (!bucket.putIfAbsent(Names.checked(name), Files.size(source), () -> open(source))) {
                throw StoreException.taken(bucket.location(name));
            }
        } catch (IOException failure) {
            throw StoreException.failed("upload", source.toString(), failure);
        }
    }

    @Override
    public void getFile(String name, Path target) {
        Body.Reader<Long> copy = body -> Files.copy(body.stream(), target, REPLACE_EXISTING);
        if (bucket.get(name, Math.max(0, size(name)), copy).isEmpty()) {
            throw CorruptException.missing(name);
        }
    }

    private static InputStream open(Path file) {
        try {
            return Files.newInputStream(file);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
