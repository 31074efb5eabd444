package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.RunFixture.INLINE;
import static dev.ledgerline.core.run.RunFixture.STORED;
import static dev.ledgerline.core.run.RunFixture.assertSameRows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Store;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What disks, networks and operators do to objects. */
class RunDamageTest {
    @AutoClose
    private final RunFixture fixture = new RunFixture();

    private final List<Row> rows = new RandomRows(new Random(11), 5).rows(150);
    /** Two rows at a time make two parts of many blocks, and a manifest. */
    private final RunRef ref = fixture.write(rows, STORED, 2).ref();

    @Test
    void aFlippedBitAnywhereIsCorruptAfterOneSecondRead() {
        assertEquals(3, ref.objectNames().size());
        for (String name : ref.objectNames()) {
            for (int offset = 0; offset < fixture.store.size(name); offset++) {
                MemoryStore damaged = fixture.store.copy();
                damaged.flipBit(name, offset);
                List<String> distrusted = new ArrayList<>();

                assertCorrupt(name, open(watched(damaged, distrusted::add))::verify);

                assertEquals(List.of(name), distrusted, "offset " + offset);
                assertCorrupt(name, () -> open(damaged).verifyChecksums(() -> {}));
                assertRightOrCorrupt(name, open(damaged));
            }
        }
    }

    @Test
    void damageToACachedCopyIsMendedByReadingAgain() {
        for (String name : ref.objectNames()) {
            for (int offset = 0; offset < fixture.store.size(name); offset += 37) {
                MemoryStore cached = fixture.store.copy();
                int flipped = offset;
                cached.flipBit(name, flipped);

                Run run = open(watched(cached, distrusted -> cached.flipBit(distrusted, flipped)));

                assertSameRows(rows, Row.readAll(run));
                run.verify();
            }
        }
    }

    @Test
    void verifyingReadsTheStoreAndNotWhatIsCached() {
        Run run = open(fixture.store);
        assertSameRows(rows, Row.readAll(run));

        for (String name : ref.objectNames()) {
            int inFooter = (int) fixture.store.size(name) - 1;
            fixture.store.flipBit(name, inFooter);
            assertCorrupt(name, run::verify);
            fixture.store.flipBit(name, inFooter);
        }
    }

    @Test
    void aMissingOrShortObjectIsNamed() {
        for (String name : ref.objectNames()) {
            MemoryStore damaged = fixture.store.copy();
            damaged.truncate(name, (int) damaged.size(name) - 1);
            assertCorrupt(name, open(damaged)::verify);
            damaged.delete(List.of(name));
            assertCorrupt(name, open(damaged)::verify);
        }
    }

    @Test
    void anIntactPartOfAnotherRunIsRefusedEvenWithTheSameRows() {
        String name = ref.id().objectName("0");
        String twin = fixture.write(rows, STORED, 2).ref().id().objectName("0");
        Run opened = open(fixture.store);
        assertSameRows(rows, Row.readAll(opened));

        fixture.store.damage(name, own -> fixture.store.read(twin));

        assertCorrupt(name, () -> Row.readAll(opened));
        assertTrue(assertCorrupt(name, open(fixture.store)::verify).detail().contains(twin));
    }

    @Test
    void aNewerFormatIsRefusedAndNotCalledDamage() {
        Run small = fixture.write(rows, STORED);
        byte[] newerRef = RunFixture.bytesOf(small.ref());
        newerRef[0]++;
        fixture.store.damage(small.ref().id().objectName("0"), bytes -> {
            int footer = bytes.length - LittleEndian.getInt(bytes, bytes.length - Footer.TRAILER_BYTES);
            bytes[footer]++;
            LittleEndian.putInt(bytes, bytes.length - 4, Crc32c.of(bytes, footer, bytes.length - 4 - footer));
            return bytes;
        });

        for (Runnable read : List.<Runnable>of(small::verify, () -> RunRef.readFrom(ByteBuffer.wrap(newerRef)))) {
            LedgerlineException refusal = assertThrows(LedgerlineException.class, read::run);
            assertEquals(ErrorCode.INTERNAL, refusal.code());
            assertTrue(refusal.detail().contains("format " + (RunFormat.VERSION + 1))
                    && refusal.detail().contains("Upgrade"));
        }
    }

    @Test
    void anInlineRunThatIsDamagedOrCutShortNeverGivesOtherRows() {
        List<Row> few = rows.subList(0, 10);
        byte[] intact = RunFixture.bytesOf(fixture.write(few, INLINE).ref());
        for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
            byte[] flipped = intact.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            try {
                assertSameRows(few, Row.readAll(verified(flipped)));
            } catch (LedgerlineException refusal) {
                boolean seemsNewer = Byte.toUnsignedInt(flipped[0]) > intact[0];
                assertEquals(seemsNewer ? ErrorCode.INTERNAL : ErrorCode.CORRUPT, refusal.code());
            }
        }
        for (int length = 0; length < intact.length; length++) {
            byte[] cut = Arrays.copyOf(intact, length);
            assertEquals(
                    ErrorCode.CORRUPT,
                    assertThrows(LedgerlineException.class, () -> verified(cut)).code());
        }
    }

    private Run verified(byte[] reference) {
        Run run = fixture.runs.open(RunRef.readFrom(ByteBuffer.wrap(reference)));
        run.verify();
        return run;
    }

    private void assertRightOrCorrupt(String name, Run run) {
        List<Runnable> questions = List.of(() -> assertSameRows(rows, Row.readAll(run)), () -> {
            int[] found = {0};
            run.find(Row.keysOf(rows.stream().map(Row::path).toList()), (key, row) -> found[0] += key == row ? 1 : 0);
            assertEquals(rows.size(), found[0]);
        });
        for (Runnable question : questions) {
            try {
                question.run();
            } catch (CorruptException refusal) {
                assertEquals(name, refusal.objectName());
            }
        }
    }

    private static CorruptException assertCorrupt(String name, Runnable read) {
        CorruptException failure = assertThrows(CorruptException.class, read::run);
        assertEquals(name, failure.objectName());
        return failure;
    }

    /** With nothing of it cached. */
    private Run open(Store store) {
        fixture.resources.cache().clear();
        return new Runs(store, fixture.resources).open(ref);
    }

    private static Store watched(Store store, Consumer<String> onDistrust) {
        return (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("distrust")) {
                        onDistrust.accept((String) arguments[0]);
                    }
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
