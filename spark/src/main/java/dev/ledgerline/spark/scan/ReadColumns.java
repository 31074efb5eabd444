package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.Schemas;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** The columns that a scan returns: first those in the files, then any position, then those that are constant for each file. */
public record ReadColumns(ColumnLayout layout, StructType required) implements Serializable {

    StructType stored() {
        List<String> data = List.of(layout.dataSchema().fieldNames());
        return Schemas.select(
                required,
                Stream.of(required.fieldNames()).filter(data::contains).toList());
    }

    /** One column or none. */
    StructType position() {
        String name = FileColumns.of(layout).position();
        return Schemas.select(
                required,
                Stream.of(required.fieldNames())
                        .filter(column -> column.equals(name))
                        .toList());
    }

    /** Partition columns and the other hidden ones. */
    StructType constant() {
        return Schemas.without(
                Schemas.without(required, List.of(layout.dataSchema().fieldNames())),
                List.of(position().fieldNames()));
    }

    public StructType all() {
        return new StructType(Stream.of(stored(), position(), constant())
                .flatMap(some -> Stream.of(some.fields()))
                .toArray(StructField[]::new));
    }
}
