package dev.ledgerline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestValuesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            version   | ""
            version   | " "
            version   | "null"
            version   | 1.5
            version   | true
            version   | []
            timestamp | 1799317897773
            timestamp | 1799317897.773
            timestamp | "1799317897773"
            timestamp | ""
            stats     | ""
            """)
    void aValueOfTheWrongKindIsNeverTakenForAnAbsentOne(String field, String value) {
        assertThatThrownBy(() -> read("{\"" + field + "\":" + value + "}"))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST))
                .hasMessageContaining(field);
    }

    @Test
    void whatAQueryStringAcceptsIsAccepted() {
        assertThat(read("{\"version\":7}").version()).isEqualTo(7);
        assertThat(read("{\"version\":\"7\"}").version()).isEqualTo(7);
        assertThat(read("{\"version\":null}").at().isNewest()).isTrue();
        assertThat(read("{\"timestamp\":\"1970-01-01T01:00:00+01:00\"}").timestamp())
                .isEqualTo(Instant.EPOCH);
    }

    private static PlanRequest read(String json) {
        return Json.readRequest(json.getBytes(UTF_8), PlanRequest.class);
    }
}
