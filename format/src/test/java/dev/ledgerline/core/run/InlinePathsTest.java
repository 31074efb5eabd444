package dev.ledgerline.core.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.store.FaultyStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class InlinePathsTest {
    private static final int TAIL = 500;

    private final TestResources resources = TestResources.inline(96 << 20);
    private final Runs runs = new Runs(new FaultyStore(), resources.resources());
    private final Map<RunRef, Set<String>> pathsOf = new HashMap<>();
    private final Random random = new Random(1);

    @AfterEach
    void close() {
        resources.close();
    }

    @Test
    void noRunThatHoldsAKeyIsRuledOutWhilePathsRepeatAndTheTailMovesOn() {
        List<RunRef> all = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            all.add(write(somePaths(10, 20_000), i % 50 == 0 ? 0 : 1 << 16));
            // Some searches are of an earlier state.
            int end = Math.max(0, all.size() - random.nextInt(3) * 100);
            List<RunRef> tail = all.subList(Math.max(0, end - TAIL), end);
            Set<String> keys = somePaths(3, 20_000);

            assertThat(runs.thatMayHold(tail, () -> batchOf(keys)))
                    .containsAll(tail.stream()
                            .filter(run -> !run.isInline() || !Collections.disjoint(pathsOf.get(run), keys))
                            .toList());
        }
    }

    @Test
    void newPathsLeaveNextToNoRunToAsk() {
        List<RunRef> tail = new ArrayList<>();
        for (int i = 0; i < TAIL; i++) {
            tail.add(write(somePaths(10, Integer.MAX_VALUE), 1 << 16));
        }
        runs.thatMayHold(tail, () -> batchOf(Set.of("first")));

        int asked = 0;
        for (int search = 0; search < 100; search++) {
            asked += runs.thatMayHold(tail, () -> batchOf(somePaths(10, Integer.MAX_VALUE)))
                    .size();
        }

        assertThat(asked).isLessThan(100 * TAIL / 100);
    }

    private Set<String> somePaths(int count, int among) {
        Set<String> paths = new TreeSet<>();
        random.ints(count, 0, among).forEach(number -> paths.add("file-" + number));
        return paths;
    }

    private static KeyBatch batchOf(Collection<String> paths) {
        KeyBatch batch = new KeyBatch(paths.size());
        paths.forEach(path -> batch.add(path.getBytes(UTF_8), 0, path.length()));
        return batch;
    }

    private RunRef write(Set<String> paths, int inlineLimitBytes) {
        RowBatch rows = new RowBatch();
        paths.forEach(path -> rows.addEntry(path, 1, 1));
        try (RunWriter writer = runs.writer(0, inlineLimitBytes, MemoryBudget.Use.COMMIT)) {
            writer.append(rows);
            RunRef run = writer.finish();
            pathsOf.put(run, paths);
            return run;
        }
    }
}
