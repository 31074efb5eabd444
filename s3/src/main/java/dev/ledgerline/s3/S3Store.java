package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import dev.ledgerline.core.disk.SpilledUpload;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Deletion;
import dev.ledgerline.core.store.FolderPages;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole bucket as a store: an object's name is its key. */
final class S3Store implements Store {
    private static final int LONGEST_KEY_BYTES = 1024;

    private static final long USUAL_WHOLE_READ_BYTES = 64 << 10;
    private static final int BUFFER_BYTES = 32 << 10;

    private final Bucket bucket;
    private final Deletions deletions;

    S3Store(Bucket bucket) {
        this.bucket = bucket;
        this.deletions = new Deletions(bucket);
    }

    @Override
    public boolean create(String name, ByteBuffer... content) {
        long length = Stream.of(content).mapToLong(ByteBuffer::remaining).sum();
        // A network can fail between any two packets, and a table stands still while a name of its log is locked.
        return (length > ONE_WRITE_BYTES || IoClass.current() == IoClass.LOG)
                ? bucket.contend(Names.checked(name), length, () -> streamOf(content))
                : bucket.putIfAbsent(Names.checked(name), length, () -> streamOf(content));
    }

    @Override
    public void put(String name, ByteBuffer content) {
        bucket.put(Names.checked(name), content.remaining(), () -> streamOf(content));
    }

    @Override
    public Upload upload(String name) {
        return SpilledUpload.inTemporaryFolder(this, name);
    }

    @Override
    public byte @Nullable [] read(String name) {
        Body.Reader<byte[]> whole = body -> {
            if (body.length() > LARGEST_WHOLE_READ_BYTES) {
                body.abort();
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
        if (length == 0) {
            return;
        }
        long received =
                bucket.getRange(Names.checked(name), offset, length, body -> body.read(into, at, (int) body.length()));
        if (received < length) {
            throw CorruptException.shorterThan(name, offset + length);
        }
    }

    @Override
    public long stream(String name, Span range, Sink sink) {
        return bucket.getRange(Names.checked(name), range.offset(), range.length(), body -> {
            if (body.length() == 0) {
                throw CorruptException.shorterThan(name, range.offset() + 1);
            }
            byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, body.length())];
            for (Span piece : new Span(range.offset(), body.length()).pieces(buffer.length)) {
                sink.accept(piece.offset(), buffer, body.read(buffer, 0, (int) piece.length()), body.objectBytes());
            }
            return body.objectBytes();
        });
    }

    @Override
    public boolean isThrottled() {
        return Attempts.wasJustSlowedDown();
    }

    @Override
    public boolean isRemote() {
        return true;
    }

    @Override
    public long size(String name) {
        return IoClass.current() == IoClass.LOG
                ? bucket.sizeByFirstByte(Names.checked(name))
                : bucket.size(Names.checked(name));
    }

    /** S3 shows an object only once it is durable. */
    @Override
    public void makeDurable(String name) {}

    @Override
    public void distrust(String name) {}

    @Override
    public List<String> list(String prefix, String startAfter, int limit) {
        return listDated(prefix, startAfter, limit).stream().map(Dated::name).toList();
    }

    /** Keys that end with a slash are the folder markers of consoles, and no objects. */
    @Override
    public List<Dated> listDated(String prefix, String startAfter, int limit) {
        List<Dated> names = new ArrayList<>();
        String token = null;
        while (names.size() < limit) {
            int keys = Math.min(Bucket.MOST_KEYS, limit - names.size());
            ListingPage page =
                    bucket.listPage(new ListingPage.Query(Names.checkedPrefix(prefix), startAfter, false, keys, token));
            page.objects().stream()
                    .filter(object -> !object.name().endsWith("/"))
                    .forEach(names::add);
            token = page.nextToken();
            // A short page is not the last: only the missing token says so.
            if (token == null) {
                break;
            }
        }
        return names;
    }

    @Override
    public List<String> folders(String folder) {
        return FolderPages.all(this, folder);
    }

