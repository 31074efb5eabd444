package dev.ledgerline.core.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches of runs whose ranges of paths overlap, before and after their filters have been interleaved. */
class PathSearchTest {
    private static final int[] ROWS = {70_000, 65_536, 30_001, 8_192, 4_097, 4_095, 2_048, 100};

    @AutoClose
    private final RunFixture fixture = new RunFixture();

    private final FaultyStore store = new FaultyStore(fixture.store);
    private final Runs runs = new Runs(store, fixture.resources);
    private final Random random = new Random(1);
    private final List<RunRef> refs = new ArrayList<>();
    private final List<List<String>> paths = new ArrayList<>();
    private String[] folders = {""};

    @ParameterizedTest
    @ValueSource(strings = {"", "day=1/a-long-folder/,day=2/a-long-folder/,day=3/", "\0,\0\0\0\0\0\0\0\0\0\0,\377"})
    void everyPathIsFoundInEveryRunThatHasItAndNoOtherIs(String choices) {
        folders = choices.split(",", -1);
        String shared = folders[0] + "!";
        Arrays.stream(ROWS).forEach(rows -> write(rows, shared));
        interleave();

        for (int run = 0; run < refs.size(); run++) {
            for (int row = 0; row < refs.get(run).rows(); row++) {
                String path = paths.get(run).get(row);
                if (!path.equals(shared)) {
                    assertThat(find(List.of(path, path + "!"))).isEqualTo(List.of(run + ":" + row));
                }
            }
        }
        assertThat(find(List.of(shared))).hasSameSizeAs(refs);
        assertThat(find(List.of("", "d", "day=2", "\377\377"))).isEmpty();
        assertThat(find(paths.get(2))).hasSize(ROWS[2] + refs.size() - 1);
    }

    @Test
    void anAbsentPathIsRuledOutWithoutAskingTheRunsHoweverManyTheyAre() {
        for (int run = 0; run < 140; run++) {
            write(2_048 + 50 * run, "shared");
        }
        interleave();
        fixture.resources.cache().clear();
        List<StoreStep> steps = store.recordSteps();

        Stream.generate(this::randomPath).limit(100).forEach(path -> find(List.of(path)));

        // False positives take a footer, a filter, two indexes and a page.
        assertThat(steps).hasSizeLessThan(300);
        assertThat(find(List.of("shared"))).hasSize(140);
    }

    @Test
    void runsThatSearchesSeldomReachTakeNoDisk() {
        for (String day : List.of("1", "2", "3", "4")) {
            folders = new String[] {"day=" + day + "/"};
            write(70_000, folders[0]);
        }

        for (int round = 0; round < 3; round++) {
            searchOften();
            assertThat(runs.filterGroups().runDue(() -> refs)).isFalse();
        }
        assertThat(fixture.resources.disk().cacheBytes()).isZero();
    }

    @Test
    void theDiskIsFreedOnceTheRunsAreNoLongerLive() {
        Arrays.stream(ROWS).forEach(rows -> write(rows, "shared"));
        interleave();
        assertThat(fixture.resources.disk().cacheBytes()).isPositive();
        refs.clear();
        write(10_000, "shared");

        searchOften();
        runs.filterGroups().runDue(() -> refs);

        assertThat(fixture.resources.disk().cacheBytes()).isZero();
    }

    @Test
    void aDamagedLocalCopyRulesNothingOut() {
        Arrays.stream(ROWS).forEach(rows -> write(rows, "shared"));
        CacheFile file = fixture.resources.disk().newCacheFile();
        InterleavedFilters filters =
                new FilterInterleaver(refs.stream().map(runs::open).toList(), file).write();
        file.write(0, ByteBuffer.allocate((int) file.size()));

        assertThat(filters.narrow(Row.keysOf(List.of("shared")))).isNull();
        assertThat(filters.numberOf(refs.get(0))).isNegative();
    }

    @Test
    void aDamagedFilterIsNotCopiedAndHidesNoPath() {
        Arrays.stream(ROWS).forEach(rows -> write(rows, "shared"));
        makeDue();
        Part part = runs.open(refs.get(0)).part(0);
        int start = (int) part.footer.sections().offset(PartSections.filter(0));
        int end = start + part.footer.sections().length(PartSections.filter(0)) - RunFormat.CHECKSUM_BYTES;
        fixture.store.damage(part.object.name(), bytes -> {
            byte[] erased = bytes.clone();
            Arrays.fill(erased, start, end, (byte) 0);
            return erased;
        });
        fixture.resources.cache().clear();

        assertThatThrownBy(() -> runs.filterGroups().runDue(() -> refs)).isInstanceOf(CorruptException.class);
        assertThatThrownBy(() -> find(paths.get(0).subList(0, 1))).isInstanceOf(CorruptException.class);
    }

