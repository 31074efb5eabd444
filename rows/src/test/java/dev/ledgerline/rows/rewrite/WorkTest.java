package dev.ledgerline.rows.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "../other/a.parquet",
                "_staging/source-/../../../other/a.parquet",
                "/a.parquet",
                "_staging/*.parquet"
            })
    void aWorkerReadsNoSourceButAStagedOne(String source) {
        assertThatThrownBy(() -> upsertOf(source))
                .isInstanceOfSatisfying(LedgerlineException.class, refusal -> assertThat(refusal.code())
                        .isEqualTo(ErrorCode.BAD_REQUEST));
    }

    @Test
    void thatOneItReads() {
        assertThat(upsertOf(MergeNotes.newSourceName())).isInstanceOf(Work.Upsert.class);
    }

    private static Work upsertOf(String source) {
        return Work.of(
                Json.mapper().createObjectNode().put(Work.KIND, Work.UPSERT).put("source", source));
    }
}
