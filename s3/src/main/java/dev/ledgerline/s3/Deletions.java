package dev.ledgerline.s3;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Deletion;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store.Dated;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.s3.Bucket.Deleted;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Deletes objects so that their room comes free. In a versioned bucket a plain delete only adds a marker, so each version
 * is deleted by its id instead. Such a delete, however late, cannot touch an object that is created afterwards. The
 * bucket is known to be versioned from the first marker, which takes no further permission. Thread-safe.
 */
final class Deletions {
    /** A page of versions is sized so that about this many are passed over for each that is wanted. */
    private static final int LISTED_PER_WANTED = 100;

    /** Such a listing may prove too long, which for fewer keys is not worth the risk. */
    private static final int FEWEST_LISTED_TOGETHER = 4;

    /** MinIO refuses a listing that names a step of one or two dots, even among spaces. */
    private static final Pattern REFUSED_STEP = Pattern.compile("(?U)(?<=^|[/\\\\])\\s*\\.\\.?\\s*($|[/\\\\])");

    /**
     * A request is refused unless the date that it is signed with lies within 15 minutes of the store's time. So two copies are
     * accepted at most 30 minutes apart. The rest is for the store to carry the second out.
     */
    private static final Duration SIGNATURE_LASTS = Duration.ofMinutes(40);

    private record Version(String key, String id, boolean isLatest) {}

    /** @param cut the keys at which a page ended, perhaps amid their versions */
    private record Listing(List<Version> versions, Set<String> cut) {}

    private final Bucket bucket;
    private volatile boolean isVersioned;
    private volatile boolean hasMetNullId;

    Deletions(Bucket bucket) {
        this.bucket = bucket;
    }

    /** Returns false if an attempt may still land. */
    boolean delete(List<String> keys) {
        boolean settled = true;
        for (int from = 0; from < keys.size(); from += Bucket.MOST_KEYS) {
            List<String> batch = keys.subList(from, Math.min(keys.size(), from + Bucket.MOST_KEYS));
            if (!isVersioned) {
                Deleted plainly = send(batch.stream().map(key -> identify(key, null)), null);
                settled &= plainly.settled();
                if (!plainly.marked()) {
                    continue;
                }
                isVersioned = true;
            }
            settled &= deleteVersions(batch);
        }
        return settled;
    }

    /** Names each object by its versions, or else by its ETag, which Amazon compares. MinIO ignores it, so there the delete expires. */
    Deletion prepare(List<Dated> objects) {
        if (!objects.isEmpty() && keepsVersions()) {
            return prepareVersions(objects);
        }
        ExpiringSignature signature =
                bucket.signatureToDelete(objects.stream().map(Dated::name).toList());
        return Deletion.of(() -> {
            Deleted deleted = send(
                    objects.stream().map(object -> ObjectIdentifier.builder()
                            .key(object.name())
                            .eTag(object.tag())
                            .build()),
                    signature);
            if (deleted.marked()) {
                isVersioned = true;
            }
            if (deleted.expired()) {
                throw new Deletion.Unfinished(deleted.settled());
            }
            return deleted.settled();
        });
    }

    /** MinIO lists no key that lies under another, or ends in {@code __XLDIR__}. Those go one version at a time. */
    private Deletion prepareVersions(List<Dated> objects) {
        List<Version> listed = explainingRefusal(
                () -> versionsOf(objects.stream().map(Dated::name).toList()));
        Set<String> keys = listed.stream().map(Version::key).collect(Collectors.toSet());
        List<Version> unlisted = objects.stream()
                .filter(object -> object.tag() != null && !keys.contains(object.name()))
                .flatMap(object ->
                        bucket.versionId(object.name()).map(id -> new Version(object.name(), id, true)).stream())
                .toList();
        List<Version> versions =
                Stream.concat(listed.stream(), unlisted.stream()).toList();
        return Deletion.of(() -> {
            boolean settled = explainingRefusal(() -> remove(versions));
            if (unlisted.stream().anyMatch(version -> bucket.size(version.key) >= 0)) {
                throw new Deletion.Unfinished(settled);
            }
            return settled;
        });
    }

    /** An ETag is no help: a later object may have the same bytes. */
    Duration repeatWithin() {
        return keepsVersions() && !hasMetNullId ? Duration.ZERO : SIGNATURE_LASTS;
    }

