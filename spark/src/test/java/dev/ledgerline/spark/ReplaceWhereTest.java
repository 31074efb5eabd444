package dev.ledgerline.spark;

import java.util.stream.Stream;

class ReplaceWhereTest extends OverwritesAsInDelta {
    private static Spelling[] withCondition(String condition) {
        return new Spelling[] {
            statement("INSERT INTO $t REPLACE WHERE " + condition + " SELECT * FROM fresh"),
            overwrite(condition),
            save("replaceWhere", condition),
            insert("replaceWhere", condition)
        };
    }

    static Stream<Case> cases() {
        Spelling replacePart = new Spelling("createOrReplace with replaceWhere", (table, rows) -> rows.writeTo(table)
                .using("delta")
                .option("replaceWhere", "kg = 10")
                .createOrReplace());
        String a = "place = 'a'";
        return Stream.of(
                        each(STATIC, PARTED, OF_A, false, withCondition(a)),
                        each(STATIC, PARTED, SCATTERED, true, withCondition(a)),
                        each(STATIC, PARTED, OF_A, false, withCondition("kg < 15 AND PLACE = 'a'")),
                        each(STATIC, FLAT, OF_A, false, overwrite("day >= DATE '2026-12-01' AND kg <> 20")),
                        each(STATIC, FLAT, SCATTERED, false, replacePart),
                        each(STATIC, PARTED, NONE, false, save("replaceWhere", "place IS NULL OR kg = 20")),
                        each(
                                DYNAMIC,
                                PARTED,
                                OF_A,
                                false,
                                overwrite(a),
                                save("replaceWhere", a),
                                save("replaceWhere", "true"),
                                save("replaceWhere", "date_format(day, 'd') IN ('1', '3')"),
                                save("replaceWhere", "id % 10 BETWEEN 1 AND 2")),
                        // The condition is null for one of these.
                        each(STATIC, PARTED, SCATTERED, true, overwrite("place <> 'z'"), overwrite("id < 14")),
                        each(
                                DYNAMIC,
                                PARTED,
                                OF_A,
                                true,
                                save("replaceWhere", a, MODE, "dynamic"),
                                insert("replaceWhere", a),
                                save("replaceWhere", "place = = 1"),
                                save("replaceWhere", "colour = 1")))
                .flatMap(some -> some);
    }
}
