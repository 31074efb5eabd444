package dev.ledgerline.core.cache;

import static dev.ledgerline.core.cache.Blocks.BLOCK_BYTES;
import static dev.ledgerline.core.store.StoreContract.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Pause;
import dev.ledgerline.core.store.ScheduledStore;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BlockCacheTest {
    private static final int CAP_BYTES = 8 << 20;
    private static final byte[] CONTENT = randomBytes(3_000_000);

    private final TestResources owned = TestResources.create(64 << 20, CAP_BYTES);
    private final Resources resources = owned.resources();
    private final FaultyStore faulty = new FaultyStore();
    private final List<StoreStep> steps = faulty.recordSteps();
    private final BlockCache store = new BlockCache(faulty, resources);

    @BeforeEach
    void createPart() {
        faulty.objects().create("part", ByteBuffer.wrap(CONTENT));
    }

    @AfterEach
    void close() {
        owned.close();
    }

    @Test
    void scatteredReadsOnManyThreadsFetchEachBlockOnce() {
        resources.cores().forEachBlocking(8, reader -> readScattered("part", reader, 500));

        assertThat(resources.disk().cacheBytes()).isLessThan(CONTENT.length + 4096);
        assertThat(blocksRead("part")).isEqualTo(1 + CONTENT.length / BLOCK_BYTES);
    }

    @Test
    void anUploadIsReadBackWithoutAskingTheStore() {
        try (Upload upload = store.upload("own")) {
            upload.write(ByteBuffer.wrap(CONTENT));
            upload.finish();
        }
        readScattered("own", 1, 200);
        assertThat(blocksRead("own")).isZero();

        store.distrust("own");
        assertReads("own", 0, 1);
        assertThat(blocksRead("own")).isOne();
    }

    @Test
    void aDamagedCopyOfASmallObjectIsNone() {
        try (TestResources roomy = TestResources.inline(256 << 20)) {
            RecentObjects recent = new RecentObjects(roomy.resources());
            recent.put("slot", new byte[100]);
            assertThat(recent.get("slot")).hasSize(100);

            roomy.overwriteScratchFiles();

            assertThat(recent.get("slot")).isNull();
            assertThat(recent.has("slot")).isFalse();
        }
    }

    @Test
    void oneSmallReadFetchesOneBlock() {
        assertReads("part", 1_000_000, 1000);

        assertThat(resources.disk().cacheBytes()).isEqualTo(BLOCK_BYTES);
    }

    @Test
    void aSequentialReaderHasBlocksFetchedAheadOfIt() {
        for (int offset = 0; offset < 4 * BLOCK_BYTES; offset += 10_000) {
            assertReads("part", offset, 10_000);
        }

        awaitCached(8 * BLOCK_BYTES);
    }

    @Test
    void scatteredReadsAmongPresentBlocksFetchNothingBeyondThem() {
        for (long block = 0; block < 8; block++) {
            CachedObject.fetchAll(
                    List.of(new CachedObject.Range(store.object("part"), new Span(block * BLOCK_BYTES, 1))));
        }
        for (int block : new int[] {7, 3, 6, 1, 5, 2}) {
            assertReads("part", block * BLOCK_BYTES - 500, 1000);
        }
        // Any guess would have been queued by now, ahead of this.
        faulty.objects().create("later", ByteBuffer.wrap(CONTENT));
        assertReads("later", 0, CONTENT.length);

        assertThat(blocksRead("part")).isEqualTo(8);
    }

    @Test
    void anAnnouncedRangeIsFetchedWithoutAReader() {
        store.object("part").readAhead(new Span(0, CONTENT.length));

        awaitCached(CONTENT.length);
    }

    @Test
    void readsStayRightWhileObjectsEvictEachOther() {
        for (int copy = 0; copy < 6; copy++) {
            faulty.objects().create("copy" + copy, ByteBuffer.wrap(CONTENT));
        }

        resources.cores().forEachBlocking(6, copy -> readScattered("copy" + copy, copy, 60));

        assertThat(resources.disk().usedBytes()).isLessThanOrEqualTo(CAP_BYTES);
    }

    @Test
    void withSpillsTakingTheDiskReadsGoStraightToTheStore() {
        readScattered("part", 1, 20);
        try (Spill spill = resources.disk().newSpill()) {
            spill.create("sort", ByteBuffer.allocate(CAP_BYTES - 100_000));

            readScattered("part", 2, 20);
        }
    }

    @Test
    void aPlanDoesNotWaitForABlockThatTheBackgroundIsFetching() {
        try (Pause background = faulty.pauseAt(StoreStep.Kind.READ_RANGE.of("part"))) {
            IoClass.FILL_AHEAD.run(() -> store.object("part").readAhead(new Span(0, 1)));
            background.awaitReached();

            assertReads("part", 0, 1000);

            assertThat(blocksRead("part")).isEqualTo(2);
        }
    }

    @Test
    void aReadThatIsLeftBehindByItsTwinNeverTouchesTheCallersBuffer() throws InterruptedException {
        CountDownLatch ended = new CountDownLatch(2);
        Store counting = new ForwardingStore(faulty) {
            @Override
            public long stream(String name, Span range, Sink sink) {
                long size = super.stream(name, range, sink);
                ended.countDown();
                return size;
            }
        };
        byte[] buffer = new byte[100];
        try (Pause unused = faulty.pauseAt(StoreStep.Kind.READ_RANGE.of("part"))) {
            new ScheduledStore(counting, resources.io()).read("part", 0, buffer, 0, buffer.length);
            assertThat(buffer).isEqualTo(Arrays.copyOf(CONTENT, buffer.length));
            Arrays.fill(buffer, (byte) 0);
        }
        ended.await();

        assertThat(buffer).containsOnly(0);
    }

    private long blocksRead(String name) {
        return steps.stream().filter(StoreStep.Kind.READ_RANGE.of(name)).count();
    }

    private void awaitCached(long bytes) {
        while (resources.disk().cacheBytes() < bytes) {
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
        store.read(name, offset, range, 0, length);
        assertThat(range).isEqualTo(Arrays.copyOfRange(CONTENT, offset, offset + length));
    }
}
