package dev.ledgerline.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.PageIn;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StatisticsReader;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.lookup.KeyBatch;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

class FetchedEntriesTest {
    private static final int ROWS = 140_000;

    @Test
    void afterARunsEntriesAreFetchedItsPathsAreReadAndFoundWithoutAskingS3() throws IOException {
        try (RelayedStore bucket = new RelayedStore(64 << 20)) {
            RunRef ref = write(new Runs(bucket.direct, bucket.resources));
            Runs runs = new Runs(bucket.store, bucket.resources);

            runs.fetchEntries(ref);

            assertThat(bucket.resources.disk().cacheBytes())
                    .as("statistics are left")
                    .isLessThan(ref.bytes() / 2);
            int requests = bucket.relay.requests().size();
            Run run = runs.open(ref);
            for (int row = 0; row < ROWS; row += 997) {
                EntryCursor entry = run.entries();
                entry.seek(row);
                assertThat(entry.path()).isEqualTo(path(row));
                assertThat(rowsOf(run, path(row))).containsExactly(row);
            }
            assertThat(bucket.relay.requests()).hasSize(requests);
        }
    }

    @Test
    void pathsThatAPowerCutZeroedAreReadFromS3Again(@TempDir Path directory) throws IOException {
        String location = S3Server.shared().newLocation();
        RunRef ref;
        try (Resources before = Resources.open(64 << 20, directory, 64 << 20)) {
            Runs runs = new Runs(Stores.open(location, before), before);
            ref = write(runs);
            runs.fetchEntries(ref);
        }
        try (Stream<Path> files = Files.list(directory.resolve("ledgerline-paths"))) {
            for (Path file : files.toList()) {
                byte[] bytes = Files.readAllBytes(file);
                Arrays.fill(bytes, 0, bytes.length / 2, (byte) 0);
                Files.write(file, bytes);
            }
        }

        try (Resources after = Resources.open(64 << 20, directory, 64 << 20)) {
            Run run = new Runs(Stores.open(location, after), after).open(ref);
            assertThat(after.disk().cacheBytes()).isPositive();
            for (int row = 0; row < ROWS; row += 997) {
                assertThat(rowsOf(run, path(row))).containsExactly(row);
            }
        }
    }

    @Test
    void theStatisticsOfScatteredRowsCostOneSmallRequestForFourColumnsAndThenNone() throws IOException {
        try (RelayedStore bucket = new RelayedStore(1 << 30)) {
            RunRef ref = write(new Runs(bucket.direct, bucket.resources));
            Runs runs = new Runs(bucket.store, bucket.resources);
            runs.fetchEntries(ref);
            int[] rows = {5, 40_000, 65_535, 65_536, ROWS - 1};
            EntryBatch files = new EntryBatch();
            files.addRows(runs.open(ref), RoaringBitmap.bitmapOf(rows));
            StatisticsReader reader = new StatisticsReader(runs.open(ref).streams());
            int requests = bucket.relay.requests().size();
            long diskBytes = bucket.resources.disk().cacheBytes();

            reader.read(files);
            RowBatch stats = reader.read(files);

            assertThat(bucket.relay.requests().size() - requests).isBetween(1, 3 * rows.length);
            assertThat(bucket.resources.disk().cacheBytes() - diskBytes).isLessThan(64 << 10);
            long[] written = new Random(1).longs(12L * ROWS).toArray();
            for (int i = 0; i < rows.length; i++) {
                for (int column = 0; column < 12; column++) {
                    assertThat(stats.longs(StreamId.min(column, Kind.LONG)).get(i))
                            .isEqualTo(written[12 * rows[i] + column]);
                }
            }
        }
    }

    @Test
    void aPrefetchAsksForTheFootersOfAllPartsAtOnce() throws IOException {
        try (RelayedStore bucket = new RelayedStore(1 << 30)) {
            RunRef ref = write(new Runs(bucket.direct, bucket.resources));
            Run run = new Runs(bucket.store, bucket.resources).open(ref);
            run.partOf(0);
            CountDownLatch unasked = new CountDownLatch(run.partCount());
            AtomicInteger metTheOthers = new AtomicInteger();
            FaultyRelay.Fault waitForTheOthers = upstream -> {
                unasked.countDown();
                metTheOthers.addAndGet(await(unasked) ? 1 : 0);
                return upstream.forward();
            };
            bucket.relay.script(waitForTheOthers, waitForTheOthers, waitForTheOthers);

            prefetch(run, 0, 70_000, ROWS - 1);

            assertThat(metTheOthers).hasValue(3);
        }
    }