    Duration expireAfter() {
        return bucket.ignoresDeleteConditions() && !keepsVersions() ? ExpiringSignature.LASTS : Duration.ZERO;
    }

    boolean keepsVersions() {
        return isVersioned || bucket.hasGivenVersion();
    }

    /** Those of some absent keys that have versions or markers. */
    List<String> hiddenAmong(List<String> absent) {
        return absent.isEmpty() || !keepsVersions()
                ? List.of()
                : explainingRefusal(() ->
                        versionsOf(absent).stream().map(Version::key).distinct().toList());
    }

    List<String> listHidden(String prefix) {
        return keepsVersions() ? explainingRefusal(() -> markedUnder(prefix)) : List.of();
    }

    private List<String> markedUnder(String prefix) {
        List<String> keys = new ArrayList<>();
        ListObjectVersionsResponse page = bucket.listVersions(prefix, "", null, Bucket.MOST_KEYS);
        while (true) {
            page.deleteMarkers().stream().filter(marker -> marker.isLatest()).forEach(marker -> keys.add(marker.key()));
            if (!page.isTruncated() || keys.size() >= Bucket.MOST_KEYS) {
                return keys;
            }
            page = bucket.listVersions(prefix, page.nextKeyMarker(), page.nextVersionIdMarker(), Bucket.MOST_KEYS);
        }
    }

    private boolean deleteVersions(List<String> keys) {
        return explainingRefusal(() -> remove(versionsOf(keys)));
    }

    /** The latest versions go last, so that an older one never comes to light, even after a crash. */
    private boolean remove(List<Version> versions) {
        boolean settled = true;
        for (boolean latest : List.of(false, true)) {
            settled &= send(
                            versions.stream()
                                    .filter(version -> version.isLatest == latest)
                                    .map(version -> identify(version.key, version.id)),
                            null)
                    .settled();
        }
        // While versioning is suspended, every new object has the id "null".
        if (versions.stream().noneMatch(version -> "null".equals(version.id))) {
            return true;
        }
        hasMetNullId = true;
        return settled;
    }

    private <T> T explainingRefusal(Supplier<T> work) {
        try {
            return work.get();
        } catch (StoreException failure) {
            if (failure.getCause() instanceof S3Exception refusal && !Attempts.mayPass(refusal)) {
                throw LedgerlineException.badRequest(
                        ("The bucket %s keeps versions, and refuses to list or delete them (%s),"
                                        + " so cleanup and vacuum would free nothing. Grant s3:ListBucketVersions and"
                                        + " s3:DeleteObjectVersion, and use no Object Lock retention or MFA delete.")
                                .formatted(bucket.location(), refusal.getMessage()));
            }
            throw failure;
        }
    }

    /** MinIO can end a listing early that starts in mid-folder, so a key that was not listed, or was cut, is asked for again. */
    private List<Version> versionsOf(List<String> keys) {
        NavigableSet<String> wanted = inOrder(keys);
        Listing listing = list(wanted, commonPrefix(wanted.first(), wanted.last()), justBefore(wanted.first()));
        List<Version> versions = new ArrayList<>(listing.versions);
        versions.removeIf(version -> listing.cut.contains(version.key));
        versions.forEach(version -> wanted.remove(version.key));
        versions.addAll(listByPrefix(List.copyOf(wanted)));
        return versions;
    }

    /** One page settles all {@code sorted} keys if it holds everything that begins as they do. Otherwise they are divided. */
    private List<Version> listByPrefix(List<String> sorted) {
        if (sorted.size() < FEWEST_LISTED_TOGETHER) {
            return sorted.stream().flatMap(key -> listAlone(key).stream()).toList();
        }
        String first = sorted.get(0);
        String last = sorted.get(sorted.size() - 1);
        int pageSize = Math.min(Bucket.MOST_KEYS, LISTED_PER_WANTED * sorted.size());
        Optional<ListObjectVersionsResponse> whole = ifPossible(
                        () -> bucket.listVersions(commonPrefix(first, last), "", null, pageSize))
                .filter(page -> !page.isTruncated());
        if (whole.isPresent()) {
            Set<String> wanted = Set.copyOf(sorted);
            return versionsIn(whole.get())
                    .filter(version -> wanted.contains(version.key))
                    .toList();
        }
        int shared = Arrays.mismatch(first.toCharArray(), last.toCharArray());
        return sorted.stream()
                .collect(Collectors.groupingBy(key -> key.substring(0, Math.min(key.length(), shared + 1))))
                .values()
                .stream()
                .flatMap(group -> listByPrefix(group).stream())
                .toList();
    }

