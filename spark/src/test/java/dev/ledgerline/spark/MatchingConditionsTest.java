package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.overtaken;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A condition that an appended row meets through a checkpoint is refused, and with {@code readVersion} none skips no row. */
class MatchingConditionsTest extends OnSpark {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "part <> (SELECT max(k.part) FROM kept k WHERE k.id = t.id) AND id < 7",
                "NOT (part < (SELECT max(part) FROM kept)) AND id = 1"
            })
    void aNegatedComparisonSkipsNoAppendedRow(String condition) throws Exception {
        String table = overtaken("TRUE", 1);

        runOnceItSaysThatItsRowsArePlainValues(table, () -> sql("DELETE FROM " + table + " t WHERE " + condition));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXISTS (SELECT 1 FROM kept k WHERE k.id = t.id) OR part = 'z'",
                "(SELECT count(*) FROM kept k WHERE k.id = t.id) > 0",
                "(SELECT max(part) FROM kept k WHERE k.id = t.id) IS NOT NULL",
                "id = (SELECT max(id) FROM kept k WHERE k.id = t.id)",
                "id IN (SELECT max(id) FROM kept)",
                "array_contains((SELECT collect_set(id) FROM kept), id)",
                "id >= (SELECT max(id) FROM kept k WHERE k.id = t.id)",
                "id > (SELECT max(id) - 1 FROM kept)",
                "id > 3 AND id < (SELECT max(id) + 1 FROM kept)",
                "id >= (SELECT avg(id) FROM kept)",
                "id IN (SELECT x.id FROM %s x JOIN kept k ON x.id = k.id GROUP BY x.id HAVING count(*) > 1)",
                "id IN (SELECT x.id FROM %s x LEFT JOIN kept k ON x.id = k.id WHERE k.id IS NOT NULL)",
                "id IN (SELECT k.id FROM kept k LEFT JOIN %s x ON x.id = k.id)"
            })
    void aConditionThatNeedsAMatchFindsAppendedRows(String condition) throws Exception {
        String table = overtaken("id = 7", 7);

        runOnceItSaysThatItsRowsArePlainValues(
                table, () -> sql("DELETE FROM " + table + " t WHERE " + condition.formatted(table)));

        assertThat(ids(table)).containsExactly(1, 3);
    }
}
