package dev.ledgerline.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.StoredChecksums;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.io.ByteArrayInputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryChecksumsTest {
    @AutoClose
    private final TableFixture fixture = new TableFixture(
            5,
            TableDefinition.of(List.of(new Field("id", DataType.Primitive.LONG, true, Map.of())), List.of())
                    .withKeyColumns(List.of("id")));

    @Test
    void theFirstChecksumNamesAFeatureForWritersBesideAnyOtherThatItsCommitBrings() {
        add("plain", "");
        assertThat(fixture.state().features().writers()).isEmpty();

        add("summed", ",\"crc32c\":7,\"keys\":{\"id\":[1]}");

        assertThat(fixture.state().features().writers()).containsExactly("checksums");
        assertThat(fixture.state().features().readers()).containsExactly("keys");
    }

    @Test
    void checksumsOutlastCheckpointsAndRestarts() {
        Map<String, @Nullable Long> expected = new HashMap<>();
        for (long i = 0; i < 250; i++) {
            Long sum = i % 3 == 1 ? null : Long.valueOf(0xFFFF_FFFFL * i / 249);
            add("f" + i, ",\"crc32c\":" + sum);
            expected.put("f" + i, sum);
        }
        fixture.settle();
        fixture.restart();

        View view = fixture.table().read(At.newest());
        Map<String, @Nullable Long> found = new HashMap<>();
        for (MaskedRun files : view.files()) {
            for (EntryCursor entry = files.run().entries(); entry.advance(); ) {
                found.put(entry.path(), new StoredChecksums().read(files.run(), entry.row()));
            }
        }
        assertThat(view.files()).hasSizeLessThan(250);
        assertThat(view.mayHaveChecksums()).isTrue();
        assertThat(found).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "4294967296", "\"0a1b2c3d\"", "1.5"})
    void whatIsNoChecksumIsRefused(String value) {
        assertThatThrownBy(() -> add("a", ",\"crc32c\":" + value)).hasMessageContaining("crc32c");
    }

    private void add(String path, String moreFields) {
        String line = "{\"add\":{\"path\":\"" + path + "\",\"size\":1" + moreFields + "}}\n";
        try (ChangeBuilder change = fixture.table().newChange()) {
            change.readJsonLines(new ByteArrayInputStream(line.getBytes(UTF_8)));
            fixture.table().commit(change.finish(), CommitOptions.NONE);
        }
    }
}
