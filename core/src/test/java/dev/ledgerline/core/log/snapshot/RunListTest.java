package dev.ledgerline.core.log.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RunListTest {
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
    void exactlyTheRunsThatHoldAKeyAreLeftWhilePathsRepeatAndListsBranchAndAreFolded() {
        List<RunList<RunRef>> lists = new ArrayList<>(List.of(listOf(somePaths(10, 20_000), 20)));
        for (int i = 0; i < 2000; i++) {
            // Some lists go on from an earlier one, as after a draft that was lost.
            RunList<RunRef> from = lists.get(i % 70 == 69 ? i - 3 : i);
            RunRef next = write(somePaths(i % 90 == 0 ? 300 : 10, 20_000), i % 50 == 0 ? 0 : 1 << 16);
            lists.add(from.size() < TAIL ? from.plus(List.of(next)) : RunList.of(from.subList(100, TAIL), run -> run));
            RunList<RunRef> searched = lists.get(Math.max(0, lists.size() - 1 - random.nextInt(3) * 2));
            Set<String> keys = somePaths(3, 20_000);

            RunList.Split split = splitOf(searched);

            assertThat(split.others())
                    .isEqualTo(searched.stream()
                            .filter(run -> !InlinePaths.takes(run))
                            .toList());
            assertThat(split.inlineThatMayHold(batchOf(keys)))
                    .isEqualTo(searched.stream()
                            .filter(run -> InlinePaths.takes(run) && !Collections.disjoint(pathsOf.get(run), keys))
                            .toList());
        }
    }

    @Test
    void aSmallCommitLeavesWhatIsKnownOfTheListAsItIs() {
        RunList<RunRef> before = listOf(Set.of("old"), 20).plus(List.of(write(Set.of("stored"), 0)));
        RunList.Split known = splitOf(before);

        RunList.Split after = splitOf(before.plus(List.of(write(Set.of("new"), 1 << 16))));

        assertThat(after.others()).hasSize(1).isSameAs(known.others());
        assertThat(after.inline()).isSameAs(known.inline());
        assertThat(after.inlineThatMayHold(batchOf(Set.of("new")))).hasSize(1);
        assertThat(known.inlineThatMayHold(batchOf(Set.of("new")))).isEmpty();
    }

    private RunList<RunRef> listOf(Set<String> paths, int count) {
        return RunList.of(
                Stream.generate(() -> write(paths, 1 << 16)).limit(count).toList(), run -> run);
    }

    private static RunList.Split splitOf(RunList<RunRef> list) {
        return ((RunList<?>.Refs) list.refs()).split();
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
