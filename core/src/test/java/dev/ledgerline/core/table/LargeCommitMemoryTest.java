package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeCommitMemoryTest {
    private static final int FILES = 40_000;

    @Test
    void theRowsThatACommitHasFoundAreCountedUntilItEnds() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            Map<String, Long> files =
                    IntStream.range(0, FILES).boxed().collect(Collectors.toMap(i -> "f" + i, i -> 1L));
            node.send(new Edit(files, Set.of()), CommitOptions.NONE);
            Cache cache = node.resources.resources().cache();
            AtomicLong meanwhile = new AtomicLong();
            node.pauseAt(Kind.CREATE.of("log/"), () -> meanwhile.set(cache.lentBytes()));

            node.send(new Edit(Map.of(), files.keySet()), CommitOptions.NONE);

            assertThat(meanwhile.get() - cache.lentBytes()).isGreaterThan(FILES / Byte.SIZE);
        }
    }
}
