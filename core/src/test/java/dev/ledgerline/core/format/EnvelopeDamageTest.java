package dev.ledgerline.core.format;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.write.merge.MergePlan;
import dev.ledgerline.core.write.merge.TaskResult;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

/** Damages the objects that are not runs, and handles. {@code -Dledgerline.fuzzTrials} makes it thorough. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EnvelopeDamageTest {
    private static final int TRIALS = 10 * Integer.getInteger("ledgerline.fuzzTrials", 300);
    private static final int MOST_ALLOCATED_BYTES = 32 << 20;
    private static final int HEADER_BYTES = 6;
    /** CBOR's nulls, long lengths and endless containers, and the extremes of a byte. */
    private static final int[] EDGE_BYTES = {0, 1, 0x1B, 0x5A, 0x5F, 0x7A, 0x7F, 0x80, 0x9A, 0x9F, 0xBF, 0xF6, 0xFF};

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final MemoryStore SAMPLE = SampleTable.write();
    private static final Map<Envelope, Class<?>> CONTENTS = Map.of(
            Envelope.SLOT, Slot.class,
            Envelope.ROOT, TableState.class,
            Envelope.DEAD_ROWS, RoaringBitmap.class,
            Envelope.MERGE_PLAN, MergePlan.class,
            Envelope.TASK_RESULT, TaskResult.class);

    private final Random random = new Random(1);

    @ParameterizedTest
    @EnumSource(names = {"SLOT", "ROOT", "DEAD_ROWS", "MERGE_PLAN", "TASK_RESULT"})
    void damagedBytesNeverChangeAnAnswer(Envelope kind) {
        int version = SampleHistory.LARGE - 1;
        List<String> expected = StoredTablesTest.linesAt(version);
        List<String> objects = objectsOf(kind);
        for (int trial = 0; trial < Math.min(TRIALS / 100, 4 * objects.size()); trial++) {
            MemoryStore store = SAMPLE.copy();
            String name = any(objects);
            store.damage(name, bytes -> mutate(bytes, 0));
            try (SampleTable sample = SampleTable.open(store)) {
                assertThat(sample.plan(version, "TRUE")).isEqualTo(expected);
                assertThat(sample.table().describe(At.newest()).version()).isEqualTo(SampleHistory.NEWEST);
                String merge = sample.table().merges().list().get(0).id();
                sample.putResult(merge, 1, List.of());
                assertThat(sample.table()
                                .commitAt(sample.table().merges().commit(merge))
                                .adds())
                        .hasSize(1);
            } catch (CorruptException refusal) {
                // Roots and bitmaps can be made again, unless cleanup has left nothing older.
                assertThat(kind).as(refusal.detail()).isNotIn(Envelope.ROOT, Envelope.DEAD_ROWS);
                assertThat(name).endsWith(refusal.objectName());
            }
        }
    }

    /** Only a faulty writer could leave such bytes, so what they then mean is not checked. */
    @ParameterizedTest
    @EnumSource(names = {"SLOT", "ROOT", "DEAD_ROWS", "MERGE_PLAN", "TASK_RESULT"})
    void malformedBodiesWithRightChecksumsAreDecodedOrCorrupt(Envelope kind) {
        List<String> objects = objectsOf(kind);
        for (int trial = 0; trial < TRIALS; trial++) {
            byte[] bytes = reseal(mutate(SAMPLE.read(any(objects)), HEADER_BYTES));
            assertAnsweredOrRefused(
                    ErrorCode.CORRUPT, () -> assertThat((Object) kind.open("object", bytes, CONTENTS.get(kind)))
                            .isNotNull());
        }
    }

    @Test
    void malformedHandlesWithRightChecksumsAreAcceptedOrBadRequests() {
        try (SampleTable sample = SampleTable.open(SAMPLE.copy())) {
            List<byte[]> handles = objectsOf(Envelope.TASK_RESULT).stream()
                    .map(name -> Envelope.TASK_RESULT
                            .read(SAMPLE, name, TaskResult.class)
                            .change()
                            .toBytes())
                    .toList();
            handles.forEach(sample.table()::accept);
            for (int trial = 0; trial < TRIALS; trial++) {
                byte[] handle = reseal(mutate(any(handles), Integer.BYTES));
                assertAnsweredOrRefused(ErrorCode.BAD_REQUEST, () -> {
                    Change accepted = sample.table().accept(handle);
                    assertThat(accepted.adds()).allMatch(run -> run.rows() <= 41);
                });
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOT", "ROOT", "DEAD_ROWS"})
    void aNewerFormatIsRefusedAndNeverFallenBackPast(Envelope kind) {
        MemoryStore store = SAMPLE.copy();
        if (kind == Envelope.DEAD_ROWS) {
            // A bitmap that was saved after the newest root is worked out from the log, and not read.
            try (SampleTable sample = SampleTable.open(store)) {
                sample.table().checkpoint(false);
            }
        }
        objectsOf(kind)
                .forEach(name -> store.damage(name, bytes -> {
                    bytes[HEADER_BYTES - 1] = Envelope.NEWEST_FORMAT;
                    return raise(bytes, HEADER_BYTES - 1);
                }));

        assertAsksForAnUpgrade(store);
    }

    @Test
    void newerBitmapsThatNoRootNamesChangeNoAnswerAndNoObject() {
        MemoryStore store = SAMPLE.copy();
        objectsOf(Envelope.DEAD_ROWS).forEach(name -> store.damage(name, bytes -> raise(bytes, HEADER_BYTES - 1)));
        List<String> before = store.names();

        try (SampleTable sample = SampleTable.open(store)) {
            assertThat(sample.plan(SampleHistory.NEWEST, "TRUE"))
                    .isEqualTo(StoredTablesTest.linesAt(SampleHistory.NEWEST));
        }
        assertThat(store.names()).isEqualTo(before);
    }

    @Test
    void aRootThatNamesARunOfANewerFormatIsNotTakenForDamage() {
        MemoryStore store = SAMPLE.copy();
        String root = objectsOf(Envelope.ROOT).get(0);
        RunRef run = Envelope.ROOT
                .read(store, root, TableState.class)
                .files()
                .runs()
                .get(0)
                .ref();
        ByteArrayOutputStream reference = new ByteArrayOutputStream();
        run.writeTo(new DataOutputStream(reference));
        int at = new String(store.read(root), StandardCharsets.ISO_8859_1)
                .indexOf(reference.toString(StandardCharsets.ISO_8859_1));
        store.damage(root, bytes -> raise(bytes, at));

        assertAsksForAnUpgrade(store);
    }

    private static void assertAsksForAnUpgrade(MemoryStore store) {
        List<String> before = store.names();
        try (SampleTable sample = SampleTable.open(store)) {
            assertRefused(ErrorCode.INTERNAL, () -> sample.plan(SampleHistory.NEWEST, "TRUE"))
                    .hasMessageContaining("Upgrade Ledgerline");
        }
        assertThat(store.names()).isEqualTo(before);
    }

    private static void assertAnsweredOrRefused(ErrorCode code, Runnable question) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        try {
            question.run();
        } catch (LedgerlineException refusal) {
            if (!refusal.detail().contains("Upgrade Ledgerline")) {
                assertThat(refusal.code()).as(refusal.detail()).isEqualTo(code);
            }
        }
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(MOST_ALLOCATED_BYTES);
    }

    private static List<String> objectsOf(Envelope kind) {
        return SAMPLE.names().stream()
                .filter(name -> Envelope.kindOf(SAMPLE.read(name)) == kind)
                .toList();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Cuts a copy short, or overwrites a few stretches of it, mostly near the start, where the structure is. */
    private byte[] mutate(byte[] sound, int from) {
        int room = sound.length - Integer.BYTES - from;
        if (random.nextInt(8) == 0) {
            return Arrays.copyOf(sound, from + Integer.BYTES + random.nextInt(room));
        }
        byte[] bytes = sound.clone();
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
            int at = from + random.nextInt(Math.min(room, 1 << (2 + random.nextInt(16))));
            int value = random.nextBoolean() ? EDGE_BYTES[random.nextInt(EDGE_BYTES.length)] : random.nextInt();
            int length = random.nextInt(4) == 0 ? 1 + random.nextInt(8) : 1;
            Arrays.fill(bytes, at, Math.min(bytes.length, at + length), (byte) value);
        }
        return bytes;
    }

    private static byte[] raise(byte[] bytes, int versionAt) {
        bytes[versionAt]++;
        return reseal(bytes);
    }

    private static byte[] reseal(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, bytes.length - Integer.BYTES);
        ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, (int) crc.getValue());
        return bytes;
    }
}
