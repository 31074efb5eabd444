package dev.ledgerline.core.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Look-ups in a run whose filters are too large for their share of the cache. */
class FilterSlicesTest {
    private static final int ROWS = 70_000;

    @AutoClose
    private final RunFixture fixture = new RunFixture();

    private final List<String> paths = new ArrayList<>();
    private long bytesRead;
    private Runnable onDistrust = () -> {};

    /** The folders make eight bytes past the shared start tell all, some or none of a part's segments apart. */
    @ParameterizedTest
    @ValueSource(
            strings = {"", "a,b", "day=1/a-long-folder/,day=2/a-long-folder/,day=3/", "\0,\0\0\0\0\0\0\0\0\0\0,\377"})
    void everyPathIsFoundAndNoOther(String folders) {
        Run run = write(folders);

        for (int row = 0; row < ROWS; row++) {
            String path = paths.get(row);
            assertEquals(List.of(row), find(run, path, path + "!"), path);
        }
        assertEquals(List.of(), find(run, "", "d", "day=2", "\377\377"));
    }

    @Test
    void aBatchOfManyKeysFindsTheSameRows() {
        Run run = write("");

        List<Integer> rows = find(run, paths.toArray(String[]::new));

        assertEquals(ROWS, rows.size());
        for (int row = 0; row < ROWS; row++) {
            assertEquals(row, rows.get(row));
        }
    }

    @Test
    void anAbsentPathCostsOneSliceAndNoFilterIsKept() {
        Run run = write("part-");
        paths.forEach(path -> find(run, path + "!"));
        bytesRead = 0;

        paths.forEach(path -> find(run, path + "#"));

        // The rest is for the filters' false positives.
        assertTrue(bytesRead < ROWS * FilterSlices.SLICE_BYTES * 1.2, bytesRead + " bytes read");
        long cached = fixture.resources.cache().usedBytes();
        assertTrue(cached < ROWS, cached + " bytes cached");
    }

    @Test
    void aFilterThatIsDamagedAfterItWasReadHidesNoPath() {
        Run run = write("part-");
        assertEquals(List.of(0), find(run, paths.get(0)));

        eraseFirstFilter(run);

        for (String path : paths.subList(0, Layout.SEGMENT_ROWS)) {
            assertThrows(CorruptException.class, () -> find(run, path), path);
        }
    }

    @Test
    void aDamagedCopyOfAFilterIsMendedByReadingAgain() {
        Run run = write("part-");
        assertEquals(List.of(0), find(run, paths.get(0)));
        String name = run.object(0).name();
        byte[] sound = fixture.store.read(name);
        onDistrust = () -> fixture.store.damage(name, damaged -> sound);

        eraseFirstFilter(run);

        assertEquals(List.of(1), find(run, paths.get(1)));
    }

    @Test
    void slicesAreForRunsThatOutgrowALargeCache() {
        assertTrue(FilterSlices.suit(32_000_000, 200 << 20));
        assertFalse(FilterSlices.suit(4_000_000, 200 << 20));
        assertFalse(FilterSlices.suit(32_000_000, 4L << 30));
        assertFalse(FilterSlices.suit(32_000_000, 30 << 20));
    }

    private void eraseFirstFilter(Run run) {
        Extents sections = run.part(0).footer.sections();
        int start = (int) sections.offset(PartSections.filter(0));
        int end = start + sections.length(PartSections.filter(0)) - Layout.CHECKSUM_BYTES;
        fixture.store.damage(run.object(0).name(), bytes -> {
            byte[] erased = bytes.clone();
            Arrays.fill(erased, start, end, (byte) 0);
            return erased;
        });
    }

    private static List<Integer> find(Run run, String... keys) {
        List<Integer> rows = new ArrayList<>();
        run.find(Row.keysOf(List.of(keys)), (key, row) -> rows.add(row), true);
        return rows;
    }

    private Run write(String folders) {
        Random random = new Random(folders.length());
        String[] choices = folders.split(",", -1);
        TreeSet<String> sorted = new TreeSet<>();
        while (sorted.size() < ROWS) {
            sorted.add(choices[random.nextInt(choices.length)] + Long.toHexString(random.nextLong()));
        }
        paths.addAll(sorted);
        List<Row> rows =
                paths.stream().map(path -> new Row(path, 1, 1, 0, "", Map.of())).toList();
        return new Runs(watchedStore(), fixture.resources)
                .open(fixture.write(rows, RunFixture.STORED).ref());
    }

    private Store watchedStore() {
        return (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("distrust")) {
                        onDistrust.run();
                    } else if (method.getName().equals("read") && arguments.length > 1) {
                        bytesRead += (int) arguments[arguments.length - 1];
                    }
                    try {
                        return method.invoke(fixture.store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
