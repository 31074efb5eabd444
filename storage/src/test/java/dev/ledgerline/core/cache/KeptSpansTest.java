package dev.ledgerline.core.cache;

import static dev.ledgerline.core.store.StoreContract.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptSpansTest {
    private static final byte[] CONTENT = randomBytes(2_000_000);
    private static final List<Span> SPANS =
            List.of(new Span(10, 100_000), new Span(150_000, 7), new Span(1_900_000, 100_000));

    @TempDir
    Path directory;

    private final Store direct = new MemoryStore();
    private Resources resources;
    private BlockCache store;

    @BeforeEach
    void start() {
        resources = Resources.open(64 << 20, directory, 4 << 20);
        store = new BlockCache(direct, resources);
        direct.create("part", ByteBuffer.wrap(CONTENT));
    }

    @AfterEach
    void stop() {
        resources.close();
    }

    @Test
    void aCopyTakesOnlyItsOwnBytesAndOutlivesTheProcess() {
        assertThat(store.object("part").keep("run", () -> SPANS, null)).isTrue();
        assertThat(resources.disk().cacheBytes()).isLessThan(200_007 + 4096);
        assertReads("part", new Span(100_000, 60_000));
        restart();
        direct.delete(List.of("part"));

        assertThat(store.object("part").keep("run", List::of, null)).isTrue();
        SPANS.forEach(span -> assertCopied("part", span));
        assertCopied("part", new Span(150_003, 2));
        assertNotCopied(store, new Span(100_000, 60_000));
        assertNotCopied(store, new Span(9, 5));
    }

    @Test
    void aCopyGrowsByWhatItLacks() throws IOException {
        Span more = new Span(90_000, 100_000);
        store.object("part").keepAlso("run", SPANS);
        direct.delete(List.of("part"));
        direct.create("part", ByteBuffer.wrap(CONTENT, 0, (int) more.end()));

        assertThat(store.object("part").keepAlso("run", List.of(more))).isTrue();

        restart();
        direct.delete(List.of("part"));
        assertThat(store.object("part").keepAlso("run", SPANS)).isTrue();
        SPANS.forEach(span -> assertCopied("part", span));
        assertCopied("part", more);
        assertThat(copies()).hasSize(1);
    }

    @Test
    void aCopyThatFailsToGrowStays() {
        store.object("part").keepAlso("run", SPANS);
        direct.delete(List.of("part"));

        assertThatThrownBy(() -> store.object("part").keepAlso("run", List.of(new Span(500_000, 10))))
                .isInstanceOf(CorruptException.class);

        SPANS.forEach(span -> assertCopied("part", span));
    }

    @Test
    void fewSpansAreFetchedSideBySide() {
        Phaser both = new Phaser(2);
        Store meeting = new ForwardingStore(direct) {
            @Override
            public long stream(String name, Span span, Sink sink) {
                assertThatNoException()
                        .isThrownBy(() -> both.awaitAdvanceInterruptibly(both.arrive(), 30, TimeUnit.SECONDS));
                return super.stream(name, span, sink);
            }

            @Override
            public Store under(String below) {
                return direct.under(below);
            }
        };

        assertThat(new BlockCache(meeting, resources).object("part").keep("run", () -> SPANS, null))
                .isTrue();
    }

    @Test
    void anUploadIsCopiedWithoutAskingTheStore() {
        try (Upload upload = store.upload("own")) {
            upload.write(ByteBuffer.wrap(CONTENT));
            upload.finish();
        }
        direct.delete(List.of("own"));

        store.object("own").keep("run", () -> SPANS, null);
        restart();

        SPANS.forEach(span -> assertCopied("own", span));
    }

    @Test
    void aHeldCopyOutlastsWhatIsOnlyRead() {
        resources.disk().hold("table", Set.of("run"));
        store.object("part").keep("run", () -> SPANS, null);
        direct.delete(List.of("part"));

        for (int other = 0; other < 4; other++) {
            direct.create("other" + other, ByteBuffer.wrap(CONTENT));
            assertReads("other" + other, new Span(0, CONTENT.length));
        }

        SPANS.forEach(span -> assertCopied("part", span));
    }

    @Test
    void noCopyIsMadeAtTheCostOfAHeldOne() {
        resources.disk().hold("table", Set.of("run"));
        List<Span> whole = List.of(new Span(0, CONTENT.length));
        List<String> names = List.of("a", "b", "c");
        names.forEach(name -> direct.create(name, ByteBuffer.wrap(CONTENT)));

        assertThat(names.stream().map(name -> store.object(name).keep("run", () -> whole, null)))
                .containsExactly(true, true, false);
    }

    @Test
    void aDistrustedCopyDoesNotComeBack() {
        store.object("part").keep("run", () -> SPANS, null);
        restart();
        store.distrust("part");
        restart();
        direct.delete(List.of("part"));

        assertNotCopied(store, SPANS.get(0));
    }

    @Test
    void anotherStoreDoesNotSeeTheCopy() {
        store.object("part").keep("run", () -> SPANS, null);
        restart();

        assertNotCopied(new BlockCache(direct.under("other"), resources), SPANS.get(0));
    }

    @Test
    void aCopyThatIsCutShortOrHasADamagedTableIsDropped() throws IOException {
        for (int fromEnd = 1; fromEnd <= 32; fromEnd++) {
            store.object("part").keep("run", () -> SPANS, null);
            Path file = copies().get(0);
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length - fromEnd] ^= 1;
            Files.write(file, fromEnd % 3 == 0 ? Arrays.copyOf(bytes, bytes.length - fromEnd) : bytes);
            restart();

            assertNotCopied(store, SPANS.get(1));
            assertThat(copies()).isEmpty();
        }
    }

    @Test
    void aShortObjectLeavesNoCopy() throws IOException {
        assertThatThrownBy(() -> store.object("part").keep("run", () -> List.of(new Span(1_999_000, 2000)), null))
                .isInstanceOf(CorruptException.class);

        assertThat(resources.disk().cacheBytes()).isZero();
    }

    private List<Path> copies() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("ledgerline-paths"))) {
            return files.toList();
        }
    }

    private void restart() {
        stop();
        resources = Resources.open(64 << 20, directory, 4 << 20);
        store = new BlockCache(direct, resources);
    }

    private void assertReads(String name, Span span) {
        byte[] bytes = new byte[(int) span.length()];
        store.read(name, span.offset(), bytes, 0, bytes.length);
        assertThat(bytes).isEqualTo(Arrays.copyOfRange(CONTENT, (int) span.offset(), (int) span.end()));
    }

    private void assertCopied(String name, Span span) {
        byte[] bytes = new byte[(int) span.length()];
        assertThat(store.object(name).readKept(span.offset(), bytes, 0, bytes.length))
                .isTrue();
        assertThat(bytes).isEqualTo(Arrays.copyOfRange(CONTENT, (int) span.offset(), (int) span.end()));
    }

    private static void assertNotCopied(BlockCache store, Span span) {
        byte[] bytes = new byte[(int) span.length()];
        assertThat(store.object("part").readKept(span.offset(), bytes, 0, bytes.length))
                .isFalse();
    }
}