    /** Objects beside the folders count towards a page of S3, so this may take several. */
    @Override
    public List<String> foldersAfter(String folder, String startAfter, int limit) {
        String prefix = Names.folderPrefix(folder);
        List<String> steps = new ArrayList<>();
        String token = null;
        do {
            ListingPage page = bucket.listPage(new ListingPage.Query(
                    prefix, startAfter.isEmpty() ? "" : prefix + startAfter, true, Bucket.MOST_KEYS, token));
            page.folders().forEach(name -> steps.add(name.substring(prefix.length(), name.length() - 1)));
            token = page.nextToken();
        } while (token != null && steps.size() < limit);
        return steps.stream()
                .sorted(Comparator.comparing(step -> step + "/", Names.ORDER))
                .limit(limit)
                .toList();
    }

    @Override
    public boolean delete(List<String> names) {
        return deletions.delete(possible(names));
    }

    @Override
    public Deletion prepareDelete(List<Dated> objects) {
        return deletions.prepare(
                objects.stream().filter(object -> isPossible(object.name())).toList());
    }

    @Override
    public Duration deletesExpireAfter() {
        return deletions.expireAfter();
    }

    @Override
    public Duration deletesRepeatWithin() {
        return deletions.repeatWithin();
    }

    @Override
    public boolean canFill() {
        return bucket.canFill();
    }

    @Override
    public boolean keepsVersions() {
        return deletions.keepsVersions();
    }

    @Override
    public List<String> listHidden(String start) {
        return deletions.listHidden(start);
    }

    @Override
    public List<String> hiddenAmong(List<String> absent) {
        return deletions.hiddenAmong(possible(absent));
    }

    /** A longer name can be no object's, and S3 would refuse its whole batch. */
    private static List<String> possible(List<String> names) {
        return names.stream().filter(S3Store::isPossible).toList();
    }

    private static boolean isPossible(String name) {
        return Names.checked(name).getBytes(UTF_8).length <= LONGEST_KEY_BYTES;
    }

    /** Every answer is dated, and an empty listing is a cheap one. */
    @Override
    public OptionalLong clockMillis(String prefix) {
        return Bucket.dateOf(bucket.anyReply(prefix));
    }

    @Override
    public OptionalLong storedMillis(String name) {
        Dated found = find(name);
        return found == null ? OptionalLong.empty() : found.storedMillis();
    }

    @Override
    public @Nullable Dated find(String name) {
        return isPossible(name) ? bucket.find(name).orElse(null) : null;
    }

    @Override
    public String location() {
        return bucket.location();
    }

    @Override
    public Copy copyFrom(String source, Dated original, String name, boolean mayExist) {
        if (!source.startsWith("s3://") || !isPossible(name)) {
            return Copy.UNABLE;
        }
        String[] from = (source.substring("s3://".length()) + "/" + original.name()).split("/", 2);
        return bucket.copy(from[0], original.renamed(from[1]), name, mayExist);
    }

    @Override
    public void putFile(String name, Path source) {
        try {
            if (!bucket.putFile(Names.checked(name), Files.size(source), () -> open(source))) {
                throw StoreException.taken(bucket.location(name));
            }
        } catch (IOException failure) {
            throw StoreException.failed("upload", source.toString(), failure);
        }
    }

    @Override
    public void getFile(String name, long likelyBytes, Path target) {
        Body.Reader<Long> copy = body -> Files.copy(body.stream(), target, REPLACE_EXISTING);
        if (bucket.getFile(name, likelyBytes, copy).isEmpty()) {
            throw CorruptException.missing(name);
        }
    }

    private static InputStream open(Path file) {
        try {
            return new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Each attempt takes a new one. */
    private static InputStream streamOf(ByteBuffer... pieces) {
        return new SequenceInputStream(Collections.enumeration(Stream.of(pieces)
                .map(piece -> new ByteBufferBackedInputStream(piece.duplicate()))
                .toList()));
    }
}
