package dev.ledgerline.rows.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import dev.ledgerline.rows.duck.ValueText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes the statistics of data files from their rows, where no footer or entry is to be believed. */
public final class RowStatistics {
    /** Longer than any bound that a table keeps whole, so that a cut changes no comparison with one. */
    private static final int TEXT_CHARACTERS = 257;

    /** DuckDB needs over a MiB for each leaf of a query. */
    private static final int LEAVES_AT_ONCE = 100;

    private final Engine engine;
    private final List<Leaf> leaves;
    private final String select;

    private RowStatistics(Engine engine, List<Leaf> leaves, String rows) {
        this.engine = engine;
        this.leaves = leaves;
        StringJoiner measures = new StringJoiner(", ").add(FileScan.FILE_NUMBER + " AS file, count(*) AS records");
        for (Leaf leaf : leaves) {
            String value = Sql.name(leaf.path().get(0));
            for (String step : leaf.path().subList(1, leaf.path().size())) {
                value = Reshape.member(value, step);
            }
            measures.add("count(*) - count(%s) AS %s".formatted(value, nulls(leaf)));
            if (leaf.type().isScalar()) {
                String bound = leaf.type() == Primitive.STRING
                        ? "left(%s(%s), " + TEXT_CHARACTERS + ") AS %s"
                        : "%s(%s) AS %s";
                measures.add(bound.formatted("min", value, minimum(leaf)))
                        .add(bound.formatted("max", value, maximum(leaf)));
            }
        }
        select = "SELECT %s FROM (%s) GROUP BY 1".formatted(measures, rows);
    }

    /** Divides a table's leaves among queries. There is at least one, which counts the rows. */
    public static List<RowStatistics> of(Engine engine, TableDefinition table, FileScan scan) {
        List<Leaf> leaves = table.leaves().stream()
                .filter(leaf -> !table.partitionBy().contains(leaf.path().get(0)))
                .toList();
        List<RowStatistics> parts = new ArrayList<>();
        for (int from = 0; from == 0 || from < leaves.size(); from += LEAVES_AT_ONCE) {
            List<Leaf> some = leaves.subList(from, Math.min(from + LEAVES_AT_ONCE, leaves.size()));
            Set<String> names = some.stream().map(leaf -> leaf.path().get(0)).collect(Collectors.toSet());
            parts.add(new RowStatistics(engine, some, scan.numberedRowsOf(column -> names.contains(column.name()))));
        }
        return parts;
    }

    /** The leaves that this part measures. */
    public List<Leaf> leaves() {
        return leaves;
    }

    /**
     * A query with a row for each file that has any. Its columns are {@code file}, which is the file's number,
     * {@code records}, and each leaf's {@link #nulls}, {@link #minimum} and {@link #maximum}.
     */
    public String select() {
        return select;
    }

    public static String nulls(Leaf leaf) {
        return "nulls" + leaf.ordinal();
    }

    public static String minimum(Leaf leaf) {
        return "minimum" + leaf.ordinal();
    }

    public static String maximum(Leaf leaf) {
        return "maximum" + leaf.ordinal();
    }

    /** The statistics of each file that has rows, by its number. */
    public static Map<Integer, FileStatistics> read(Engine engine, TableDefinition table, FileScan scan) {
        Map<Integer, FileStatistics> byFile = new HashMap<>();
        of(engine, table, scan).forEach(part -> part.addTo(byFile));
        return byFile;
    }

    private void addTo(Map<Integer, FileStatistics> byFile) {
        StringJoiner columns = new StringJoiner(", ").add("file, records");
        for (Leaf leaf : leaves) {
            columns.add(nulls(leaf)).add(text(minimum(leaf), leaf.type())).add(text(maximum(leaf), leaf.type()));
        }
        engine.forEachRow("SELECT %s FROM (%s)".formatted(columns, select), row -> {
            long rows = row.getLong(2);
            FileStatistics statistics = byFile.computeIfAbsent(row.getInt(1), file -> new FileStatistics(rows));
            int column = 3;
            for (Leaf leaf : leaves) {
                JsonNode nulls = LongNode.valueOf(row.getLong(column++));
                JsonNode lowest = json(row.getString(column++), leaf.type());
                statistics.put(leaf, lowest, json(row.getString(column++), leaf.type()), nulls);
            }
        });
    }

    /** As with footers, binary values and years that take other than four digits get no bounds. */
    private static String text(String bound, DataType type) {
        if (!type.isScalar() || type == Primitive.BINARY) {
            return "NULL";
        }
        String text = ValueText.of(bound, type);
        return Types.isTime(type) ? "CASE WHEN year(%s) BETWEEN 1 AND 9999 THEN %s END".formatted(bound, text) : text;
    }

    private static @Nullable JsonNode json(@Nullable String text, DataType type) {
        if (text == null) {
            return null;
        } else if (type instanceof DataType.Decimal) {
            return DecimalNode.valueOf(new BigDecimal(text));
        }
        return type == Primitive.BOOLEAN ? BooleanNode.valueOf(Boolean.parseBoolean(text)) : TextNode.valueOf(text);
    }
}
