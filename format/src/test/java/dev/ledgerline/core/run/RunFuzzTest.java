package dev.ledgerline.core.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores.Priority;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.MemoryStore;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/**
 * Changes sections and gives them a right checksum again, so that the decoders see the damage. Clients write runs, so
 * a faulty one could send such bytes. Reading must succeed or answer {@code corrupt}, in bounded time and memory.
 */
class RunFuzzTest {
    private static final int TRIALS = Integer.getInteger("ledgerline.fuzzTrials", 300);
    private static final int MOST_ALLOCATED_BYTES = 64 << 20;
    private static final byte[] EDGE_BYTES = {0, 1, 2, 56, 57, 64, 0x7F, (byte) 0x80, (byte) 0xC0, (byte) 0xFF};
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Section(String object, int offset, int payloadBytes, int salt) {}

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void malformedSectionsWithRightChecksumsAreReadOrCorrupt(int seed) {
        Random random = new Random(seed * 7919L);
        try (RunFixture fixture = new RunFixture(TestResources.inline(110 << 20))) {
            List<Row> rows = new RandomRows(random, 6).rows(70 + random.nextInt(200));
            RunRef ref = fixture.write(rows, RunFixture.STORED, new int[] {1, 40, 400, 400}[seed % 4])
                    .ref();
            List<List<Section>> objects = ref.objectNames().stream()
                    .map(name -> sectionsOf(name, fixture.store.read(name)))
                    .toList();
            KeyBatch keys = Row.keysOf(rows.stream().map(Row::path).toList());
            int refusals = 0;
            for (int trial = 0; trial < TRIALS; trial++) {
                List<Section> sections = objects.get(random.nextInt(objects.size()));
                // Footers and indexes come last, and deserve more than their share.
                int back = random.nextInt(random.nextBoolean() ? sections.size() : Math.min(10, sections.size()));
                Section section = sections.get(sections.size() - 1 - back);
                MemoryStore damaged = fixture.store.copy();
                damaged.damage(section.object(), bytes -> mutate(bytes, section, random));
                fixture.resources.cache().clear();
                refusals += askEverything(new Runs(damaged, fixture.resources), ref, keys);
            }
            assertTrue(refusals > 0);
        }
    }

    /** Returns how many questions were refused. */
    private static int askEverything(Runs runs, RunRef ref, KeyBatch keys) {
        Run run = runs.open(ref);
        if (isAnswered(run::verify)) {
            assertConsistent(run);
            return 0;
        }
        List<Runnable> questions = List.of(
                () -> Row.readAll(run),
                () -> readEveryFifthEntry(run),
                () -> askForOverlaps(run),
                () -> run.find(keys, (key, row) -> assertTrue(row < run.rows())),
                () -> assertTrue(run.lowerBound(keys.paths().get(keys.size() / 2)) <= run.rows()),
                () -> run.streams().forEach(run::bounds),
                () -> new RunDump(line -> {}, 10).run(run),
                () -> merge(run, runs));
        return 1
                + (int) questions.stream()
                        .filter(question -> !isAnswered(question))
                        .count();
    }

    private static void readEveryFifthEntry(Run run) {
        int[] rows =
                IntStream.iterate(4, row -> row < run.rows(), row -> row + 5).toArray();
        String before = "";
        for (EntryCursor entry = run.entries(RoaringBitmap.bitmapOf(rows));
                entry.advance();
                before = Row.pathOf(entry)) {
            assertTrue(Row.pathOf(entry).compareTo(before) > 0);
        }
    }

    private static void askForOverlaps(Run run) {
        Part part = run.part(0);
        for (StreamId stream : part.streams()) {
            for (int block = 0; block < part.blockCount() && stream.kind() == Kind.LONG; block++) {
                new BlockReader().mayOverlap(part, stream, stream, block, 5, 7);
            }
        }
    }

    /** Whatever passes verification is a sound run, if not the one that was written. */
    private static void assertConsistent(Run run) {
        List<String> paths = Row.readAll(run).stream().map(Row::path).toList();
        List<String> found = new ArrayList<>();
        run.find(Row.keysOf(paths), (key, row) -> found.add(paths.get(row)));
        assertEquals(paths, found);
    }

    private static void merge(Run run, Runs target) {
        RunMerger.merge(List.of(MaskedRun.whole(run)), target, 1, 0, Duplicates.NEWEST_WINS, Use.COMMIT, Priority.BULK);
    }

    private static boolean isAnswered(Runnable question) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        try {
            question.run();
            return true;
        } catch (CorruptException refusal) {
            assertNotNull(RunId.ofObject(refusal.objectName()));
            return false;
        } catch (LedgerlineException refusal) {
            assertTrue(refusal.detail().contains("Upgrade Ledgerline"), refusal.detail());
            return false;
        } finally {
            long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
            assertTrue(allocated < MOST_ALLOCATED_BYTES, allocated + " bytes were allocated");
        }
    }

    private static byte[] mutate(byte[] bytes, Section section, Random random) {
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
            int within = random.nextBoolean() ? section.payloadBytes() : Math.min(8, section.payloadBytes());
            int at = random.nextInt(within);
            byte value = random.nextBoolean() ? EDGE_BYTES[random.nextInt(EDGE_BYTES.length)] : (byte) random.nextInt();
            // A stretch of one byte makes long numbers.
            int end = Math.min(section.payloadBytes(), at + (random.nextInt(4) == 0 ? 1 + random.nextInt(11) : 1));
            Arrays.fill(bytes, section.offset() + at, section.offset() + end, value);
        }
        int checksum = Crc32c.of(bytes, section.offset(), section.payloadBytes()) ^ section.salt();
        LittleEndian.putInt(bytes, section.offset() + section.payloadBytes(), checksum);
        return bytes;
    }

    /** Finds the sections by their checksums alone, which also shows that they cover every byte. */
    private static List<Section> sectionsOf(String name, byte[] bytes) {
        String suffix = name.substring(name.lastIndexOf('.') + 1);
        int part = suffix.equals("manifest") ? RunFormat.MANIFEST : Integer.parseInt(suffix);
        int footer = bytes.length - LittleEndian.getInt(bytes, bytes.length - Footer.TRAILER_BYTES);
        List<Section> sections = new ArrayList<>();
        for (int offset = 0; offset < bytes.length; ) {
            int salt = offset == footer ? 0 : RunId.ofObject(name).salt(part, offset);
            CRC32C crc = new CRC32C();
            int end = offset;
            do {
                crc.update(bytes[end++]);
            } while (((int) crc.getValue() ^ salt) != LittleEndian.getInt(bytes, end));
            sections.add(new Section(name, offset, end - offset, salt));
            offset = end + RunFormat.CHECKSUM_BYTES;
        }
        return sections;
    }
}