    @Test
    void aSmallRunComesWholeInOneRound() throws IOException {
        try (RelayedStore bucket = new RelayedStore(1 << 30)) {
            RunRef ref = write(new Runs(bucket.direct, bucket.resources), 20_000);
            bucket.resources.cache().clear();
            Run run = new Runs(bucket.store, bucket.resources).open(ref);
            Prefetch prefetch = new Prefetch();
            prefetch.addIfSmall(run);
            prefetch.await();

            bucket.direct.delete(ref.objectNames());

            run.verify();
        }
    }

    @Test
    void aForgedReferenceDoesNotSpoilTheOpenRun() throws IOException {
        try (RelayedStore bucket = new RelayedStore(1 << 30)) {
            Runs runs = new Runs(bucket.store, bucket.resources);
            RunRef ref = write(runs, 1000);
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            ref.writeTo(new DataOutputStream(bytes));
            RunRef forged = RunRef.readFrom(ByteBuffer.wrap(bytes.toByteArray()).putInt(25, 999));

            assertThat(runs.open(forged).rows()).isEqualTo(999);
            assertThat(runs.open(ref).rows()).isEqualTo(1000);
        }
    }

    private static void assertReads(Run run, int... rows) {
        RoaringBitmap chosen = RoaringBitmap.bitmapOf(rows);
        EntryCursor entry = run.entries(chosen);
        for (int row : chosen) {
            assertThat(entry.advance()).isTrue();
            assertThat(entry.row()).isEqualTo(row);
            assertThat(entry.path()).isEqualTo(path(row));
            assertThat(entry.size()).isEqualTo(row);
            assertThat(entry.partitionId()).isZero();
        }
        assertThat(entry.advance()).isFalse();
    }

    @Test
    void aSmallRunBringsTheStreamsThatAreAskedForAndNoOthers() throws IOException {
        try (RelayedStore bucket = new RelayedStore(1 << 30)) {
            RunRef ref = write(new Runs(bucket.direct, bucket.resources), 20_000);
            Runs runs = new Runs(bucket.store, bucket.resources);
            StreamId wanted = StreamId.min(1, Kind.LONG);

            runs.fetchEntries(ref, List.of(wanted), 1);

            int requests = bucket.relay.requests().size();
            Part part = runs.open(ref).part(0);
            for (int block = 0; block < part.blockCount(); block++) {
                new BlockReader().read(part, wanted, block, new LongVector());
            }
            assertReads(runs.open(ref), 0, 9000, 19_999);
            assertThat(bucket.relay.requests()).hasSize(requests).hasSizeLessThanOrEqualTo(4);
            assertThat(bucket.resources.disk().cacheBytes()).isLessThan(ref.bytes() / 2);
        }
    }

    @Test
    void pagingInReadsOnlyWhatHasACopy() throws IOException {
        try (RelayedStore bucket = new RelayedStore(1 << 30)) {
            RunRef copied = write(new Runs(bucket.direct, bucket.resources));
            RunRef other = write(new Runs(bucket.direct, bucket.resources), 100);
            Runs runs = new Runs(bucket.store, bucket.resources);
            runs.fetchEntries(copied);
            int requests = bucket.relay.requests().size();
            int[] rows = {0, 1, 31, 32, 4095, 4096, 65_535, 65_536, ROWS - 1};

            PageIn pages = new PageIn();
            pages.addRows(runs.open(copied), RoaringBitmap.bitmapOf(rows));
            pages.addRows(runs.open(other), RoaringBitmap.bitmapOf(7));
            pages.await(bucket.resources.disk().slowReads());

            assertReads(runs.open(copied), rows);
            assertThat(bucket.relay.requests()).hasSize(requests);
        }
    }

    private static boolean await(CountDownLatch latch) throws IOException {
        try {
            return latch.await(10, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }

    private static void prefetch(Run run, int... rows) {
        Prefetch prefetch = new Prefetch();
        prefetch.addRows(run, RoaringBitmap.bitmapOf(rows));
        prefetch.await();
    }

    private static List<Integer> rowsOf(Run run, String path) {
        KeyBatch keys = new KeyBatch(1);
        keys.add(path.getBytes(UTF_8), 0, path.length());
        List<Integer> rows = new ArrayList<>();
        run.find(keys, (key, row) -> rows.add(row));
        return rows;
    }

    private static RunRef write(Runs runs) {
        return write(runs, ROWS);
    }

    private static RunRef write(Runs runs, int rows) {
        Random random = new Random(1);
        RowBatch batch = new RowBatch();
        for (int i = 0; i < rows; i++) {
            int row = batch.addEntry(path(i), i, 0);
            for (int column = 0; column < 12; column++) {
                batch.longs(StreamId.min(column, Kind.LONG)).set(row, random.nextLong());
            }
        }
        try (RunWriter writer = runs.writer(0, 0, MemoryBudget.Use.COMMIT)) {
            writer.append(batch);
            return writer.finish();
        }
    }

    private static String path(int row) {
        return "part-%08d".formatted(row);
    }
}
