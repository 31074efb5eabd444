package dev.ledgerline.core.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link Store} promises. Each kind of store extends this. */
public abstract class StoreContract {
    @TempDir
    protected Path scratch;

    private TestResources resources;
    protected Store store;

    /** A new, empty store. */
    protected abstract Store newStore(Resources resources);

    @BeforeEach
    void open() {
        resources = TestResources.create(64 << 20);
        store = newStore(resources.resources());
    }

    @AfterEach
    protected void close() {
        resources.close();
    }

    @Test
    void aCheckedDeleteTakesItsObjectsOnlyIfTheCheckPasses() {
        List<String> names =
                IntStream.range(10, 50).mapToObj(i -> "d/" + i + "/file").toList();
        names.forEach(name -> store.create(name, ByteBuffer.allocate(1)));
        List<Store.Dated> meant = names.stream().skip(1).map(store::find).toList();

        CheckedDelete.run(store, meant, () -> false);
        assertThat(store.list("d/", "", 100)).isEqualTo(names);

        store.delete(names.subList(5, 7));
        assertThat(store.find(names.get(5))).isNull();
        assertThat(CheckedDelete.run(store, meant, () -> true)).isTrue();
        assertThat(store.list("d/", "", 100)).containsExactly(names.get(0));
    }

    @Test
    void anObjectIsDatedByTheStoresClockIfThereIsOne() {
        OptionalLong before = store.clockMillis("");
        store.create("dated");

        assertThat(store.storedMillis("absent")).isEmpty();
        before.ifPresent(millis -> assertThat(store.storedMillis("dated").orElseThrow())
                .isBetween(millis - 2000, store.clockMillis("").orElseThrow() + 2000));
    }

    @Test
    void theFirstCreateWinsAndIsNeverOverwritten() {
        assertThat(store.create("log/1", text("fir"), text("st"))).isTrue();
        assertThat(store.create("log/1", text("second"))).isFalse();
        store.makeDurable("log/1");

        assertThat(store.read("log/1")).asString(UTF_8).isEqualTo("first");
        assertThat(store.size("log/1")).isEqualTo(5);
    }

    @Test
    void ofRacingCreatesExactlyOneWins() {
        try (Cores cores = Cores.pool(1)) {
            for (int round = 0; round < 10; round++) {
                String name = "race/" + round + "/slot";
                Queue<String> winners = new ConcurrentLinkedQueue<>();
                cores.forEachBlocking(8, racer -> {
                    if (store.create(name, text("racer " + racer))) {
                        winners.add("racer " + racer);
                    }
                });
                assertThat(winners).containsExactly(new String(store.read(name), UTF_8));
            }
        }
    }

    @Test
    void createLeavesItsBuffersAsTheyWere() {
        ByteBuffer direct = ByteBuffer.allocateDirect(4).put(text("wxyz")).position(1);
        ByteBuffer slice = text("abcdef").position(2).limit(4).asReadOnlyBuffer();

        store.create("a", direct, slice);

        assertThat(store.read("a")).asString(UTF_8).isEqualTo("xyzcd");
        assertThat(List.of(direct.position(), slice.position())).containsExactly(1, 2);
    }

    @Test
    void anEmptyObjectIsNotAnAbsentOne() {
        assertThat(store.read("empty")).isNull();
        assertThat(store.size("empty")).isEqualTo(-1);

        store.create("empty");

        assertThat(store.read("empty")).isEmpty();
        assertThat(store.size("empty")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70_000, 5_000_003})
    void anUploadAppearsWholeAndEveryRangeReadsBack(int size) {
        byte[] content = randomBytes(size);
        try (Upload upload = store.upload("runs/part")) {
            for (int from = 0; from < size; from += 50_001) {
                ByteBuffer piece = ByteBuffer.wrap(content, from, Math.min(50_001, size - from));
                upload.write(piece);
                assertThat(piece.hasRemaining()).isFalse();
            }
            assertThat(store.list("", "", 10)).isEmpty();
            upload.finish();
        }

        assertRangesReadBack("runs/part", content);
        store.distrust("runs/part");
        assertRangesReadBack("runs/part", content);
        store.distrust("runs/part");
        byte[] streamed = new byte[size];
        Store.Sink sink = (offset, bytes, length, total) -> System.arraycopy(bytes, 0, streamed, (int) offset, length);
        if (size > 0) {
            assertThat(store.stream("runs/part", new Span(0, size + 1_000_000L), sink))
                    .isEqualTo(size);
        }
        assertThat(streamed).isEqualTo(content);
        assertThat(range("runs/part", 0, size)).isEqualTo(content);
    }

