package dev.ledgerline.core.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.keys.KeyedRuns.Files;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.verify.Inspector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class KeyIndexTest {
    @ParameterizedTest(name = "{0} files of up to {1} keys in {2} MiB")
    @CsvSource({"1,0,110", "1,1,110", "10,200,110", "3,200000,8", "70000,6,110", "3000,200,8", "3000,200,512"})
    void aRunHoldsTheKeysOfItsRows(int count, int mostKeys, long heapMebibytes) {
        for (int seed = 0; seed < (count * mostKeys < 10_000 ? 50 : 2); seed++) {
            Random random = new Random(KeyHash.of(seed + count));
            Files files = Files.random(random, count, mostKeys);
            try (KeyedRuns fixture = new KeyedRuns(heapMebibytes << 20)) {
                Run run = fixture.write(files, seed % 2 * KeyedRuns.INLINE);

                KeyedRuns.assertHolds(files, run, random);
                assertThat(fixture.objects())
                        .containsExactlyInAnyOrderElementsOf(run.ref().objectNames());
                assertEquals(
                        run.ref().isInline() ? 0 : run.ref().bytes(),
                        fixture.objects().stream()
                                .mapToLong(fixture.store::size)
                                .sum());
            }
        }
    }

    /** In the small heaps, neither the inputs' buffers nor their tables of rows fit at once. */
    @ParameterizedTest(name = "{0} runs of up to {1} files of up to {2} keys in {3} MiB")
    @CsvSource({"1,50,5,110,8", "3,8,3,110,8", "300,10,100,8,8", "30,200,200,8,8", "3,150000,4,4,8", "8,4000,800,512,16"
    })
    void aMergeKeepsExactlyTheKeysOfTheRowsThatItKeeps(
            int count, int mostFiles, int mostKeys, long heapMebibytes, long spillMebibytes) {
        for (int seed = 0; seed < (count * mostFiles < 100 ? 100 : 1); seed++) {
            Random random = new Random(KeyHash.of(seed + mostFiles));
            try (KeyedRuns fixture = new KeyedRuns(TestResources.create(
                    heapMebibytes << 20, spillMebibytes << 20, Platform.system(), Cores.pool(3)))) {
                Files expected = new Files();
                List<MaskedRun> inputs = new ArrayList<>();
                for (int i = 0; i < count; i++) {
                    Files files = Files.random(random, 1 + mostFiles / 2 + random.nextInt(mostFiles / 2), mostKeys);
                    Run run = fixture.write(files, random.nextInt(2) * KeyedRuns.INLINE);
                    inputs.add(new MaskedRun(run, killSome(files, expected, random)));
                }

                RunRef merged = RunMerger.merge(
                        inputs,
                        fixture.runs,
                        8,
                        KeyedRuns.INLINE,
                        Duplicates.NEWEST_WINS,
                        Use.MAINTENANCE,
                        Cores.Priority.BULK);

                KeyedRuns.assertHolds(expected, fixture.open(merged), random);
                inputs.forEach(input -> fixture.runs.delete(input.run().ref()));
                assertThat(fixture.objects()).containsExactlyInAnyOrderElementsOf(merged.objectNames());
            }
        }
    }

    private static RowMask killSome(Files files, Files survivors, Random random) {
        double rate = random.nextBoolean() ? 0 : random.nextDouble();
        RoaringBitmap dead = new RoaringBitmap();
        int row = 0;
        for (Map.Entry<String, Map<Integer, long[]>> file : files.byPath.entrySet()) {
            if (row > 0 && random.nextDouble() < rate) {
                dead.add(row);
            } else {
                survivors.byPath.put(file.getKey(), file.getValue());
            }
            row++;
        }
        return RowMask.of(dead);
    }

    @Test
    void sortedKeysFromSeveralWritersFillSeveralObjectsAtUnderFiveBytesEach() {
        int rows = 140_000;
        long keys = 100L * rows;
        long gap = KeyHash.END / keys;
        try (KeyedRuns fixture = new KeyedRuns(110 << 20);
                RunWriter writer = fixture.runs.writer(7, 0, Use.COMMIT)) {
            try (PostingWriter upper = writer.sortedKeys(0);
                    PostingWriter lower = writer.sortedKeys(0)) {
                for (long i = 0; i < keys; i++) {
                    long key = i / 2 + i % 2 * keys / 2;
                    (i % 2 == 0 ? lower : upper).add(key * gap + KeyHash.of(key) % gap, (int) (KeyHash.of(key) % rows));
                }
            }
            RowBatch batch = new RowBatch();
            IntStream.range(0, rows).forEach(row -> batch.addEntry("f" + (1_000_000 + row), 1, 0));
            writer.append(batch);
            Run run = fixture.open(writer.finish());

            run.verify();
            assertThat(run.ref().keyObjects()).isGreaterThan(2);
            assertThat(run.ref().bytes() - run.ref().entryBytes()).isLessThan(5 * keys);
            for (long key = 0; key < keys; key += 9973) {
                KeyCursor cursor = run.keys(0).cursor();
                assertEquals(
                        RoaringBitmap.bitmapOf((int) (KeyHash.of(key) % rows)),
                        cursor.rowsWith(new long[] {key * gap + KeyHash.of(key) % gap}));
                assertThat(cursor.pagesRead()).isLessThanOrEqualTo(key < 100_000 ? 12 : 4);
            }
        }
    }

    @Test
    void postingsOutOfOrderAreRefusedAndNothingIsLeftBehind() {
        try (KeyedRuns fixture = new KeyedRuns(110 << 20)) {
            try (RunWriter writer = fixture.runs.writer(7, 0, Use.COMMIT);
                    PostingWriter keys = writer.sortedKeys(0)) {
                LongStream.range(0, 8_000_000).forEach(i -> keys.add(i << 16, Integer.MAX_VALUE));
                assertThat(fixture.objects()).isNotEmpty();
                assertThrows(IllegalArgumentException.class, () -> keys.add(1, 0));
                assertThrows(IllegalArgumentException.class, () -> keys.add(KeyHash.END, 0));
            }
            assertThat(fixture.objects()).isEmpty();
        }
    }

    @Test
    void everyChangedByteIsFoundAndNoneUnderARightSumCrashesAReader() {
        Random random = new Random(3);
        Files files = Files.random(random, 40, 60);
        files.byPath.put("without keys", Map.of());
        try (KeyedRuns fixture = new KeyedRuns(110 << 20)) {
            RunRef ref = fixture.write(files, 0).ref();
            String name = ref.id().objectName("keys0");
            KeyObjects objects = new KeyObjects(
                    fixture.store,
                    ref.id()::objectName,
                    ref.id().high() ^ ref.id().low());
            byte[] intact = fixture.store.read(name);
            Extent section = Extent.NONE;
            for (int at = 0; at < intact.length; at++) {
                section = at < section.offset() + section.length() ? section : sectionAt(objects, intact, at);
                ByteBuffer changed = ByteBuffer.wrap(intact.clone()).order(ByteOrder.LITTLE_ENDIAN);
                changed.put(at, (byte) (intact[at] ^ 1 << random.nextInt(8)));
                Run damaged = replace(fixture, ref, name, changed);
                assertEquals(
                        name,
                        assertThrows(CorruptException.class, () -> damaged.verifyChecksums(() -> {}))
                                .objectName());

                changed.putInt(
                        section.offset() + section.length() - 4,
                        objects.checksum(section, changed.array(), section.offset()));
                Run forged = replace(fixture, ref, name, changed);
                try {
                    forged.keys(0)
                            .rowsWith(random.longs(50, 0, KeyHash.END).sorted().toArray());
                    forged.verify();
                } catch (CorruptException refusal) {
                    assertEquals(ref.id(), RunId.ofObject(refusal.objectName()));
                }
            }
        }
    }

    private static Extent sectionAt(KeyObjects objects, byte[] bytes, int offset) {
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        return IntStream.rangeClosed(5, bytes.length - offset)
                .mapToObj(length -> new Extent(0, offset, length))
                .filter(section -> objects.checksum(section, bytes, offset) == in.getInt(offset + section.length() - 4))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aKeptCopyHidesNoDamageInTheStore() {
        try (KeyedRuns fixture = new KeyedRuns(110 << 20)) {
            RunRef ref = fixture.write(Files.random(new Random(3), 40, 60), 0).ref();
            String name = ref.id().objectName("keys0");
            BlockCache blocks = new BlockCache(fixture.store, fixture.runs.resources());
            byte[] whole = fixture.store.read(name);
            assertThat(blocks.object(name).keep("table", () -> List.of(new Span(0, whole.length)), whole))
                    .isTrue();
            fixture.store.damage(name, bytes -> {
                byte[] changed = bytes.clone();
                changed[0] ^= 1;
                return changed;
            });

            Run run = new Runs(blocks, fixture.runs.resources()).reopen(ref);
            assertEquals(
                    name,
                    assertThrows(CorruptException.class, () -> run.verifyChecksums(() -> {}))
                            .objectName());
            blocks.delete(List.of(name));
        }
    }

    private static Run replace(KeyedRuns fixture, RunRef ref, String name, ByteBuffer content) {
        fixture.store.delete(List.of(name));
        fixture.store.create(name, content.duplicate());
        fixture.runs.resources().cache().clear();
        return fixture.open(ref);
    }

    @Test
    void inspectDescribesAnObjectOfKeys() {
        Files files = new Files();
        files.byPath.put("a", Map.of(2, new long[] {5, 6, 5}));
        files.byPath.put("b", Map.of());
        try (KeyedRuns fixture = new KeyedRuns(110 << 20)) {
            List<String> lines = new ArrayList<>();
            Inspector.describe(fixture.store, fixture.write(files, 0).ref().id().objectName("keys0"), 10, lines::add);

            assertThat(lines.get(1)).contains("keys[2]: 2 keys", "rows without keys: 1");
        }
    }
}
