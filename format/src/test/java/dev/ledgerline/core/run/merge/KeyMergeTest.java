package dev.ledgerline.core.run.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunFixture;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class KeyMergeTest {
    private record Key(String path, int source) {}

    @Test
    void keysThatDifferOnlyInLengthOrInZerosComeInOrderAndRepeatsAreTold() {
        Random random = new Random(1);
        try (RunFixture fixture = new RunFixture()) {
            for (int round = 0; round < 300; round++) {
                String start = "p".repeat(random.nextBoolean() ? random.nextInt(14) : RunFormat.MAX_PATH_BYTES - 14);
                List<MaskedRun> inputs = new ArrayList<>();
                List<Key> expected = new ArrayList<>();
                for (int left = 1 + random.nextInt(9); left > 0; left--) {
                    SortedSet<String> paths = similarPaths(start, random);
                    paths.forEach(path -> expected.add(new Key(path, inputs.size())));
                    inputs.add(write(fixture, paths));
                }
                expected.sort(Comparator.comparing(Key::path));

                assertEquals(expected, merge(inputs));
            }
        }
    }

    private static List<Key> merge(List<MaskedRun> inputs) {
        List<Key> keys = new ArrayList<>();
        String previous = "";
        for (KeyMerge merge = new KeyMerge(inputs, 0); merge.advance(); ) {
            String path = merge.cursor().path();
            assertEquals(path.equals(previous), merge.sameAsPrevious());
            keys.add(new Key(path, merge.source()));
            previous = path;
        }
        return keys;
    }

    private static SortedSet<String> similarPaths(String start, Random random) {
        SortedSet<String> paths = new TreeSet<>();
        for (int left = 1 + random.nextInt(60); left > 0; left--) {
            StringBuilder path = new StringBuilder(start);
            random.ints(1 + random.nextInt(14), 0, 8).forEach(draw -> path.append(draw == 0 ? 'a' : '\0'));
            paths.add(path.toString());
        }
        return paths;
    }

    private static MaskedRun write(RunFixture fixture, Collection<String> paths) {
        RowBatch rows = new RowBatch();
        paths.forEach(path -> rows.addEntry(path, 1, 0));
        try (RunWriter writer = fixture.runs.writer(0, RunFixture.INLINE, Use.COMMIT)) {
            writer.append(rows);
            return MaskedRun.whole(fixture.runs.open(writer.finish()));
        }
    }
}
