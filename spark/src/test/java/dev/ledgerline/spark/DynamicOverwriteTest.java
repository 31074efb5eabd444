package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.lit;

import java.util.stream.Stream;

class DynamicOverwriteTest extends OverwritesAsInDelta {
    static Stream<Case> cases() {
        Spelling all = statement("INSERT OVERWRITE $t SELECT * FROM fresh");
        Spelling partitions = new Spelling(
                "overwritePartitions", (table, rows) -> rows.writeTo(table).overwritePartitions());
        Spelling ofA = statement("INSERT OVERWRITE $t PARTITION (place = 'a', day) SELECT id, kg, day FROM fresh");
        Spelling reordered = new Spelling("saveAsTable with partitionBy and another order", (table, rows) -> writer(
                        rows.select("place", "day", "kg", "id"))
                .partitionBy("place", "day")
                .saveAsTable(table));
        Spelling repartitioned = new Spelling(
                "saveAsTable with another partitionBy",
                (table, rows) -> writer(rows).partitionBy("day").saveAsTable(table));
        Spelling replace = new Spelling("createOrReplace", (table, rows) -> rows.writeTo(table)
                .using("delta")
                .partitionedBy(expr("place"), expr("day"))
                .createOrReplace());
        Spelling byTrue = new Spelling(
                "overwrite(lit(true))", (table, rows) -> rows.writeTo(table).overwrite(lit(true)));
        Spelling newSchema = new Spelling("saveAsTable with overwriteSchema and partitionBy", (table, rows) -> writer(
                        rows, "overwriteSchema", "true")
                .partitionBy("place", "day")
                .saveAsTable(table));
        return Stream.of(
                        // These two change the entry of Delta Lake's table in its catalog.
                        each(DYNAMIC, PARTED + "_reordered", SCATTERED, false, reordered),
                        each(DYNAMIC, PARTED + "_anew", SCATTERED, false, save("overwriteSchema", "true")),
                        each(EITHER, PARTED, SCATTERED, false, all, save(), insert(), partitions, byTrue),
                        each(EITHER, PARTED, OF_A, false, ofA),
                        each(STATIC, PARTED, SCATTERED, false, save(MODE, "dynamic"), insert(MODE, "DYNAMIC")),
                        each(
                                DYNAMIC,
                                PARTED,
                                SCATTERED,
                                false,
                                save(MODE, "static"),
                                insert(MODE, "static"),
                                replace,
                                statement("CREATE OR REPLACE TABLE $t USING delta PARTITIONED BY (place, day)"
                                        + " AS SELECT * FROM fresh"),
                                statement("INSERT OVERWRITE $t PARTITION (place, day) SELECT * FROM fresh"),
                                statement("INSERT OVERWRITE $t PARTITION (place = NULL, day = '2026-12-02')"
                                        + " SELECT id, kg FROM fresh"),
                                statement("INSERT OVERWRITE $t SELECT id, kg + 1, place, day FROM $t WHERE kg = 20")),
                        each(DYNAMIC, PARTED, NONE, false, all, save(), partitions, ofA),
                        each(DYNAMIC, FLAT, OF_A, false, all, save(), insert(MODE, "dynamic"), partitions),
                        each(DYNAMIC, FLAT, NONE, false, save(), partitions),
                        each(DYNAMIC, PARTED, OF_A, true, repartitioned, newSchema, save(MODE, "sometimes")))
                .flatMap(some -> some);
    }
}
