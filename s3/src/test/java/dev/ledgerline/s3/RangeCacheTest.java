package dev.ledgerline.s3;

import static dev.ledgerline.core.store.StoreContract.randomBytes;
import static dev.ledgerline.s3.CachedObject.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.platform.Platform;
import dev.ledgerline.core.store.Spill;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RangeCacheTest {
    private static final int CAP_BYTES = 8 << 20;
    private static final byte[] CONTENT = randomBytes(3_000_000);

    private final RelayedStore bucket = new RelayedStore(CAP_BYTES);

    @BeforeEach
    void createPart() {
        bucket.direct.create("part", ByteBuffer.wrap(CONTENT));
    }

    @AfterEach
    void close() throws IOException {
        bucket.close();
    }

    @Test
    void scatteredReadsOnManyThreadsFetchEachChunkOnce() {
        bucket.resources.cores().forEachBlocking(8, reader -> readScattered("part", reader, 500));

        assertThat(bucket.resources.disk().cacheBytes()).isLessThan(CONTENT.length + 4096);
        assertThat(bucket.relay.requests()).hasSizeLessThan(2 * CONTENT.length / CHUNK_BYTES);
    }

    @Test
    void anUploadIsReadBackWithoutAskingS3() {
        try (Upload upload = bucket.store.upload("own")) {
            upload.write(ByteBuffer.wrap(CONTENT));
            upload.finish();
        }
        readScattered("own", 1, 200);
        assertThat(bucket.relay.requests()).noneMatch(head -> head.startsWith("GET"));

        bucket.store.distrust("own");
        assertReads("own", 0, 1);
        assertThat(bucket.relay.requests()).anyMatch(head -> head.startsWith("GET"));
    }

    @Test
    void oneSmallReadFetchesOneChunk() {
        assertReads("part", 1_000_000, 1000);

        assertThat(bucket.resources.disk().cacheBytes()).isEqualTo(CHUNK_BYTES);
    }

    @Test
    void aSequentialReaderHasChunksFetchedAheadOfIt() {
        for (int offset = 0; offset < 4 * CHUNK_BYTES; offset += 10_000) {
            assertReads("part", offset, 10_000);
        }

        awaitCached(8 * CHUNK_BYTES);
    }

    @Test
    void scatteredReadsAmongPresentChunksFetchNothingBeyondThem() {
        for (long chunk = 0; chunk < 8; chunk++) {
            bucket.store.fetchAll(List.of(new Store.Range("part", chunk * CHUNK_BYTES, 1)));
        }
        for (int chunk : new int[] {7, 3, 6, 1, 5, 2}) {
            assertReads("part", chunk * CHUNK_BYTES - 500, 1000);
        }
        // Any guess would have been queued by now, ahead of this.
        bucket.direct.create("later", ByteBuffer.wrap(CONTENT));
        assertReads("later", 0, CONTENT.length);

        assertThat(bucket.relay.requests())
                .filteredOn(head -> head.startsWith("GET") && head.contains("/part "))
                .hasSize(8);
    }

    @Test
    void anAnnouncedRangeIsFetchedWithoutAReader() {
        bucket.store.readAhead("part", 0, CONTENT.length);

        awaitCached(CONTENT.length);
    }

    @Test
    void readsStayRightWhileObjectsEvictEachOther() {
        for (int copy = 0; copy < 6; copy++) {
            bucket.direct.create("copy" + copy, ByteBuffer.wrap(CONTENT));
        }

        bucket.resources.cores().forEachBlocking(6, copy -> readScattered("copy" + copy, copy, 60));

        assertThat(bucket.resources.disk().usedBytes()).isLessThanOrEqualTo(CAP_BYTES);
    }

    @Test
    void withSpillsTakingTheDiskReadsGoStraightToS3() {
        readScattered("part", 1, 20);
        try (Spill spill = bucket.resources.disk().newSpill()) {
            spill.create("sort", ByteBuffer.allocate(CAP_BYTES - 100_000));

            readScattered("part", 2, 20);
        }
    }

    private void awaitCached(long bytes) {
        while (bucket.resources.disk().cacheBytes() < bytes) {
            Platform.system().sleep(Duration.ofMillis(5));
        }
        assertReads("part", 0, CONTENT.length);
    }

    private void readScattered(String name, long seed, int count) {
        Random random = new Random(seed);
        for (int i = 0; i < count; i++) {
            assertReads(name, random.nextInt(CONTENT.length - 1000), 1000);
        }
    }

    private void assertReads(String name, int offset, int length) {
        byte[] range = new byte[length];
        bucket.store.read(name, offset, range, 0, length);
        assertThat(range).isEqualTo(Arrays.copyOfRange(CONTENT, offset, offset + length));
    }
}
