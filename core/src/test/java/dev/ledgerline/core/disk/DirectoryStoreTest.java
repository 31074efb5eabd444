package dev.ledgerline.core.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CheckedDelete;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreContract;
import dev.ledgerline.core.table.HeldUpVacuum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DirectoryStoreTest extends StoreContract {
    private Path root;

    @Override
    protected Store newStore(Resources resources) {
        root = scratch.resolve("not/yet/there");
        return Stores.open(root.toString());
    }

    @ParameterizedTest
    @EnumSource
    void aVacuumThatIsHeldUpWhileTheDirectoryIsRemovedSparesTheNextTable(HeldUpVacuum vacuum) {
        vacuum.assertSparesTheNextTable(store, () -> removeFromStore(path -> true));
    }

    @Test
    void soItDoesIfOnlyTheFilesAreRemoved() {
        HeldUpVacuum.AFTER_ITS_CHECK.assertSparesTheNextTable(store, () -> removeFromStore(Files::isRegularFile));
    }

    @Test
    void aCheckedDeleteSparesTheSameFileInAFolderThatReplacedItsOwn() {
        store.create("t/file");
        Path folder = Path.of(store.location(), "t");

        CheckedDelete.run(store, List.of(store.find("t/file")), () -> {
            assertThatCode(() -> {
                        Path old = Files.move(folder, folder.resolveSibling("old"));
                        Files.createLink(Files.createDirectory(folder).resolve("file"), old.resolve("file"));
                    })
                    .doesNotThrowAnyException();
            return true;
        });

        assertThat(store.list("", "", 10)).containsExactly("t/file");
    }

    private void removeFromStore(Predicate<Path> which) {
        try (Stream<Path> all = Files.walk(Path.of(store.location()))) {
            for (Path path :
                    all.skip(1).filter(which).sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void createsSucceedWhileOthersRemoveTheEmptyFolder() {
        try (Cores cores = Cores.pool(1)) {
            cores.forEachBlocking(4, writer -> {
                for (int i = 0; i < 100; i++) {
                    assertThat(store.create("a/b/c/" + writer, text("x"))).isTrue();
                    store.delete(List.of("a/b/c/" + writer));
                }
            });
        }

        assertThat(root).isEmptyDirectory();
    }

    @Test
    void aListingNeverMissesASeriesWhoseMembersReplaceEachOther() {
        store.create("floor/0");
        AtomicBoolean replacing = new AtomicBoolean(true);
        try (Cores cores = Cores.pool(1)) {
            cores.forEachBlocking(3, thread -> {
                if (thread == 0) {
                    replaceOften(root.resolve("floor"), replacing);
                }
                while (replacing.get()) {
                    assertThat(store.list("floor/", "", 1)).hasSize(1);
                }
            });
        }
    }

    /** Without the store's syncs, so that a replacement fits between a listing's two looks at an entry. */
    private static void replaceOften(Path folder, AtomicBoolean replacing) {
        try {
            for (int i = 1; i <= 20_000; i++) {
                Files.createFile(folder.resolve(Integer.toString(i)));
                Files.delete(folder.resolve(Integer.toString(i - 1)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            replacing.set(false);
        }
    }

    @Test
    void aCrashedCreateIsInvisibleAndCleanedOnceOld() throws IOException {
        store.create("log/1");
        Path young = Files.createFile(root.resolve("log/" + Names.TEMPORARY + "young"));
        Path old = Files.createFile(root.resolve("log/" + Names.TEMPORARY + "old"));
        Files.setLastModifiedTime(old, FileTime.from(Instant.now().minus(Duration.ofDays(1))));

        assertThat(store.list("", "", 10)).containsExactly("log/1");
        assertThat(young).exists();
        assertThat(old).doesNotExist();
    }

    @Test
    void symbolicLinksAreNeverFollowed() throws IOException {
        Path outside = Files.createDirectory(scratch.resolve("outside"));
        Path secret = Files.writeString(outside.resolve("secret"), "secret");
        store.create("table/own");
        Files.createSymbolicLink(root.resolve("table/folder"), outside);
        Files.createSymbolicLink(root.resolve("table/file"), secret);

        for (String name : List.of("table/folder/secret", "table/file")) {
            assertFailsWith(ErrorCode.FORBIDDEN, "symbolic link", () -> store.read(name));
            assertFailsWith(ErrorCode.FORBIDDEN, "symbolic link", () -> range(name, 0, 1));
        }
        assertFailsWith(ErrorCode.FORBIDDEN, "symbolic link", () -> store.create("table/folder/new/file"));
        assertFailsWith(ErrorCode.FORBIDDEN, "symbolic link", () -> store.delete(List.of("table/folder/secret")));
        assertFailsWith(ErrorCode.FORBIDDEN, "symbolic link", () -> store.list("table/folder/", "", 1));
        assertThat(store.create("table/file", text("x"))).isFalse();
        assertThat(store.list("", "", 10)).containsExactly("table/own");
        store.delete(List.of("table/file"));
        assertThat(outside.toFile().list()).containsExactly("secret");
        assertThat(secret).hasContent("secret");
    }

    @Test
    void theRootItselfMayBeALink() throws IOException {
        store.create("a", text("x"));
        Path link = Files.createSymbolicLink(scratch.resolve("link"), root);

        assertThat(Stores.open(link.toString()).read("a")).asString(UTF_8).isEqualTo("x");
    }

    @Test
    void aFileWhereAFolderShouldBeHoldsNoObjects() {
        store.create("README", text("x"));

        assertThat(store.read("README/_ledgerline/log/0")).isNull();
        assertThat(store.list("README/_ledgerline/", "", 1)).isEmpty();
        store.delete(List.of("README/a", "README/a/b"));
        assertThat(store.list("", "", 9)).containsExactly("README");
    }

    @Test
    void interruptsFailNoReadAndAreKept() {
        store.create("a", ByteBuffer.wrap(randomBytes(100_000)));
        Thread reader = Thread.currentThread();
        CompletableFuture<Void> interrupter = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 500; i++) {
                reader.interrupt();
                range("a", 0, 100_000);
            }
        });
        byte[] expected = randomBytes(100_000);
        while (!interrupter.isDone()) {
            assertThat(range("a", 0, 100_000)).isEqualTo(expected);
        }

        assertThat(Thread.interrupted()).isTrue();
        interrupter.join();
    }

    @Test
    void readingTheClockLeavesNothingBehind() throws IOException {
        store.create("folder/object");
        Path folder = Path.of(store.location(), "folder");

        assertThat(store.clockMillis("folder/").orElseThrow())
                .isGreaterThanOrEqualTo(
                        Files.getLastModifiedTime(folder.resolve("object")).toMillis());
        assertThat(folder.toFile().list()).containsExactly("object");
    }

    @Test
    void distrustOpensARestoredFileAgain() throws IOException {
        store.create("a", text("bad"));
        range("a", 0, 3);
        Files.delete(root.resolve("a"));
        Files.writeString(root.resolve("a"), "new");

        store.distrust("a");

        assertThat(range("a", 0, 3)).asString(UTF_8).isEqualTo("new");
    }

    @Test
    void largeTransfersOnManyThreadsLeaveNativeMemorySmall() {
        long before = directBytes();
        try (Cores cores = Cores.pool(1)) {
            cores.forEachBlocking(16, thread -> {
                store.create("big/" + thread, ByteBuffer.allocate(4 << 20));
                range("big/" + thread, 0, 4 << 20);
            });

            assertThat(directBytes() - before).isLessThan(3 << 20);
        }
    }

    @Test
    void listingAgreesWithASortedSetForAnyPrefixStartAndLimit() throws IOException {
        Random random = new Random(7);
        TreeSet<String> model = new TreeSet<>(Names.ORDER);
        for (int i = 0; i < 400; i++) {
            Path folder = Files.createDirectories(root.resolve(randomName(random) + "d"));
            if (random.nextInt(3) > 0) {
                Path file = random.nextBoolean() ? folder.resolve("f") : Path.of(folder + "-f");
                model.add(root.relativize(Files.write(file, new byte[0])).toString());
            }
        }
        for (int i = 0; i < 300; i++) {
            String prefix = randomName(random);
            prefix = prefix.substring(0, random.nextInt(Math.min(4, prefix.length())));
            String after = random.nextBoolean() ? "" : randomName(random);
            int limit = 1 + random.nextInt(40);

            assertThat(store.list(prefix, after, limit)).isEqualTo(SortedNames.list(model, prefix, after, limit));
        }
    }

    private static String randomName(Random random) {
        StringBuilder name = new StringBuilder("0");
        for (int i = random.nextInt(5); i >= 0; i--) {
            name.append(List.of("-", "0", "d", "e", "z", "d/0").get(random.nextInt(6)));
        }
        return name.toString();
    }

    private static long directBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }
}
