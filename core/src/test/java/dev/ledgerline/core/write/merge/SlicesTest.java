package dev.ledgerline.core.write.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.store.FaultyStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlicesTest {
    private final TestResources resources = TestResources.inline(96 << 20);
    private final Storage storage = Storage.in(new FaultyStore().under("_ledgerline"), resources.resources());

    @AfterEach
    void close() {
        resources.close();
    }

    @ParameterizedTest(name = "runs begin {0} paths apart")
    @ValueSource(ints = {0, 70, 500})
    void everyRowIsInOneSliceAndEqualPathsAreInTheSame(int apart) {
        List<List<String>> runs = IntStream.range(0, 12)
                .mapToObj(run -> IntStream.range(0, 500)
                        .mapToObj(row -> "%06d".formatted(run * apart + row))
                        .toList())
                .toList();
        List<String> seen = new ArrayList<>();

        for (List<MaskedRun> slice :
                Slices.of(storage, runs.stream().map(this::write).toList(), 3)) {
            List<String> paths = new ArrayList<>();
            for (KeyMerge merge = new KeyMerge(slice, 0); merge.advance(); ) {
                paths.add(merge.cursor().path());
            }
            assertThat(paths.size()).isBetween(1000, 3000);
            assertThat(seen).doesNotContain(paths.get(0));
            seen.addAll(paths);
        }

        assertThat(seen).isEqualTo(runs.stream().flatMap(List::stream).sorted().toList());
    }

    private RunRef write(Collection<String> paths) {
        List<String> sorted = paths.stream().sorted().toList();
        RowBatch rows = new RowBatch();
        sorted.forEach(path -> rows.addEntry(path, 1, 1));
        try (RunWriter writer = storage.runs().writer(0, 0, MemoryBudget.Use.COMMIT)) {
            writer.append(rows);
            RunRef run = writer.finish();
            return run;
        }
    }
}