    private List<Version> listAlone(String key) {
        return ifPossible(() -> list(inOrder(List.of(key)), key, "").versions).orElse(List.of());
    }

    /** Empty if the server says that no object can have such a name. */
    private static <T> Optional<T> ifPossible(Supplier<T> listing) {
        try {
            return Optional.of(listing.get());
        } catch (StoreException failure) {
            if (failure.getCause() instanceof S3Exception refusal && Bucket.isImpossibleName(refusal)) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    private static NavigableSet<String> inOrder(List<String> keys) {
        NavigableSet<String> sorted = new TreeSet<>(Names.ORDER);
        sorted.addAll(keys);
        return sorted;
    }

    /** Lists from just before each key that no earlier page has reached. */
    private Listing list(NavigableSet<String> wanted, String prefix, String startAfter) {
        Listing listing = new Listing(new ArrayList<>(), new HashSet<>());
        String reached = startAfter;
        String afterKey = startAfter;
        String afterId = null;
        int pageSize = LISTED_PER_WANTED;
        while (true) {
            ListObjectVersionsResponse page = bucket.listVersions(prefix, afterKey, afterId, pageSize);
            List<Version> found = versionsIn(page)
                    .filter(version -> wanted.contains(version.key))
                    .toList();
            listing.versions.addAll(found);
            // MinIO's marker is no key: it sorts after the one at which the page ended.
            reached = versionsIn(page).map(Version::key).max(Names.ORDER).orElse(reached);
            String next = page.isTruncated() ? wanted.ceiling(reached) : null;
            if (next == null) {
                return listing;
            }
            listing.cut.add(reached);
            boolean skips = Names.ORDER.compare(justBefore(next), reached) > 0;
            reached = skips ? justBefore(next) : reached;
            afterKey = skips ? justBefore(next) : page.nextKeyMarker();
            afterId = skips ? null : page.nextVersionIdMarker();
            pageSize = Math.min(Bucket.MOST_KEYS, LISTED_PER_WANTED * Math.max(1, found.size()));
        }
    }

    private static Stream<Version> versionsIn(ListObjectVersionsResponse page) {
        return Stream.concat(
                page.versions().stream().map(one -> new Version(one.key(), one.versionId(), one.isLatest())),
                page.deleteMarkers().stream().map(one -> new Version(one.key(), one.versionId(), one.isLatest())));
    }

    /** A batch is XML, which cannot carry control characters. */
    private Deleted send(Stream<ObjectIdentifier> objects, @Nullable ExpiringSignature signature) {
        Deleted all = new Deleted(false, true, false);
        List<ObjectIdentifier> batch = new ArrayList<>();
        for (ObjectIdentifier object : objects.toList()) {
            if (object.key().chars().anyMatch(unit -> Character.isISOControl(unit) || unit >= 0xFFFE)) {
                all = all.and(bucket.delete(object, signature));
            } else {
                batch.add(object);
            }
        }
        for (int from = 0; from < batch.size() && !all.expired(); from += Bucket.MOST_DELETED_KEYS) {
            int to = Math.min(batch.size(), from + Bucket.MOST_DELETED_KEYS);
            all = all.and(bucket.deleteAll(batch.subList(from, to), signature));
        }
        return all;
    }

    private static ObjectIdentifier identify(String key, @Nullable String versionId) {
        return ObjectIdentifier.builder().key(key).versionId(versionId).build();
    }

    /** A beginning of the key that a listing may be given. */
    private static String justBefore(String key) {
        String shorter = key.substring(0, key.offsetByCodePoints(key.length(), -1));
        Matcher refused = REFUSED_STEP.matcher(shorter);
        return refused.find() ? shorter.substring(0, refused.start()) : shorter;
    }

    /** No longer than {@link #justBefore} the first, since some servers refuse a marker outside the prefix. */
    private static String commonPrefix(String first, String last) {
        String prefix = justBefore(first);
        while (!last.startsWith(prefix)) {
            prefix = justBefore(prefix);
        }
        return prefix;
    }
}
