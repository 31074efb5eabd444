package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Bitmaps of dead rows of 4 MiB each, of which the cache keeps one whole. */
class SlicedBitmapsTest {
    private static final int ROWS = 1 << 25;
    private static final int BITMAPS = 6;

    private final Random random = new Random(1);
    private final RoaringBitmap rows = new RoaringBitmap();

    SlicedBitmapsTest() {
        for (int row = 0; row < ROWS; row += 1 + random.nextInt(20)) {
            rows.add(row);
        }
    }

    @Test
    void bitmapsThatOutgrowTheCacheAreFetchedOnce() throws IOException {
        try (RelayedStore bucket = new RelayedStore(64 << 20, ManualClock.standingStill(1))) {
            List<DeadRows> runs = write(bucket);

            assertThat(askAll(runs, bucket)).isEqualTo(runs);
            assertThat(askAll(runs, bucket)).isEmpty();
            assertThat(bucket.resources.cache().usedBytes()).isLessThan(5 << 20);
        }
    }

    @Test
    void aLocalCopyThatIsLostOrDamagedIsFetchedAgain() throws IOException {
        try (RelayedStore bucket = new RelayedStore(64 << 20, ManualClock.standingStill(1))) {
            List<DeadRows> runs = write(bucket);
            askAll(runs, bucket);
            Store store = storage(bucket).store();

            // Which bitmap stays whole, and so has no copy, is the cache's choice.
            List<DeadRows> copied =
                    runs.stream().filter(run -> copyOf(run, bucket) != null).toList();
            assertThat(copied).hasSizeGreaterThanOrEqualTo(2);

            store.distrust(name(copied.get(0)));
            copyOf(copied.get(1), bucket).write(0, ByteBuffer.allocate(2 << 20));

            assertThat(askAll(runs, bucket)).containsExactly(copied.get(0), copied.get(1));
            assertThat(askAll(runs, bucket)).isEmpty();
        }
    }

    @Test
    void withoutRoomOnTheDiskS3IsNeverAskedForSlices() throws IOException {
        try (RelayedStore bucket = new RelayedStore(1 << 20, ManualClock.standingStill(1))) {
            List<DeadRows> runs = write(bucket);

            askAll(runs, bucket);
            askAll(runs, bucket);

            assertThat(bucket.relay.requests()).isNotEmpty().allSatisfy(head -> assertThat(head)
                    .doesNotContainIgnoringCase("Range:"));
        }
    }

    private List<DeadRows> write(RelayedStore bucket) {
        Storage writer = Storage.in(bucket.direct.under("t/_ledgerline"), bucket.resources);
        List<DeadRows> runs = IntStream.range(0, BITMAPS)
                .mapToObj(run -> new DeadRows.Saved(new RunId(1, run, run), rows.getCardinality(), null))
                .map(saved -> new DeadRows(saved, new RoaringBitmap()))
                .toList();
        runs.forEach(run -> Envelope.DEAD_ROWS.create(writer.store(), name(run), rows));
        return runs;
    }

    /** Returns the runs that S3 was asked for. How often depends on the machine, since a slow attempt is repeated. */
    private List<DeadRows> askAll(List<DeadRows> runs, RelayedStore bucket) {
        int before = bucket.relay.requests().size();
        for (DeadRows run : runs) {
            RoaringBitmap live = new RoaringBitmap();
            random.ints(2000, 0, ROWS).forEach(live::add);
            RoaringBitmap expected = RoaringBitmap.andNot(live, rows);

            run.mask(storage(bucket)).removeFrom(live);

            assertThat(live.equals(expected)).isTrue();
        }
        return runs.stream()
                .filter(run -> bucket.relay.requests().stream().skip(before).anyMatch(head -> head.contains(name(run))))
                .toList();
    }

    private static CacheFile copyOf(DeadRows run, RelayedStore bucket) {
        byte[] location = (storage(bucket).store().location() + "/" + name(run)).getBytes(UTF_8);
        return bucket.resources.disk().findCacheFile("copy1-" + UUID.nameUUIDFromBytes(location));
    }

    private static Storage storage(RelayedStore bucket) {
        return Storage.in(bucket.store.under("t/_ledgerline"), bucket.resources);
    }

    private static String name(DeadRows run) {
        return run.saved().id().objectName("dead");
    }
}
