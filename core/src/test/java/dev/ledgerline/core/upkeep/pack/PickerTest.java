package dev.ledgerline.core.upkeep.pack;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.table.Model;
import dev.ledgerline.core.table.TableFixture;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PickerTest {
    @AutoClose
    private final TableFixture table =
            new TableFixture(37, TableFixture.DEFINITION.withProperties(Map.of("upkeep", "auto")));

    @ParameterizedTest
    @CsvSource({"100, 100, false", "5000, 4096, true", "12000, 6000, true", "40000, 16384, true"})
    void aJobGrowsWithTheBacklog(int backlog, int files, boolean isFull) {
        Picker picker = pick("f", backlog, path -> true);

        assertThat(picker.files().stream().map(PackJob.SmallFile::path))
                .hasSize(files)
                .doesNotHaveDuplicates();
        assertThat(picker.isFull()).isEqualTo(isFull);
    }

    @Test
    void aJobOfTheUsualSizeDoesNotWaitThoughMostOfTheBacklogIsInUse() {
        Picker picker = pick("f", 20_000, path -> Integer.parseInt(path.substring(1)) < 5000);

        assertThat(picker.files()).hasSize(5000);
        assertThat(picker.isFull()).isTrue();
    }

    @Test
    void longPathsMakeASmallerJob() {
        Picker picker = pick("folder-x/".repeat(100), 3000, path -> true);

        assertThat(picker.files()).hasSizeBetween(2000, Picker.JOB_CHARACTERS / 900);
        assertThat(picker.isFull()).isTrue();
    }

    private Picker pick(String prefix, int backlog, Predicate<String> isFree) {
        table.commit(new Model.Edit(
                IntStream.range(0, backlog).boxed().collect(Collectors.toMap(i -> prefix + i, i -> 1000L)), Set.of()));
        Binding binding = Binding.unpublished(TableFixture.NAME, TableFixture.placement(table.store));
        TableLog log = TableLog.open(table.store, binding, table.ledger().resources());
        log.current();
        Picker picker = new Picker(log.storage(), new Census(log).step(), isFree);
        picker.pickAfter("");
        return picker;
    }
}
