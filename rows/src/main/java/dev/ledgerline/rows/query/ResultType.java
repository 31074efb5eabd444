package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.ledgerline.rows.duck.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The type of a query's column, and the SQL that spells its values as {@code append} reads them, at any depth.
 *
 * @param name DuckDB's name for the type
 */
record ResultType(String name) {
    private static final Pattern LIST = Pattern.compile("(?s)(.*)\\[\\d*]");
    private static final Pattern MEMBER = Pattern.compile("(?s)(?:\"((?:[^\"]|\"\")*+)\"|(\\w+)) (.+)");

    boolean isNumber() {
        return name.matches("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|FLOAT|DOUBLE|DECIMAL\\([\\d, ]*\\)");
    }

    /** Whether a value may be spelled as no text at all, or as any word. */
    boolean isText() {
        return !isNumber() && !name.matches("(?s)BOOLEAN|DATE|TIMESTAMP.*|(STRUCT|MAP)\\(.*|.*]");
    }

    private boolean isFloating() {
        return name.equals("FLOAT") || name.equals("DOUBLE");
    }

    private boolean isNested() {
        return name.matches("(?s)(STRUCT|TUPLE|MAP|UNION)\\(.*|.*]|JSON");
    }

    /** A nested value becomes JSON. */
    String asText(String value) {
        if (isNested()) {
            return nested(value);
        }
        if (name.matches("DECIMAL\\((\\d+), ?\\1\\)")) {
            // DuckDB leaves the zero out of a decimal that can have no digits before the point.
            return "regexp_replace(" + value + "::VARCHAR, '^(-?)\\.', '\\10.')";
        }
        return name.equals("BLOB") ? "to_base64(" + value + ")" : value + "::VARCHAR";
    }

    /** Makes the words that DuckDB has for what is no finite number those that others read. */
    String asPortable(String text) {
        return isFloating() ? withWords(text, "") : text;
    }

    /** @param text what {@link #asText} gives */
    String asJson(String text) {
        String json = isNumber() || isNested() || name.equals("BOOLEAN") ? text : "to_json(" + text + ")::VARCHAR";
        return "coalesce(" + (isFloating() ? withWords(text, "\"") : json) + ", 'null')";
    }

    /** DuckDB's statistics can rule out the text -nan in a column that has it, so that is never compared. */
    private static String withWords(String text, String quote) {
        return ("CASE replace(%1$s, '-nan', 'nan') WHEN 'nan' THEN '%2$sNaN%2$s' WHEN 'inf' THEN '%2$sInfinity%2$s'"
                        + " WHEN '-inf' THEN '%2$s-Infinity%2$s' ELSE %1$s END")
                .formatted(text, quote);
    }

    private String json(String value) {
        return asJson(asText(value));
    }

    private String nested(String value) {
        Matcher list = LIST.matcher(name);
        if (list.matches()) {
            return joined("[", value, new ResultType(list.group(1)).json("item"), "]");
        }
        if (name.startsWith("MAP(")) {
            List<ResultType> parts = parts().stream().map(ResultType::new).toList();
            String key = parts.get(0).asPortable(parts.get(0).asText("struct_extract(item, 'key')"));
            String held = parts.get(1).json("struct_extract(item, 'value')");
            return joined("{", "map_entries(" + value + ")", "to_json(" + key + ")::VARCHAR || ':' || " + held, "}");
        }
        List<Matcher> members = name.startsWith("STRUCT(")
                ? parts().stream().map(MEMBER::matcher).toList()
                : List.of();
        if (members.isEmpty() || !members.stream().allMatch(Matcher::matches)) {
            return "to_json(" + value + ")::VARCHAR"; // No table has such a type.
        }
        StringJoiner texts = new StringJoiner(", ',', ");
        for (int i = 0; i < members.size(); i++) {
            Matcher member = members.get(i);
            String key =
                    member.group(1) == null ? member.group(2) : member.group(1).replace("\"\"", "\"");
            String held = "struct_extract_at(%s, %s)".formatted(value, i + 1);
            texts.add(Sql.text(TextNode.valueOf(key) + ":") + ", " + new ResultType(member.group(3)).json(held));
        }
        return "CASE WHEN %s IS NOT NULL THEN concat('{', %s, '}') END".formatted(value, texts);
    }

    private static String joined(String open, String list, String ofItem, String close) {
        return ("CASE WHEN %2$s IS NOT NULL THEN concat('%1$s', list_aggr(list_transform(%2$s, lambda item: %3$s),"
                        + " 'string_agg', ','), '%4$s') END")
                .formatted(open, list, ofItem, close);
    }

    /** What stands between the commas inside the outermost parentheses. */
    private List<String> parts() {
        List<String> parts = new ArrayList<>();
        int start = name.indexOf('(') + 1;
        int depth = 0;
        char quote = 0;
        for (int i = start; i < name.length(); i++) {
            char letter = name.charAt(i);
            if (quote != 0) {
                quote = letter == quote ? 0 : quote;
            } else if (letter == '"' || letter == '\'') {
                quote = letter;
            } else if (depth == 0 && (letter == ',' || letter == ')')) {
                parts.add(name.substring(start, i).strip());
                start = i + 1;
            } else {
                depth += letter == '(' ? 1 : letter == ')' ? -1 : 0;
            }
        }
        return parts;
    }
}