    @Test
    void anAbandonedUploadLeavesNothing() {
        try (Upload upload = store.upload("runs/part")) {
            upload.write(ByteBuffer.wrap(randomBytes(1_000_000)));
        }

        assertThat(store.list("", "", 10)).isEmpty();
    }

    @Test
    void anUploadNeverReplacesAnObject() {
        store.create("taken", text("first"));
        try (Upload upload = store.upload("taken")) {
            upload.write(text("other"));
            assertThatThrownBy(upload::finish).isInstanceOf(StoreException.class);
        }

        assertThat(range("taken", 0, 5)).asString(UTF_8).isEqualTo("first");
    }

    @Test
    void aRangeOfAMissingOrShortObjectIsCorruptAndNamesIt() {
        Store table = store.under("table");
        table.create("short", text("12345"));
        table.create("empty");

        assertCorrupt("missing", () -> table.read("missing", 0, new byte[1], 0, 1));
        assertCorrupt("empty", () -> table.read("empty", 0, new byte[1], 0, 1));
        for (long offset : new long[] {3, 5, 300_000, 1L << 40, -1}) {
            assertCorrupt("short", () -> table.read("short", offset, new byte[3], 0, 3));
        }
    }

    @Test
    void aDeletedObjectIsGoneAlsoFromCaches() {
        store.create("a/b/c", text("12345"));
        range("a/b/c", 0, 5);

        store.delete(List.of("a/b/c", "a/b/never", "no/such/folder"));
        store.delete(List.of());

        assertThat(store.read("a/b/c")).isNull();
        assertThat(store.folders("")).isEmpty();
        assertCorrupt("a/b/c", () -> range("a/b/c", 0, 5));
        assertThat(store.create("a/b/c", text("again"))).isTrue();
    }

    @Test
    void aNameTooLongForTheStoreIsAsAbsentAsAnyToADelete() {
        store.create("a/b", text("12345"));

        store.delete(List.of("a/" + "x".repeat(1100), "a/" + "x".repeat(1100) + "/c", "a/b"));

        assertThat(store.read("a/b")).isNull();
    }

    @Test
    void listingPagesThroughAllDepthsInUtf8Order() {
        List<String> names = List.of("a-1", "a.1", "a/1", "a/b/1", "a/b/2", "a/c", "a0", "b/1");
        names.forEach(name -> store.create(name, text(name)));

        for (int pageSize : new int[] {1, 3, 100}) {
            assertThat(listInPages("", pageSize)).isEqualTo(names);
        }
        assertThat(listInPages("a/", 2)).containsExactly("a/1", "a/b/1", "a/b/2", "a/c");
        assertThat(listInPages("a/b", 2)).containsExactly("a/b/1", "a/b/2");
        assertThat(store.list("a/", "a/b", 100)).containsExactly("a/b/1", "a/b/2", "a/c");
        assertThat(store.list("b/", "a", 100)).containsExactly("b/1");
        assertThat(store.list("none/", "", 100)).isEmpty();
        assertThat(store.folders("")).containsExactly("a", "b");
        assertThat(store.folders("a/")).containsExactly("b");
    }

    @Test
    void foldersAreListedInPagesInTheOrderOfTheirObjects() {
        List.of("in/a/1", "in/a/2", "in/a-1/1", "in/a0/1", "in/b/c/1", "in/aa")
                .forEach(name -> store.create(name, text("x")));

        assertThat(store.foldersAfter("in/", "", 2)).containsExactly("a-1", "a");
        assertThat(store.foldersAfter("in/", "a", 9)).containsExactly("a-1", "a", "a0", "b");
        assertThat(store.foldersAfter("in/", "a0", 9)).containsExactly("a0", "b");
        assertThat(store.foldersAfter("in/", "a-10", 9)).containsExactly("a", "a0", "b");
        assertThat(store.foldersAfter("in/", "b0", 9)).isEmpty();
    }

