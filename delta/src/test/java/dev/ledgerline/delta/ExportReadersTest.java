package dev.ledgerline.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Table;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Other engines read an export. The file with the id 1 lacks some statistics, and those with 5 have contradictory ones. */
class ExportReadersTest {
    private static final TableDefinition TABLE = TableDefinition.of(
            List.of(
                    Field.of("id", DataType.Primitive.LONG),
                    Field.of("the port", DataType.Primitive.STRING),
                    Field.of("at", DataType.Primitive.TIMESTAMP)),
            List.of("at"));

    private Workspace workspace;
    private Path exported;

    @BeforeEach
    void export(@TempDir Path folder) {
        workspace = new Workspace(folder);
        workspace.withLedger(ledger -> {
            Table table = ledger.create(Workspace.TABLE, TABLE);
            try (ChangeBuilder change = table.newChange()) {
                add(change, "sound", 1, "1,'minValues':{'id':1},'maxValues':{'id':1},'nullCount':{'id':0}");
                add(change, "inverted", 5, stats(1, 9, 1, 0));
                add(change, "null", 5, stats(1, 5, 5, 1));
                add(change, "empty", 5, stats(0, 5, 5, 0));
                add(change, "complete", 7, stats(1, 7, 7, 0));
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });
        exported = workspace.export(At.newest(), workspace.tableFolder());
    }

    @AfterEach
    void close() {
        workspace.close();
    }

    @Test
    void sparkFindsEveryRow() {
        assertThat(Delta.rows(Delta.read(exported).where("id = 5"))).hasSize(3);
        assertThat(Delta.read(exported).count()).isEqualTo(5);
    }

    @Test
    void deltaRsAndPolarsFindEveryRow() throws Exception {
        String printed = Programs.withDeltaRs("read_export.py", exported);

        for (String reader : List.of("delta-rs", "Polars")) {
            assertThat(printed.lines())
                    .contains(
                            reader + " all [1, 5, 5, 5, 7]",
                            reader + " id [5, 5, 5]",
                            reader + " at [1]",
                            reader + " the port [1]");
        }
        assertThat(printed.lines()).contains("Polars count 5", "files with bounds 1");
    }

    private static String stats(int records, int minimum, int maximum, int nulls) {
        return records + ",'minValues':{'the port':'Oslo','id':" + minimum + "},'maxValues':{'the port':'Oslo','id':"
                + maximum + "},'nullCount':{'the port':0,'id':" + nulls + "}";
    }

    /** @param stats from the value of {@code numRecords} on, with single quotes */
    private void add(ChangeBuilder change, String name, long id, String stats) {
        // Polars takes partition values from the path.
        String at = id == 1 ? "2026-12-01T06:00:00Z" : "2026-07-01T00:00:00.000001Z";
        String path = "at=" + at.replace(":", "%3A") + "/" + name;
        Path folder = workspace.tableFolder().resolve(path);
        Delta.spark()
                .sql("SELECT " + id + "L AS id, '" + (id == 1 ? "Gdańsk" : "Oslo") + "' AS `the port`")
                .write()
                .parquet(folder.toString());
        File file = folder.toFile().listFiles((parent, each) -> each.endsWith(".parquet"))[0];
        String json = ("{'numRecords':" + stats + "}").replace('\'', '"');
        change.add(path + "/" + file.getName(), file.length(), 0, Map.of("at", at), json, true);
    }
}
