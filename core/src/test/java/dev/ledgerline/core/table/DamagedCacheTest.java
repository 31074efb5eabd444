package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.cache.FailingDisk;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.write.commit.ClaimCopies;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A local disk that spoils whatever is cached costs requests, and the store gets no blame. */
class DamagedCacheTest {
    private final Cluster cluster = new Cluster(TableFixture.KEYED.withRetention(Cluster.RETENTION));
    private final Cluster.Node writer = cluster.start();
    private final FailingDisk disk = new FailingDisk();
    private final Ledger ledger = Ledger.embedded(disk.inFrontOf(cluster.store.newProcess()), disk.resources());
    private final Map<String, Long> files = LongStream.rangeClosed(1, 3000)
            .boxed()
            .collect(Collectors.toMap(size -> new UUID(cluster.clock.randomLong(), size).toString(), size -> size));

    @AfterEach
    void close() {
        ledger.close();
        disk.close();
        cluster.close();
    }

    @Test
    void runsAndTheirKeysAreReadFromTheStore() {
        writer.send(new Edit(files, Set.of()), CommitOptions.NONE);
        writer.table().checkpoint(true);
        assertThat(cluster.objects("runs/")).anyMatch(name -> name.endsWith("keys0"));
        Table table = ledger.table(TableFixture.NAME);

        Map<String, Long> planned =
                table.reading(At.newest(), view -> TableFixture.plan(ledger, view, Condition.ALL, KeyRange.ALL));

        assertThat(planned).isEqualTo(files);
        assertThat(table.log().current().upkeep().damaged()).isEmpty();
        assertThat(table.verify().problems()).isEmpty();
    }

    @Test
    void theSecondCopyOfAClaimHasTheStoresBytes() {
        writer.commit(new Edit(files, Set.of()));
        writer.commit(new Edit(Map.of(), files.keySet()));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        writer.table().vacuum().run(false, path -> {});
        String copy = cluster.objects("runs/").stream()
                .filter(name -> name.endsWith("-copy"))
                .reduce((earlier, later) -> later)
                .orElseThrow();
        byte[] sound = cluster.store.read(copy);
        cluster.store.delete(List.of(copy));
        Table table = ledger.table(TableFixture.NAME);

        assertThat(new ClaimCopies(table.log().storage()).keep(table.log().current()))
                .as("lost tombstones")
                .isEmpty();

        assertThat(cluster.store.read(copy)).isEqualTo(sound);
    }
}
