package dev.ledgerline.core.run.lookup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.ledgerline.core.run.Row;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartFiltersTest {
    @AutoClose
    private final RunFixture fixture = new RunFixture();

    /** The folders make eight bytes past the shared start tell all, some or none of a part's segments apart. */
    @ParameterizedTest
    @ValueSource(
            strings = {"", "a,b", "day=1/a-long-folder/,day=2/a-long-folder/,day=3/", "\0,\0\0\0\0\0\0\0\0\0\0,\377"})
    void keptFiltersFindEveryPathAndNoOther(String folders) {
        Random random = new Random(folders.length());
        String[] choices = folders.split(",", -1);
        TreeSet<String> sorted = new TreeSet<>(List.of(choices[0] + "0"));
        while (sorted.size() < 70_000) {
            sorted.add(choices[random.nextInt(choices.length)]
                    + Long.toString(random.nextLong() >>> random.nextInt(64), 16));
        }
        List<String> paths = List.copyOf(sorted);
        Run run = fixture.write(
                paths.stream().map(path -> new Row(path, 1, 1, 0, "", Map.of())).toList(), RunFixture.STORED);
        IntStream.range(0, run.partCount()).forEach(part -> run.part(part).filters());

        for (int row = 0; row < paths.size(); row++) {
            String path = paths.get(row);
            List<Integer> found = new ArrayList<>();
            run.find(Row.keysOf(List.of(path, path + "!")), (key, at) -> found.add(key == 0 ? at : -1));
            assertEquals(List.of(row), found, path);
        }
    }
}
