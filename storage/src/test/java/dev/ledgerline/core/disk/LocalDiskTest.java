package dev.ledgerline.core.disk;

import static dev.ledgerline.core.store.StoreContract.assertFailsWith;
import static dev.ledgerline.core.store.StoreContract.randomBytes;
import static dev.ledgerline.core.store.StoreContract.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    private static final int CAP_BYTES = 1 << 20;

    @TempDir
    Path directory;

    private LocalDisk disk;

    @BeforeEach
    void open() {
        disk = LocalDisk.open(directory, CAP_BYTES);
    }

    @AfterEach
    void close() {
        disk.close();
    }

    @Test
    void theDirectoryNeverOutgrowsTheCap() throws IOException {
        Random random = new Random(3);
        List<Spill> spills = new ArrayList<>();
        for (int step = 0; step < 1000; step++) {
            useOnce(random, spills);

            assertThat(bytesOnDisk()).isLessThanOrEqualTo(disk.usedBytes()).isLessThanOrEqualTo(CAP_BYTES);
            assertThat(disk.usedBytes()).isLessThanOrEqualTo(CAP_BYTES);
        }
    }

    @Test
    void aDiskThatIsFullBelowTheCapGivesUpItsOldestCacheFilesOnce() {
        List<CacheFile> cached = Stream.generate(disk::newCacheFile).limit(16).toList();
        cached.forEach(file -> file.append(ByteBuffer.allocate(8192)));
        long diskBytes = disk.cacheBytes();

        disk.space().relieve(LocalFolder.SCRATCH, () -> diskBytes - disk.cacheBytes());
        disk.space().relieve(LocalFolder.SCRATCH, () -> diskBytes - disk.cacheBytes());

        assertThat(cached).filteredOn(CacheFile::isGone).containsExactly(cached.get(0), cached.get(1));
    }

    @Test
    void theAccountsBalanceAfterConcurrentUse() throws IOException {
        try (Cores cores = Cores.pool(1)) {
            cores.forEachBlocking(8, user -> {
                Random random = new Random(user);
                List<Spill> spills = new ArrayList<>();
                for (int step = 0; step < 500; step++) {
                    useOnce(random, spills);
                    assertThat(disk.usedBytes()).isLessThanOrEqualTo(CAP_BYTES);
                }
                spills.forEach(Spill::close);
            });
        }
        disk.close();

        assertThat(disk.spillBytes() + disk.cacheBytes()).isZero();
        assertThat(files()).isEmpty();
    }

    @Test
    void workPastTheCapIsRefusedAndLeavesNothing() throws IOException {
        try (Spill spill = disk.newSpill()) {
            spill.create("a", ByteBuffer.allocate(600_000));
            Upload neverClosed = spill.upload("b");
            neverClosed.write(ByteBuffer.allocate(100_000));

            assertFailsWith(
                    ErrorCode.SPILL_CAP_EXCEEDED,
                    "cap of 1 MiB",
                    () -> neverClosed.write(ByteBuffer.allocate(600_000)));
        }

        assertThat(files()).isEmpty();
        assertThat(disk.spillBytes()).isZero();
    }

    @Test
    void aSortThatWouldFitAloneIsToldToTryAgain() {
        try (Spill second = disk.newSortSpill();
                Spill merge = disk.newSpill()) {
            second.create("a", ByteBuffer.allocate(300_000));
            try (Spill first = disk.newSortSpill()) {
                first.create("a", ByteBuffer.allocate(600_000));
                assertFailsWith(
                        ErrorCode.BUSY, "Other commits", () -> second.create("b", ByteBuffer.allocate(300_000)));
                assertFailsWith(ErrorCode.BUSY, "Other commits", () -> merge.create("b", ByteBuffer.allocate(300_000)));
                assertFailsWith(
                        ErrorCode.SPILL_CAP_EXCEEDED, "cap of", () -> second.create("b", ByteBuffer.allocate(800_000)));
            }
            second.create("b", ByteBuffer.allocate(300_000));
            assertFailsWith(
                    ErrorCode.SPILL_CAP_EXCEEDED, "cap of", () -> merge.create("b", ByteBuffer.allocate(600_000)));
        }
    }

    @Test
    void aCommitThatUpkeepCrowdsOutIsToldToTryAgain() {
        try (Spill sort = disk.newSortSpill();
                Spill merge = disk.newSpill();
                Spill index = IoClass.UPKEEP.call(disk::newSpill)) {
            index.create("a", ByteBuffer.allocate(500_000));
            sort.create("a", ByteBuffer.allocate(400_000));

            for (Spill spill : List.of(sort, merge)) {
                assertFailsWith(ErrorCode.BUSY, "upkeep", () -> spill.create("b", ByteBuffer.allocate(300_000)));
                assertFailsWith(
                        ErrorCode.SPILL_CAP_EXCEEDED, "cap of", () -> spill.create("b", ByteBuffer.allocate(800_000)));
            }
        }
    }

    @Test
    void aCommitThatAnotherRequestsScratchFilesCrowdOutIsToldToTryAgain() {
        Trace commit = new Trace(() -> 0);
        try (Spill sort = spillOf(commit, disk::newSortSpill);
                Spill merge = spillOf(commit, disk::newSpill);
                Spill scratch = spillOf(new Trace(() -> 0), disk::newSpill)) {
            scratch.create("a", ByteBuffer.allocate(700_000));

            for (Spill spill : List.of(sort, merge)) {
                assertFailsWith(ErrorCode.BUSY, "Try again", () -> spill.create("a", ByteBuffer.allocate(500_000)));
            }
        }
    }

    @Test
    void oneThatItsOwnFilesCrowdOutIsNot() {
        Trace commit = new Trace(() -> 0);
        try (Spill sort = spillOf(commit, disk::newSortSpill);
                Spill join = spillOf(commit, disk::newSortSpill);
                Spill scratch = spillOf(commit, disk::newSpill)) {
            join.create("a", ByteBuffer.allocate(350_000));
            scratch.create("a", ByteBuffer.allocate(350_000));

            assertFailsWith(
                    ErrorCode.SPILL_CAP_EXCEEDED, "cap of", () -> sort.create("a", ByteBuffer.allocate(500_000)));
        }
    }

    private static Spill spillOf(Trace request, Supplier<Spill> opening) {
        List<Spill> opened = new ArrayList<>();
        request.work(() -> opened.add(opening.get()));
        return opened.get(0);
    }

    @Test
    void aDiskThatTakesNoWritesGivesAClearRefusal() throws IOException {
        Path folder = directory.resolve("ledgerline-files");
        Files.delete(folder);
        Files.createFile(folder);

        try (Spill spill = disk.newSpill()) {
            assertFailsWith(
                    ErrorCode.SPILL_CAP_EXCEEDED, "Free space on that disk", () -> spill.create("a", text("x")));
        }
        assertThat(disk.newCacheFile().append(text("x"))).isEqualTo(-1);
        assertThat(disk.spillBytes() + disk.cacheBytes()).isZero();
    }

    @Test
    void cacheFilesGiveWayToSpillsButNeverTheOtherWayRound() {
        CacheFile cached = disk.newCacheFile();
        cached.append(ByteBuffer.allocate(700_000));

        try (Spill spill = disk.newSpill()) {
            spill.create("a", ByteBuffer.wrap(randomBytes(700_000)));

            assertThat(cached.read(0, new byte[1], 0, 1)).isFalse();
            assertThat(disk.newCacheFile().append(ByteBuffer.allocate(700_000))).isEqualTo(-1);
            assertThat(spill.read("a")).isEqualTo(randomBytes(700_000));
        }
    }

    @Test
    void aCacheFileInUseOutlastsIdleOnes() {
        for (int i = 0; i < 10; i++) {
            disk.newCacheFile().append(ByteBuffer.allocate(100_000));
        }
        CacheFile used = disk.newCacheFile();
        used.append(ByteBuffer.allocate(100_000));

        for (int i = 0; i < 100; i++) {
            disk.newCacheFile().append(ByteBuffer.allocate(100_000));
            assertThat(used.read(0, new byte[1], 0, 1)).isTrue();
        }
    }

    @Test
    void heldFilesOutlastNewerOnesUntilTheyAreReleased() {
        disk.hold("table", Set.of("live"));
        CacheFile live = owned("live", 800_000);
        CacheFile heldLater = owned("new", 50_000);
        disk.hold("table", Set.of("live", "new"));
        disk.hold("merge", Set.of("new"));

        churn();
        assertThat(List.of(live, heldLater)).noneMatch(CacheFile::isGone);
        assertThat(disk.canHold(100_000)).isTrue();
        assertThat(disk.canHold(160_000)).isFalse();

        disk.hold("table", Set.of());
        churn();
        assertThat(live.isGone()).isTrue();
        assertThat(heldLater.isGone()).isFalse();
    }

    @Test
    void heldFilesLeaveSomeRoomForOthers() {
        disk.hold("table", Set.of("live"));
        for (int i = 0; i < 300; i++) {
            owned("live", 4096);
        }
        List<CacheFile> passing =
                Stream.generate(() -> owned("", 4096)).limit(6).toList();

        assertThat(passing).noneMatch(CacheFile::isGone);
    }

    @Test
    void aFileSystemThatFillsLosesOnlySpareFiles() {
        disk.hold("table", Set.of("live"));
        CacheFile live = owned("live", 1000);
        CacheFile dead = owned("dead", 1000);

        disk.space().evictSpare(LocalFolder.PATHS, CAP_BYTES);

        assertThat(Stream.of(live, dead).filter(CacheFile::isGone)).containsExactly(dead);
    }

    @Test
    void aFolderMayBeALinkToAnotherPlace(@TempDir Path elsewhere) throws IOException {
        disk.close();
        Files.createDirectories(elsewhere.resolve("lost+found/inside"));
        Files.delete(directory.resolve("ledgerline-indexes"));
        Files.createSymbolicLink(directory.resolve("ledgerline-indexes"), elsewhere);
        open();
        keep("index-1", "abc");

        disk.close();
        open();

        assertThat(disk.findCacheFile("index-1")).isNotNull();
        assertThat(elsewhere.toFile().list()).hasSize(2);
    }

    private CacheFile owned(String owner, int bytes) {
        CacheFile file = disk.newCacheFile(LocalFolder.PATHS, owner);
        file.append(ByteBuffer.allocate(bytes));
        return file;
    }

    private void churn() {
        for (int i = 0; i < 100; i++) {
            assertThat(disk.newCacheFile().append(ByteBuffer.allocate(30_000))).isZero();
        }
    }

    @Test
    void aRestartWipesSpillsAndFindsKeptFiles() throws IOException {
        Path foreign = Files.writeString(directory.resolve("notes.txt"), "not ours");
        disk.newSpill().create("a", text("left by a crash"));
        keep("index-1", "old");
        keep("index-1", "new");

        disk.close();
        disk = LocalDisk.open(directory, CAP_BYTES);

        byte[] content = new byte[3];
        assertThat(disk.findCacheFile("index-1").read(0, content, 0, 3)).isTrue();
        assertThat(content).asString(UTF_8).isEqualTo("new");
        assertThat(files()).hasSize(1);
        assertThat(foreign).exists();
    }

    @Test
    void aRestartWithALowerCapDropsWhatNoLongerFits() throws IOException {
        for (int i = 0; i < 8; i++) {
            keep("index-" + i, "x".repeat(100_000));
        }

        disk.close();
        disk = LocalDisk.open(directory, 300_000);

        assertThat(bytesOnDisk()).isBetween(100_000L, 300_000L);
    }

    @Test
    void aDirectoryHasOneOwner() {
        assertFailsWith(ErrorCode.BAD_REQUEST, "its own --local-dir", () -> LocalDisk.open(directory, CAP_BYTES));
    }

    private void keep(String key, String content) {
        CacheFile file = disk.newCacheFile(LocalFolder.INDEXES, "run");
        file.append(text(content));
        assertThat(file.keepAs(key)).isTrue();
    }

    private void useOnce(Random random, List<Spill> spills) {
        ByteBuffer bytes = ByteBuffer.allocate(1 + random.nextInt(1 << (4 + random.nextInt(15))));
        if (random.nextBoolean()) {
            CacheFile file = disk.newCacheFile();
            file.append(bytes.duplicate());
            file.append(bytes);
            return;
        }
        Spill spill = disk.newSpill();
        spills.add(spill);
        try {
            spill.create("a", bytes);
            if (random.nextBoolean()) {
                spill.moveToCache("a");
            }
        } catch (LedgerlineException refused) {
            assertThat(refused).hasMessageContaining("Raise --spill-cap");
            spills.forEach(Spill::close);
            spills.clear();
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> directory.relativize(path).getNameCount() > 1)
                    .toList();
        }
    }

    /** As {@code du} counts: whole blocks, directories included. */
    private long bytesOnDisk() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.mapToLong(path -> (path.toFile().length() + 4095) / 4096 * 4096)
                    .sum();
        }
    }
}
