package dev.ledgerline.core.log;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunRef;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a release must know, beyond the format's version, to use a table. One that names an unknown feature for readers
 * cannot be made, so no state ever follows it.
 *
 * @param readers without these a reader would answer wrongly
 * @param writers without these a reader is right, but a writer would break or lose something
 */
public record Features(
        @Tag("r") List<String> readers, @Tag("w") List<String> writers) {
    /** For readers: runs have key indexes, by which plans leave files out. */
    private static final String KEYS = "keys";

    /** For writers: an add among the {@link ForgottenPaths} needs its file. */
    private static final String FORGOTTEN_PATHS = "forgotten-paths";

    /** For writers: a token has named paths, so vacuum must not take the log's word that they are data files. */
    private static final String TOKEN_PATHS = "token-paths";

    /** For writers: every entry under the imported root has a spare, and a new one needs it. */
    private static final String SPARES = "spares";

    /** For readers: the log has an {@link Entry.Erased}, and claims may be concealed. */
    private static final String ERASURES = "erasures";

    /** Those that this release knows. */
    private static final Set<String> KNOWN =
            Set.of(EntryChecksum.FEATURE, DeletionVector.FEATURE, KEYS, FORGOTTEN_PATHS, TOKEN_PATHS, SPARES, ERASURES);

    public static final Features NONE = new Features(List.of(), List.of());

    public Features {
        require(readers, "read");
    }

    /** The entries, after one that names a feature if they are the first to use it. */
    public List<Entry> announcedFor(List<Entry> entries) {
        List<String> forReaders = with(
                with(readers, KEYS, entries, Features::bringsKeys),
                DeletionVector.FEATURE,
                entries,
                Features::hasVectors);
        List<String> forWriters = with(
                with(writers, FORGOTTEN_PATHS, entries, Entry.TombstonesForgotten.class::isInstance),
                TOKEN_PATHS,
                entries,
                Features::namesPathsByToken);
        if (forReaders.equals(readers) && forWriters.equals(writers)) {
            return entries;
        }
        return Stream.concat(
                        Stream.of(new Entry.FeaturesRequired(new Features(forReaders, forWriters))), entries.stream())
                .toList();
    }

    /** Likewise for entries whose runs have checksums, which no reference to a run tells. A writer could drop those. */
    public List<Entry> announcedWithChecksums(List<Entry> entries) {
        if (hasChecksums()) {
            return entries;
        }
        Features next = new Features(readers, with(writers, EntryChecksum.FEATURE, entries, entry -> true));
        return Stream.concat(Stream.of(new Entry.FeaturesRequired(next)), next.announcedFor(entries).stream())
                .toList();
    }

    public Features withErasures() {
        return readers.contains(ERASURES)
                ? this
                : new Features(
                        Stream.concat(readers.stream(), Stream.of(ERASURES)).toList(), writers);
    }

    /** Whether an entry of the table has ever had keys. */
    public boolean hasKeys() {
        return readers.contains(KEYS);
    }

    /** Whether an entry of the table has ever stated its file's checksum. */
    public boolean hasChecksums() {
        return writers.contains(EntryChecksum.FEATURE);
    }

    private static List<String> with(List<String> named, String feature, List<Entry> entries, Predicate<Entry> uses) {
        return named.contains(feature) || entries.stream().noneMatch(uses)
                ? named
                : Stream.concat(named.stream(), Stream.of(feature)).toList();
    }

    private static boolean hasVectors(Entry entry) {
        return entry instanceof Entry.Commit commit && commit.vectors() != null;
    }

    private static boolean bringsKeys(Entry entry) {
        return entry instanceof Entry.KeysFilled
                || (entry instanceof Entry.Commit commit
                        && commit.change().adds().stream().anyMatch(RunRef::hasKeys));
    }

    private static boolean namesPathsByToken(Entry entry) {
        return entry instanceof Entry.Commit commit
                && commit.token() != null
                && commit.change().runs().findAny().isPresent();
    }

    /** Whether a commit of the table came from somebody who may have no rights in the store. */
    public boolean hasPathsOfTokens() {
        return writers.contains(TOKEN_PATHS);
    }

    public boolean keepsSpares() {
        return writers.contains(SPARES);
    }

    public Features keepingSpares(boolean keeps) {
        Stream<String> others = writers.stream().filter(name -> !name.equals(SPARES));
        return new Features(readers, (keeps ? Stream.concat(others, Stream.of(SPARES)) : others).toList());
    }

    public boolean isWritable() {
        return KNOWN.containsAll(writers);
    }

    public void requireWritable() {
        require(writers, "write");
    }

    private static void require(List<String> features, String use) {
        List<String> unknown =
                features.stream().filter(name -> !KNOWN.contains(name)).toList();
        if (!unknown.isEmpty()) {
            throw Envelope.needsUpgrade("This release cannot " + use
                    + " the table, because it does not know the feature " + String.join(" or ", unknown));
        }
    }
}
