package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A column of a Parquet file. */
public final class StoredColumn {
    private final int position;
    private final Field field;
    private final List<StoredScalar> leaves;

    StoredColumn(int position, Field field, List<StoredScalar> leaves) {
        this.position = position;
        this.field = field;
        this.leaves = List.copyOf(leaves);
    }

    public String name() {
        return field.name();
    }

    /** Its shape, with the nearest of the types that tables have at each leaf. */
    public DataType type() {
        return field.type();
    }

    /** The first stored type in it that other engines would not read as the nearest one, if there is any. */
    public Optional<String> nonstandardType() {
        return firstOf(leaf -> !leaf.isStandard());
    }

    /** The first stored type in it that gives a new table no type to go by, if there is any. */
    public Optional<String> unrepresentableType() {
        return firstOf(
                leaf -> leaf.form() == StoredScalar.Form.WIDE_DECIMAL || leaf.form() == StoredScalar.Form.UNSUPPORTED);
    }

    /** What the first leaf stands for that means more than Parquet's schema says, if there is any. */
    public Optional<String> notedType() {
        return firstOf(leaf -> leaf.meaning().kind() != Meaning.Kind.AS_STORED);
    }

    /** Whether its type allows nothing but nulls. */
    public boolean isVoid() {
        return type().isScalar() && leaves.get(0).form() == StoredScalar.Form.NULLS;
    }

    /** Its name in SQL. Its own could hide one of DuckDB's virtual columns, or differ from another only in case. */
    public String alias() {
        return "c" + position;
    }

    /** Depth first. */
    public List<StoredScalar> leaves() {
        return leaves;
    }

    private Optional<String> firstOf(Predicate<StoredScalar> kind) {
        return leaves.stream().filter(kind).map(StoredScalar::name).findFirst();
    }
}
