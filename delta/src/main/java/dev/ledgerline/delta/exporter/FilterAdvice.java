package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;

/** Names the faults of Delta's readers' own filters that a table's types can meet. No log can prevent them. */
final class FilterAdvice {
    private FilterAdvice() {}

    static List<String> of(TableDefinition table) {
        List<DataType> types = table.leaves().stream().map(Leaf::type).toList();
        List<String> advice = new ArrayList<>();
        if (types.contains(Primitive.FLOAT) || types.contains(Primitive.DOUBLE)) {
            advice.add("If values or filters have -0.0, set spark.sql.parquet.filterPushdown=false in Spark, which"
                    + " otherwise can miss the other zero. delta-rs puts -0.0 below 0.0.");
        }
        if (types.contains(Primitive.DATE) || types.contains(Primitive.TIMESTAMP)) {
            advice.add("To filter on 5 to 14 October 1582, set spark.sql.datetime.java8API.enabled=true in Spark,"
                    + " which otherwise can miss those days.");
        }
        return advice;
    }
}
