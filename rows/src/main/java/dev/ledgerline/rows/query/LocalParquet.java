package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.rows.duck.Sql;
import java.util.regex.Pattern;

/** Tells DuckDB that the bounds in a local Parquet file may leave NaN out. It has that option only for each call. */
final class LocalParquet {
    private static final String OPTION = "can_have_nan";
    private static final Pattern FUNCTION = Pattern.compile("(?i)read_parquet|parquet_scan");

    /** The names that DuckDB takes for those of Parquet files. */
    private static final Pattern FILE = Pattern.compile("(?is).*\\.parquet(\\.gz|\\.zst|\\?.*)?");

    private LocalParquet() {}

    /** Changes a table function's node, if it reads Parquet and lacks the option. Returns whether it did. */
    static boolean amendCall(Syntax syntax, ObjectNode call) {
        if (!FUNCTION.matcher(call.at("/function/function_name").asText()).matches()
                || call.at("/function/arguments").valueStream().anyMatch(LocalParquet::isOption)) {
            return false;
        }
        call.withArray("/function/arguments").add(callFor(syntax, "").at("/function/arguments/1"));
        return true;
    }

    /** The same for the node of a name, which becomes a call. */
    static boolean amendName(Syntax syntax, ObjectNode node, String name) {
        if (!FILE.matcher(name).matches()) {
            return false;
        }
        if (node.path("alias").asText().isEmpty()) {
            node.put("alias", name.matches("(?s).*[*?\\[].*") ? name : LocalFileStandIns.usualAlias(name));
        }
        node.retain("alias", "column_name_alias", "sample");
        callFor(syntax, name).forEachEntry(node::putIfAbsent);
        return true;
    }

    private static boolean isOption(JsonNode argument) {
        return OPTION.equalsIgnoreCase(argument.path("name").asText())
                || OPTION.equalsIgnoreCase(Syntax.columnOf(argument.at("/expression/left")));
    }

    private static JsonNode callFor(Syntax syntax, String file) {
        return syntax.table("read_parquet(%s, %s = true)".formatted(Sql.text(file), OPTION))
                .deepCopy();
    }
}