    @Test
    void aRunThatWasSearchedIsNotReadForPathsOutsideItsRange() {
        folders = new String[] {"day=2/"};
        Arrays.stream(ROWS).forEach(rows -> write(rows, "day=2/!"));
        assertThat(find(List.of("day=1/a"))).isEmpty();
        fixture.resources.cache().clear();
        List<StoreStep> steps = store.recordSteps();

        assertThat(find(List.of("day=1/a", "day=2/", "day=3/a"))).isEmpty();

        assertThat(steps).isEmpty();
        for (int run = 0; run < ROWS.length; run++) {
            int last = ROWS[run] - 1;
            assertThat(find(List.of("day=1/a", paths.get(run).get(last), "day=3/a")))
                    .containsExactly(run + ":" + last);
        }
        assertThat(find(List.of("day=2/", "day=2/!"))).hasSameSizeAs(refs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hundredsOfScatteredPathsAreFoundThroughABlockCache(boolean isDiskSlow) {
        Arrays.stream(ROWS).forEach(rows -> write(rows, "shared"));
        List<String> keys = scatteredKeys();
        List<String> expected = find(keys);
        Runs cached = throughCache(fixture.resources);
        if (isDiskSlow) {
            slowDown(fixture.resources);
        }

        assertThat(find(cached, keys)).containsExactlyInAnyOrderElementsOf(expected);
        refs.forEach(cached::fetchEntries);
        fixture.resources.cache().clear();
        assertThat(find(cached, keys)).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void onASlowDiskSeveralThreadsReadAtOnce() {
        write(ROWS[0], "shared");
        List<String> keys = scatteredKeys();
        AtomicReference<CountDownLatch> readers = new AtomicReference<>(new CountDownLatch(0));
        // Each read of the local disk begins with a look at the clock.
        Platform slowDisk = (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("nanoTime")) {
                        readers.get().countDown();
                        readers.get().await();
                    }
                    return method.invoke(Platform.system(), arguments);
                });
        try (TestResources own = TestResources.create(110 << 20, 1 << 30, slowDisk, Cores.inline())) {
            Runs cached = throughCache(own.resources());
            cached.fetchEntries(refs.get(0));
            slowDown(own.resources());
            readers.set(new CountDownLatch(4));

            assertThat(find(cached, keys)).hasSameSizeAs(keys);
        }
    }

    private List<String> scatteredKeys() {
        return paths.stream()
                .flatMap(ofRun ->
                        IntStream.range(0, 450 / paths.size()).mapToObj(i -> ofRun.get(random.nextInt(ofRun.size()))))
                .distinct()
                .toList();
    }

    private Runs throughCache(Resources resources) {
        resources.cache().clear();
        store.moveFarAway();
        return new Runs(new BlockCache(store, resources), resources);
    }

    private static void slowDown(Resources resources) {
        IntStream.range(0, 100_000).forEach(read -> resources.disk().slowReads().note(1_000, 1_000_000));
    }

    private void interleave() {
        makeDue();
        assertThat(runs.filterGroups().runDue(() -> refs)).isTrue();
    }

    private void makeDue() {
        searchOften();
        assertThat(runs.filterGroups().runDue(() -> refs)).isFalse();
        searchOften();
    }

    private void searchOften() {
        for (int i = 0; i < 20; i++) {
            assertThat(find(Stream.generate(this::randomPath).limit(100).toList()))
                    .isEmpty();
        }
    }

    private List<String> find(Collection<String> keys) {
        return find(runs, keys);
    }

    private List<String> find(Runs runs, Collection<String> keys) {
        List<String> found = new ArrayList<>();
        PathSearch.run(runs, refs, Row.keysOf(List.copyOf(new TreeSet<>(keys))), (run, row) -> {
            synchronized (found) {
                found.add(run + ":" + row);
            }
        });
        return found;
    }

    private void write(int rows, String included) {
        TreeSet<String> sorted = new TreeSet<>(List.of(included));
        while (sorted.size() < rows) {
            sorted.add(randomPath());
        }
        paths.add(List.copyOf(sorted));
        refs.add(fixture.write(
                        sorted.stream()
                                .map(path -> new Row(path, 1, 1, 0, "", Map.of()))
                                .toList(),
                        RunFixture.STORED)
                .ref());
    }

    private String randomPath() {
        return folders[random.nextInt(folders.length)] + Long.toHexString(random.nextLong());
    }
}
