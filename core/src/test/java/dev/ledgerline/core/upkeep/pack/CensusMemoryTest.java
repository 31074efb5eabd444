package dev.ledgerline.core.upkeep.pack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.TableFixture;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CensusMemoryTest {
    @AutoClose
    private final TableFixture table = new TableFixture(
            38,
            TableDefinition.of(List.of(Field.of("id", Primitive.LONG), Field.of("p", Primitive.STRING)), List.of("p"))
                    .withProperties(Map.of("upkeep", "auto")));

    @ParameterizedTest
    @CsvSource({"60, 1", "16, 1000"})
    void manyRunsOfManyPartitionsAreCountedInBoundedMemoryAndStillPacked(int runs, int valueLength) {
        String value = "v".repeat(valueLength);
        for (int run = 0; run < runs; run++) {
            String line = "{\"add\":{\"path\":\"%d/" + run + "\",\"size\":1,\"partitionValues\":{\"p\":\"" + value
                    + "%1$d\"}}}";
            commit(IntStream.range(0, 500).mapToObj(line::formatted));
        }
        Binding binding = Binding.unpublished(TableFixture.NAME, TableFixture.placement(table.store));
        TableLog log = TableLog.open(table.store, binding, table.ledger().resources());
        Census census = new Census(log);

        for (int left = 500 * runs; left > 0; ) {
            log.current();
            Census.Count count = census.step();
            assertThat(count.totals().smallFiles()).isEqualTo(left);
            assertThat(census.retainedBytes()).isLessThan(3 << 20);

            Picker picker = new Picker(log.storage(), count, path -> true);
            picker.pickAfter("");
            assertThat(picker.files()).isNotEmpty().allMatch(file -> file.partition()
                    .contains(value));
            commit(picker.files().stream().map(file -> "{\"remove\":{\"path\":\"" + file.path() + "\"}}"));
            left -= picker.files().size();
        }
    }

    private void commit(Stream<String> lines) {
        try (ChangeBuilder change = table.table().newChange()) {
            change.readJsonLines(new ByteArrayInputStream(
                    lines.collect(Collectors.joining("\n")).getBytes(UTF_8)));
            table.table().commit(change.finish(), CommitOptions.NONE);
        }
    }
}
