package dev.ledgerline.rows.duck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import org.junit.jupiter.api.Test;

class EngineTest {
    /** A worker ends a merge only for a bad request. */
    @Test
    void aBadSettingIsTheFaultOfItsProcessAndNotOfTheRequest() {
        LedgerlineException failure = assertThrows(LedgerlineException.class, () -> Engine.open("4Gi"));

        assertThat(failure.code()).isEqualTo(ErrorCode.INTERNAL);
        assertThat(failure.detail()).contains("LEDGERLINE_ROWS_MEMORY is '4Gi'");
    }
}
