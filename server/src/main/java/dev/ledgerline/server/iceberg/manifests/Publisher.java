package dev.ledgerline.server.iceberg.manifests;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders.Generation;
import dev.ledgerline.core.write.commit.KeySearch;
import dev.ledgerline.server.iceberg.Client;
import dev.ledgerline.server.iceberg.IcebergSchema;
import dev.ledgerline.server.iceberg.SoundFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Stores a version's manifests, their list and its metadata, and reuses what it stored for earlier ones. Thread-safe. */
final class Publisher {
    /** How long a client can go on with what it has loaded. */
    static final Duration READABLE_FOR = Duration.ofHours(3);

    /** After that all manifests are written anew, so that the earlier ones can go together. */
    private static final Duration REUSED_FOR = Duration.ofHours(1);

    private static final int PIECES_AT_ONCE = 8;
    private static final int LARGE_PIECES_AT_ONCE = 2;
    private static final int BYTES_PER_PIECE = 1024;
    private static final int ATTEMPTS = 3;

    private final Resources resources;
    private final Cache cache;
    private final PieceWriter.Means means;

    /** @param reply to a load, which nobody changes */
    @SuppressWarnings("ArrayRecordComponent")
    record Publication(long version, Generation generation, byte[] reply) {}

    /** A copy of a table has the same id. */
    private record GenerationKey(String location, String tableId) {}

    private record PublicationKey(Generation generation, long version, Client client) {}

    /** @param shape stands for all that the manifests depend on, apart from the files */
    private record PieceKey(Generation generation, String shape, String files) {}

    /** A file that was absent counts as sound, and so is looked for again in the next generation. */
    private record SoundKey(Generation generation, String shape, int places) {}

    Publisher(Resources resources, WaitingThreads waiters) {
        this.resources = resources;
        cache = resources.cache();
        means = new PieceWriter.Means(resources, waiters);
    }

    ManifestFolders foldersOf(TableInfo table) {
        // Without the disk cache, which would keep copies that nobody reads.
        return new ManifestFolders(Stores.scheduled(Stores.open(table.location()), resources));
    }

    /** @param servedFor how long from now loads may be answered with it */
    Publication publish(Table table, TableInfo version, Client client, Duration servedFor) {
        ManifestFolders folders = foldersOf(version);
        GenerationKey key = new GenerationKey(version.location(), version.id());
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Shelf shelf = new Shelf(folders, generationFor(table, key, folders, servedFor), client);
            Publication publication = cache.get(
                    new PublicationKey(shelf.generation(), version.version(), client),
                    () -> table.reading(At.version(version.version()), view -> write(shelf, version, view)),
                    made -> made.reply.length);
            if (folders.isOpen(shelf.generation())) {
                return publication;
            }
            cache.remove(key);
            folders.deleteClosed();
        }
        throw LedgerlineException.busy("The table's manifests were deleted while they were written. Try again.");
    }

    private Generation generationFor(Table table, GenerationKey key, ManifestFolders folders, Duration servedFor) {
        long nowMillis = resources.platform().nowMillis();
        long neededMillis = nowMillis + servedFor.plus(READABLE_FOR).toMillis();
        Generation known = cache.peek(key);
        if (known != null && known.expiryMillis() >= neededMillis) {
            return known;
        }
        Generation opened = folders.open(neededMillis + REUSED_FOR.toMillis(), resources.platform());
        // What was erased before the marker was stored must be known here before anything is written under it.
        table.forReadThatHasWaited(Duration.ZERO).describe(At.newest());
        cache.put(key, opened, 2L * key.location.length());
        means.waiters().offer(() -> IoClass.UPKEEP.run(() -> folders.deleteExpired(nowMillis)));
        return opened;
    }

    private Publication write(Shelf shelf, TableInfo version, View view) {
        boolean isLarge = version.liveFiles() > ManifestLoads.MOST_FRESH_FILES;
        long rows = view.files().stream().mapToLong(run -> run.run().rows()).sum();
        long listBytes = rows / Piece.ROWS * BYTES_PER_PIECE;
        if (listBytes > cache.capacityBytes() / 4) {
            throw LedgerlineException.tooLarge("The list of this table's manifests needs " + Sizes.describe(listBytes)
                    + " of memory, which is too much for this coordinator. Pack the table, or raise --memory.");
        }
        try (Loan memory = cache.newLoan()) {
            memory.resize(listBytes);
            Cores cores = resources.cores();
            List<Manifest> manifests = isLarge
                    ? cores.inBulk(() -> manifestsOf(shelf, version, view, LARGE_PIECES_AT_ONCE))
                    : cores.inTurn(Effort.costly(), () -> manifestsOf(shelf, version, view, PIECES_AT_ONCE));
            String list = Shelf.newEnding("list.avro");
            String file = Shelf.newEnding("metadata.json");
            String metadata = LoadReply.metadata(version, shelf, shelf.locationOf(list), manifests);
            List<Runnable> writes = List.of(
                    () -> shelf.put(list, Manifest.listOf(manifests)), () -> shelf.put(file, UTF_8.encode(metadata)));
            cores.forEachBlocking(writes, writes.size(), Runnable::run);
            return new Publication(
                    version.version(), shelf.generation(), LoadReply.of(shelf.locationOf(file), metadata));
        }
    }

    private List<Manifest> manifestsOf(Shelf shelf, TableInfo version, View view, int atOnce) {
        ManifestLayout layout = ManifestLayout.of(version.definition(), version.liveFiles());
        String shape = KeySearch.hash(List.of(
                        layout.header(),
                        layout.statistics(),
                        new IcebergSchema(version.definition()).nameMapping(),
                        view.imported().hasNoSpares(),
                        shelf.client())
                .toString());
        SoundKey soundKey = new SoundKey(shelf.generation(), shape, SoundFiles.placesFor(version.liveFiles()));
        Supplier<SoundFiles> sound =
                () -> cache.getShared(soundKey, () -> new SoundFiles(version.liveFiles()), SoundFiles::bytes);
        PieceWriter writer = new PieceWriter(means, shelf, version, view.imported(), layout, sound);
        List<Piece> pieces = Piece.of(view.files());
        List<List<Manifest>> written = new ArrayList<>(Collections.nCopies(pieces.size(), List.of()));
        resources
                .cores()
                .forEachBlocking(IntStream.range(0, pieces.size()).boxed().toList(), atOnce, i -> {
                    List<Selection> files = pieces.get(i).liveFiles();
                    if (!files.isEmpty()) {
                        written.set(
                                i,
                                cache.get(
                                        new PieceKey(shelf.generation(), shape, Piece.digestOf(files)),
                                        () -> writer.write(files),
                                        made -> made.stream()
                                                .mapToLong(Manifest::heldBytes)
                                                .sum()));
                    }
                });
        return written.stream().flatMap(List::stream).toList();
    }
}
