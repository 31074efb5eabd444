package dev.ledgerline.api.schema;

import static java.util.Collections.singletonMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TablePropertiesTest {
    private static final Map<String, String> BOTH = Map.of("isolation", "serializable", "iceberg.appends", "true");

    @ParameterizedTest
    @CsvSource({
        "retention, --retention",
        "RETENTION_DAYS, --retention",
        "retnetion, --retention",
        "key-retention, keyRetention",
        "delta.deletedFileRetentionDuration, --retention",
        "history.expire.max-snapshot-age-ms, --retention",
        "partitionBy, --partition-by",
        "index_columns, --index-columns",
        "upkeeep, is upkeep",
        "cluster_by, is clusterBy",
        "target-size, is targetFileSize",
        "iceberg.append, is iceberg.appends",
        "delta.enableDeletionVectors, is deletionVectors",
        "delta.appendOnly, has only",
        "appendOnly, has only",
        "write.format.default, has only",
        "tag.q4, ledgerline tag"
    })
    void aNameThatLooksLikeASettingIsRefusedWithItsRemedy(String name, String remedy) {
        assertThatThrownBy(() -> TableProperties.requireEffective(Map.of(), Map.of(name, "1")))
                .hasMessageContainingAll(name, "no effect", remedy);
        assertThatThrownBy(() -> TableProperties.requireEffective(Map.of(), singletonMap(name, null)))
                .hasMessageContaining("no effect");
    }

    @ParameterizedTest
    @ValueSource(strings = {"owner", "tier", "comment", "cluster", "a", "readers", "user.retention", "clusterBy"})
    void notesAndSettingsPass(String name) {
        assertThatCode(() -> TableProperties.requireEffective(Map.of(), Map.of(name, "1")))
                .doesNotThrowAnyException();
    }

    @Test
    void whatATableHoldsAlreadyStopsNoOtherChangeAndCanBeRemoved() {
        assertThatCode(() -> {
                    TableProperties.requireEffective(Map.of("retention", "P30D"), Map.of("owner", "me"));
                    TableProperties.requireEffective(Map.of("retention", "P30D"), singletonMap("retention", null));
                    TableProperties.requireEffective(BOTH, Map.of("upkeep", "auto"));
                    TableProperties.requireEffective(BOTH, Map.of("isolation", "default"));
                })
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"requireFiles, yes", "RequireFiles, true", "charPadding, yes"})
    void aNoteOfAnEarlierReleaseUnderASettingsNameIsReadButNotTakenAnew(String name, String value) {
        Map<String, String> note = Map.of(name, value);

        assertThat(TableProperties.checked(note)).isEqualTo(note);
        TableProperties.requireEffective(note, singletonMap(name, null));
        assertThatThrownBy(() -> TableProperties.requireEffective(Map.of(), note))
                .hasMessageContaining(name);
    }

    @Test
    void aSerializableTableTakesNoAppendsOfIceberg() {
        assertThatThrownBy(() -> TableProperties.requireEffective(Map.of(), BOTH))
                .hasMessageContainingAll("isolation=serializable", "iceberg.appends=true");
        BOTH.forEach(
                (name, value) -> assertThatThrownBy(() -> TableProperties.requireEffective(BOTH, Map.of(name, value)))
                        .hasMessageContaining("cannot have both"));
    }
}
