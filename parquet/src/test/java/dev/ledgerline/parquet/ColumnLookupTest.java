package dev.ledgerline.parquet;

import static dev.ledgerline.api.schema.DataType.Primitive.LONG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import org.apache.parquet.format.SchemaElement;
import org.junit.jupiter.api.Test;

class ColumnLookupTest {
    private static final Field TAGS = Field.of("tags", new DataType.Array(LONG, true));
    private static final Field ID = Field.of("id", LONG);

    private final List<SchemaElement> schema = List.of(
            new SchemaElement("row").setNum_children(2),
            new SchemaElement("id"),
            new SchemaElement("tags").setNum_children(1),
            new SchemaElement("list").setNum_children(1),
            new SchemaElement("element"));
    private final FileColumn file = FileColumn.of(schema);

    @Test
    void aNewFileGetsIdsThatAreForeignToATableOfAnotherOrder() {
        lookup(ID, TAGS).assignIds(file);

        assertThat(file.descendants().map(FileColumn::id)).containsExactly(1, 2, null, (1 << 30) + 1);
        assertThat(lookup(ID, TAGS).hasForeignIds(file)).isFalse();
        assertThat(lookup(TAGS, ID).hasForeignIds(file)).isTrue();
    }

    @Test
    void aFileThatKeepsAColumnWhichTheTableLacksStaysReadableOnceItHasIt() {
        lookup(ID).assignIds(file);

        assertThat(file.hasIds()).isFalse();
        assertThat(lookup(ID, TAGS).hasForeignIds(file)).isFalse();
    }

    private static ColumnLookup lookup(Field... columns) {
        return new ColumnLookup(TableDefinition.of(List.of(columns), List.of()));
    }
}