    @Test
    void moreThanAThousandObjectsAreListedAndDeleted() {
        List<String> names = new ArrayList<>();
        for (int i = 0; i < 1100; i++) {
            names.add("many/%04d".formatted(i));
        }
        resources.resources().cores().forEachBlocking(8, lane -> {
            for (int i = lane; i < names.size(); i += 8) {
                store.create(names.get(i));
            }
        });

        assertThat(store.list("many/", "", 1050)).isEqualTo(names.subList(0, 1050));
        store.delete(names);
        assertThat(store.list("", "", 10)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"day=2026-12-01 08%3A00/a+b.parquet", "ü/日本語 😀", "q?x=1&y#z", "<a>'\"", "..a/b.."})
    void namesAreLiteral(String name) {
        store.create(name, text("x"));

        assertThat(store.list("", "", 10)).containsExactly(name);
        assertThat(range(name, 0, 1)).asString(UTF_8).isEqualTo("x");
        store.delete(List.of(name, "other"));
        assertThat(store.read(name)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"../other/secret", "/secret", "a//b", "a/./b", "a/", "..", "", "a\0b"})
    void noNameLeadsOutOfItsFolder(String name) {
        store.create("other/secret", text("secret"));
        Store table = store.under("table");

        assertRefused(() -> table.create(name, text("x")));
        assertRefused(() -> table.upload(name));
        assertRefused(() -> table.read(name));
        assertRefused(() -> table.read(name, 0, new byte[1], 0, 1));
        assertRefused(() -> table.delete(List.of(name)));
        assertRefused(() -> table.under(name));
        assertRefused(() -> table.list(name + "/", "", 1));
        assertThat(store.list("", "", 10)).containsExactly("other/secret");
    }

    @Test
    void aFolderSeesOnlyItsOwnObjects() {
        store.create("t2/log/1");
        Store log = store.under("t").under("log");
        log.create("1");
        log.create("2");

        assertThat(log.list("", "1", 10)).containsExactly("2");
        assertThat(store.under("t").list("", "", 10)).containsExactly("log/1", "log/2");
        assertThat(log.location()).isEqualTo(store.location() + "/t/log");
    }

    @Test
    void wholeFilesGoInAndComeOut() throws IOException {
        byte[] content = randomBytes(700_001);
        Store table = store.under("table");

        table.putFile("day=1/a.parquet", Files.write(scratch.resolve("in"), content));
        table.getFile("day=1/a.parquet", 1, Files.write(scratch.resolve("out"), new byte[900_000]));

        assertThat(scratch.resolve("out")).hasBinaryContent(content);
        assertThatThrownBy(() -> table.getFile("none", 1, scratch.resolve("none")))
                .isInstanceOf(CorruptException.class);
    }

    @Test
    void theStartUpCheckPassesAndLeavesNothing() {
        new StoreCheck(store, Platform.system()).require();

        assertThat(store.list("", "", 10)).isEmpty();
    }

    public static ByteBuffer text(String text) {
        return ByteBuffer.wrap(text.getBytes(UTF_8));
    }

    public static byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        new Random(count).nextBytes(bytes);
        return bytes;
    }

    public static void assertFailsWith(ErrorCode code, String text, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(LedgerlineException.class, failure -> assertThat(failure.code())
                        .isEqualTo(code))
                .hasMessageContaining(text);
    }

    protected byte[] range(String name, long offset, int length) {
        byte[] padded = new byte[length + 2];
        store.read(name, offset, padded, 1, length);
        return Arrays.copyOfRange(padded, 1, length + 1);
    }

    private void assertRangesReadBack(String name, byte[] content) {
        resources.resources().cores().forEachBlocking(4, reader -> {
            Random random = new Random(reader);
            for (int i = 0; i < 25; i++) {
                int offset = random.nextInt(content.length);
                int length = 1 + random.nextInt(Math.min(content.length - offset, i % 5 == 0 ? 900_000 : 2_000));
                assertThat(range(name, offset, length)).isEqualTo(Arrays.copyOfRange(content, offset, offset + length));
            }
        });
    }

    private List<String> listInPages(String prefix, int pageSize) {
        List<String> names = new ArrayList<>();
        List<String> page = store.list(prefix, "", pageSize);
        while (!page.isEmpty()) {
            assertThat(page.size()).isLessThanOrEqualTo(pageSize);
            names.addAll(page);
            page = store.list(prefix, page.get(page.size() - 1), pageSize);
        }
        return names;
    }

    private static void assertCorrupt(String name, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(CorruptException.class, damage -> assertThat(damage.objectName())
                        .isEqualTo(name));
    }

    private static void assertRefused(ThrowingCallable call) {
        assertFailsWith(ErrorCode.BAD_REQUEST, "cannot name a stored object", call);
    }
}
