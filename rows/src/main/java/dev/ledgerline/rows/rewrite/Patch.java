package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.GivenFields;
import java.util.List;

/**
 * The SQL that gives a row the fields which a source row gives.
 *
 * @param source the source row's alias. All of its columns are null where there is no such row
 */
record Patch(Work.Upsert work, String source) {
    /** The column's new value, given its old one. */
    String of(Field column, String held) {
        return work.columns().contains(column.name())
                ? of(column, "", held, source + "." + Sql.name(column.name()))
                : held;
    }

    /** A condition that is true if the source row gives the column. */
    String gives(Field column) {
        return work.columns().contains(column.name()) ? isGiven(GivenFields.path("", column)) : "false";
    }

    /** Stands for the value of a partition column that a new row lacks. */
    static String lacking(Field partition) {
        return Sql.cast(
                Sql.refusal("A row with a new key lacks the partition column '" + partition.name() + "'. Add it."),
                partition.type());
    }

    private String of(Field field, String parent, String held, String given) {
        String path = GivenFields.path(parent, field);
        String value = given;
        if (field.type() instanceof DataType.Struct struct) {
            String members = Sql.list(struct.fields(), member -> {
                String name = Sql.text(member.name());
                String extract = "struct_extract(%s, %s)";
                return name + ": " + of(member, path, extract.formatted(held, name), extract.formatted(given, name));
            });
            value = "CASE WHEN %s IS NOT NULL THEN {%s} END".formatted(given, members);
        }
        return "CASE WHEN %s THEN %s ELSE %s END".formatted(isGiven(path), value, held);
    }

    private String isGiven(String path) {
        List<String> fields = work.fields();
        return source + "."
                + (fields == null ? UpsertRule.ROW_NUMBER + " IS NOT NULL" : GivenFields.isGiven(fields.indexOf(path)));
    }
}
