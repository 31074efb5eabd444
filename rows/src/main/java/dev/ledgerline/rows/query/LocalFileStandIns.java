package dev.ledgerline.rows.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Binds a query that reads local files, whose plan DuckDB cannot write down, over empty tables with their
 * columns. All else keeps its place in the text.
 */
final class LocalFileStandIns {
    private static final Pattern READER = Pattern.compile("(?i)read_.*|parquet_.*|sniff_csv|glob");
    private static final String ENDING = "\\.(csv|tsv|jsonl?|ndjson|parquet)(\\.gz|\\.zst)?";
    private static final Pattern FILE =
            Pattern.compile("(?i)'([^']|'')*%1$s'|\"[^\"]*%1$s\"|\\w+%1$s\\b".formatted(ENDING));

    private final Engine engine;
    private final byte[] text;
    private final List<String> tables = new ArrayList<>();
    private final Set<String> queryNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    private LocalFileStandIns(Engine engine, String sql) {
        this.engine = engine;
        text = sql.getBytes(UTF_8);
    }

    static Optional<JsonNode> boundPlan(Engine engine, String sql) {
        LocalFileStandIns standIns = new LocalFileStandIns(engine, sql);
        JsonNode tree = Introspection.parse(engine, sql);
        tree.findValues("cte_map").forEach(with -> with.path("map")
                .forEach(query -> standIns.queryNames.add(query.path("key").asText())));
        standIns.visit(tree);
        Optional<JsonNode> plan = Introspection.boundPlan(engine, new String(standIns.text, UTF_8));
        standIns.tables.forEach(table -> engine.execute("DROP TABLE " + table));
        return plan;
    }

    private void visit(JsonNode node) {
        int start = node.path("query_location").asInt(-1);
        String function = node.at("/function/function_name").asText();
        String alias = node.path("alias").asText();
        if (READER.matcher(function).matches()) {
            replace(start, node.path("query_location_length").asInt(), alias.isEmpty() ? function : alias);
        } else if (node.path("type").asText().equals("BASE_TABLE") && start >= 0) {
            Matcher file = FILE.matcher(new String(text, start, text.length - start, UTF_8));
            if (file.lookingAt() && !queryNames.contains(node.path("table_name").asText())) {
                // A stated alias follows what is replaced. Without one, DuckDB takes the first word of the file's name.
                String stem = node.path("table_name").asText().replaceFirst("(?s)(.*/)?\\.*([^.]*).*", "$2");
                replace(start, file.group().getBytes(UTF_8).length, alias.isEmpty() ? stem : "");
            }
        } else {
            node.forEach(this::visit);
        }
    }

    private void replace(int start, int length, String alias) {
        // Unquoted, to leave room for the alias, so the space must part it from the word before.
        String table = " _$" + tables.size();
        byte[] standIn = (table + (alias.isEmpty() ? "" : Sql.name(alias))).getBytes(UTF_8);
        if (standIn.length > length) {
            standIn = table.getBytes(UTF_8);
        }
        engine.execute("CREATE TABLE %s AS FROM %s LIMIT 0".formatted(table, new String(text, start, length, UTF_8)));
        tables.add(table);
        Arrays.fill(text, start, start + length, (byte) ' ');
        System.arraycopy(standIn, 0, text, start, standIn.length);
    }
}
