package dev.ledgerline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Product;
import dev.ledgerline.command.Product.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The smallest coordinator starts on a store that it wrote, although each schema takes 4 MB once it is decoded. */
@Timeout(600)
class LargeSchemasTest {
    @TempDir
    Path folder;

    @Test
    void aTableThatWasAlteredManyTimesHasAHistoryAndOpensAgain() throws IOException {
        try (Product product = Product.in(folder)) {
            Service first = smallest(product);
            try (LedgerlineClient client = LedgerlineClient.connect(first.url())) {
                TableClient table = client.create("t", large("t"));
                IntStream.range(0, 60)
                        .forEach(i -> table.alter(
                                new TableChange(List.of(Field.of("x" + i, DataType.Primitive.LONG)), null)));
            }
            first.process().destroyForcibly().onExit().join();

            try (LedgerlineClient client =
                    LedgerlineClient.connect(smallest(product).url())) {
                assertThat(client.table("t").describe().definition().schema()).hasSize(1_960);
                assertThat(client.table("t").history(null, 100)).hasSize(61);
            }
        }
    }

    @Test
    void moreTablesThanFitAreDiscoveredAndListed() throws IOException {
        List<String> names = IntStream.range(10, 50).mapToObj(i -> "t" + i).toList();
        try (Product product = Product.in(folder)) {
            Service first = smallest(product);
            try (LedgerlineClient client = LedgerlineClient.connect(first.url())) {
                names.forEach(name -> client.create(name, large(name)));
            }
            first.process().destroyForcibly().onExit().join();

            try (LedgerlineClient client =
                    LedgerlineClient.connect(smallest(product).url())) {
                IntStream.range(0, 4).parallel().forEach(i -> assertThat(client.tables())
                        .isEqualTo(names));
                names.forEach(name ->
                        assertThat(client.table(name).describe().definition()).isEqualTo(large(name)));
            }
        }
    }

    private static Service smallest(Product product) throws IOException {
        return product.coordinator(product.store(), "--memory", "256MiB");
    }

    /** No two tables have a column in common. */
    private static TableDefinition large(String table) {
        Map<String, Object> metadata =
                IntStream.range(0, 20).boxed().collect(Collectors.toMap(i -> "key" + i, i -> table + "v" + i));
        return TableDefinition.of(
                IntStream.range(0, 1_900)
                        .mapToObj(i -> new Field("c" + i, DataType.Primitive.LONG, true, metadata))
                        .toList(),
                List.of());
    }
}
