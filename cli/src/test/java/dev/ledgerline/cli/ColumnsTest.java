package dev.ledgerline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.command.ColumnNames;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            "Net kg" integer                   | Net kg
            `Net kg`: integer                  | Net kg
            'Net kg' integer                   | Net kg
            Weight (kg, net) decimal(10, 2)    | Weight (kg, net)
            "a, (b" decimal(10,2)              | a, (b
            "Pipe 5""\" long                    | Pipe 5"
            driver's name string               | driver's name
            "box.depth" double                 | box.depth
            """)
    void aNameMayStandInQuotes(String column, String name) {
        assertThat(Columns.parse("id long, " + column + ", day date"))
                .extracting(Field::name)
                .containsExactly("id", name, "day");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            box.depth double     | "box.depth"
            "box".depth double   | text after its closing quote
            box."depth" double   | names a field of a struct
            "Net kg integer      | never closes
            "Net kg"             | is not a column's name and type
            """)
    void aNameThatMayMeanSomethingElseIsRefused(String column, String message) {
        assertThatThrownBy(() -> Columns.parse(column)).hasMessageContaining(message);
    }

    @Test
    void listsOfNamesAreQuotedAlike() {
        assertThat(ColumnNames.of(List.of("id, \"Weight, net\"", "`a``b`")))
                .containsExactly("id", "Weight, net", "a`b");
    }
}
