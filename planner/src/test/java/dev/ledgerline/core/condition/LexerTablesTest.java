package dev.ledgerline.core.condition;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LexerTablesTest {
    @Test
    void theyTakeLessThanAMebibyteOnceConditionsCanBeRead() throws IllegalAccessException {
        MethodHandles.lookup().ensureInitialized(SqlReader.class);

        long bytes = Arrays.stream(LexerTables.all())
                .distinct()
                .mapToLong(table -> (long) Long.BYTES * table.length)
                .sum();

        assertThat(bytes).isBetween(1L, 1L << 20);
    }
}
