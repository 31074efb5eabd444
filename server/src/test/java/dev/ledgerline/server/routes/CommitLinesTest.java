package dev.ledgerline.server.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitLinesTest {
    @Test
    void aFeedDoesNotRunOnIntoALaterTableOfTheSameName(@TempDir Path folder) {
        try (Resources resources = Resources.temporary(128 << 20, 128 << 20);
                Ledger ledger = Ledger.embedded(Stores.open(folder.toString()), resources)) {
            Table table = withOneCommit(ledger);
            CommitLines feed = CommitLines.feed(resources, table, 0, 1);
            assertThat(CommitLines.feed(resources, table, 0, 1).next()).isNotNull();

            table.drop();
            withOneCommit(ledger);

            assertThatThrownBy(feed::next).hasMessageContaining("Another table has its name");
        }
    }

    @Test
    void theCommitsThatAReplyHoldsAreCountedUntilItEnds(@TempDir Path folder) {
        try (Resources resources = Resources.temporary(128 << 20, 128 << 20);
                Ledger ledger = Ledger.embedded(Stores.open(folder.toString()), resources)) {
            Table table = withOneCommit(ledger);
            byte[] add = "{\"add\":{\"path\":\"f\",\"size\":1}}\n".getBytes(StandardCharsets.UTF_8);
            table.commitLines(add, add.length, CommitOptions.NONE);
            table.commit(Change.EMPTY, CommitOptions.NONE);
            Cache cache = resources.cache();
            long before = cache.lentBytes();

            CommitLines feed = CommitLines.feed(resources, table, 0, 2);
            assertThat(feed.next()).isNotNull();
            long withFeed = cache.lentBytes();
            assertThat(withFeed).isGreaterThan(before);
            ChargedSource both = ChargedSource.of(feed, table.read(At.version(2)), cache);
            assertThat(cache.lentBytes()).isGreaterThan(withFeed);

            long withView = cache.lentBytes();
            ChargedSource twin = ChargedSource.of(feed, table.read(At.version(2)), cache);
            assertThat(cache.lentBytes())
                    .as("with a second reader of that version")
                    .isEqualTo(withView);

            twin.close();
            assertThat(cache.lentBytes()).isEqualTo(before + withView - withFeed);
            both.close();
            assertThat(cache.lentBytes()).isEqualTo(before);
        }
    }

    private static Table withOneCommit(Ledger ledger) {
        Table table =
                ledger.create("t", TableDefinition.of(List.of(Field.of("id", DataType.Primitive.LONG)), List.of()));
        table.commit(Change.EMPTY, CommitOptions.NONE);
        return table;
    }
}
