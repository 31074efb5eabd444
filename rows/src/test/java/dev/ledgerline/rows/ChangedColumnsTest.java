package dev.ledgerline.rows;

import static dev.ledgerline.api.schema.ColumnChanges.adding;
import static dev.ledgerline.api.schema.ColumnChanges.dropping;
import static dev.ledgerline.api.schema.ColumnChanges.renaming;
import static dev.ledgerline.api.schema.ColumnChanges.widening;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.parquet.StoredSchema;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.Rewrites;
import dev.ledgerline.rows.source.TextOptions;
import dev.ledgerline.rows.verify.ParquetCheck;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows across renames, drops, widenings and new fields. */
class ChangedColumnsTest {
    private static final ColumnChanges SWAP = new ColumnChanges(Map.of("a", "b", "b", "a"), null, null, null);

    @TempDir
    private Path folder;

    @AutoClose
    private TestCluster cluster;

    private TableClient table;

    @BeforeEach
    void fill() {
        cluster = new TestCluster(folder);
        cluster.client.create(
                "t",
                Schemas.table("id integer; a string; b string; kg float; fee decimal(6,2)")
                        .withColumns(List.of(Field.of("box", Schemas.struct("w short; h short"))))
                        .withKeyColumns(List.of("id"))
                        .withProperties(Map.of("clusterBy", "a,id")));
        table = cluster.client.table("t");
        cluster.append("t", """
                {"id":1,"a":"a1","b":"b1","kg":0.1,"fee":1.5,"box":{"w":1,"h":10}}
                {"id":9,"a":"a9","b":"b9"}""");
    }

    @Test
    void noColumnShowsTheValuesOfAnotherThatHadItsName() {
        alter(SWAP);
        cluster.append("t", "id,a,b\n2,a2,b2\n");
        assertThat(cluster.select("SELECT id, a, b FROM t WHERE a < 'b9'"))
                .containsExactly("(1, b1, a1)", "(2, a2, b2)");

        alter(new ColumnChanges(
                Map.of("box.w", "width"), List.of("b", "box.h"), null, Map.of("box", Schemas.fields("h string"))));
        table.alter(new TableChange(Schemas.fields("b long"), null));
        cluster.append("t", "{\"id\":3,\"b\":7,\"box\":{\"h\":\"high\"}}");
        List<String> rows = cluster.select("SELECT id, a, b, box FROM t");
        assertThat(rows)
                .containsExactly(
                        "(1, b1, NULL, {'width': 1, 'h': NULL})",
                        "(2, a2, NULL, NULL)",
                        "(3, NULL, 7, {'width': NULL, 'h': high})",
                        "(9, b9, NULL, NULL)");
        assertThat(cluster.select("SELECT count(*) FROM t WHERE b IS NULL AND box.h IS NULL"))
                .containsExactly("(3,)");

        cluster.rows.optimize("t", null, null);

        assertThat(cluster.select("SELECT id, a, b, box FROM t")).isEqualTo(rows);
        Path packed = Path.of(table.describe().location(), plan("true").get(0).path());
        StoredSchema stored = StoredFooter.of(packed, "packed").columns().orElseThrow();
        assertThat(stored.column("a")).as("where the dropped column was stored").isEmpty();
        assertThat(stored.column("box").orElseThrow().type().toString()).doesNotContain("h:");
        assertThat(table.describe().properties()).containsEntry("clusterBy", "id");
        assertThat(cluster.select("SELECT a, b, box.h FROM t WHERE id = 1", At.version(1)))
                .containsExactly("(a1, b1, 10)");
    }

    @Test
    void widenedColumnsKeepTheirValuesBoundsAndKeys() {
        alter(new ColumnChanges(
                Map.of("id", "code"),
                null,
                Map.of(
                        "id",
                        Primitive.LONG,
                        "kg",
                        Primitive.DOUBLE,
                        "fee",
                        DataType.parse("decimal(30,2)"),
                        "box.w",
                        Primitive.LONG),
                null));
        assertThat(plan("code = 5")).isEmpty();
        assertThat(plan("code = 9"))
                .singleElement()
                .extracting(DataFile::stats)
                .asString()
                .contains("\"fee\":1.5");
        cluster.append("t", "code,kg,fee\n5000000000,0.1,100000000000000000000\n");
        assertThat(cluster.select("SELECT code FROM t WHERE kg > 0.1")).containsExactly("(1,)");
        assertThat(cluster.select("SELECT min(fee), max(fee), max(code) FROM t"))
                .containsExactly("(1.50, 100000000000000000000.00, 5000000000)");

        cluster.rows.merge(
                "t",
                cluster.file("{\"code\":9,\"box\":{\"w\":6000000000}}"),
                List.of("code"),
                TextOptions.DEFAULTS,
                RewriteOptions.DEFAULTS);

        assertThat(cluster.select("SELECT code, kg, box.w FROM t"))
                .containsExactly("(1, 0.10000000149011612, 1)", "(5000000000, 0.1, NULL)", "(9, NULL, 6000000000)");
    }

    @Test
    void aCommandThatBeganBeforeASwapChangesNothing() {
        Rewrites begun = new Rewrites(cluster.client, "t", RewriteOptions.DEFAULTS);
        alter(SWAP);

        assertThatThrownBy(() -> begun.update(List.of(Assignment.parse("a = 'x'")), "true"))
                .hasMessageContaining("columns have been changed");
        assertThat(table.describe().version()).isEqualTo(2);
    }

    @Test
    void aCommandThatBeganBeforeAColumnWasAddedKeepsItsValues() {
        cluster.append("u", "id\n1\n");
        Rewrites begun = new Rewrites(cluster.client, "u", RewriteOptions.DEFAULTS);
        cluster.client.table("u").alter(new TableChange(List.of(Field.of("late", DataType.Primitive.LONG)), null));
        cluster.append("u", "id,late\n2,7\n");

        begun.update(List.of(Assignment.parse("id = id + 10")), "true");

        assertThat(cluster.select("SELECT id, late FROM u")).containsExactlyInAnyOrder("(11, NULL)", "(12, 7)");
    }

    @Test
    void aFileThatHasAColumnUnderItsNewNameIsRefusedAndNotReadAsNull() {
        alter(renaming("a", "c"));
        cluster.putParquet("t", "own.parquet", "SELECT 4 AS id, 'c4' AS c");
        cluster.commit("t", "own.parquet", null);

        assertThatThrownBy(() -> cluster.select("SELECT c FROM t")).hasMessageContaining("files hold as 'a'");
        TableClient renamed = cluster.client.table("t");
        assertThat(new ParquetCheck()
                        .problemsOf(
                                renamed.describe(),
                                renamed.plan(PlanRequest.ALL.withStats(true)).toList(),
                                notice -> {}))
                .singleElement()
                .asString()
                .contains("files hold as 'a'");
    }

    @Test
    void whatCannotBeDoneIsRefusedWithItsCause() {
        alter(adding("box", Field.of("d", Primitive.LONG)));
        Map.of(
                        renaming("a", "B"),
                        "appears twice",
                        renaming("a", ""),
                        "needs a name",
                        dropping("nothing"),
                        "has no column",
                        widening("id", Primitive.SHORT),
                        "cannot change",
                        widening("fee", DataType.parse("decimal(9,3)")),
                        "same scale",
                        adding("a", Field.of("x", Primitive.LONG)),
                        "only a struct",
                        adding("box", new Field("x", Primitive.LONG, false, Map.of())),
                        "must be nullable",
                        new ColumnChanges(Map.of("box.w", "x"), List.of("box"), null, null),
                        "both dropped and changed",
                        new ColumnChanges(null, List.of("box.w", "box.h"), null, null),
                        "began with")
                .forEach((change, cause) ->
                        assertThatThrownBy(() -> alter(change)).hasMessageContaining(cause));

        assertThat(table.describe().version()).isEqualTo(2);
    }

    @Test
    void aFileThatHasAColumnUnderAFormerNameIsRefusedAndNotReadAsNull() {
        alter(renaming("a", "c"));
        cluster.putParquet("t", "own.parquet", "SELECT 4 AS id, 'c4' AS c");
        cluster.commit("t", "own.parquet", null);

        for (ColumnChanges change :
                List.of(renaming("c", "d"), renaming("d", "a"), renaming("b", "c"), renaming("c", "e"))) {
            alter(change);
            assertThatThrownBy(() -> cluster.select("SELECT * FROM t")).hasMessageContaining("files hold as 'a'");
        }
        table.alter(new TableChange(List.of(Field.of("c", Primitive.STRING)), null));
        assertThatThrownBy(() -> cluster.select("SELECT * FROM t")).hasMessageContaining("files hold as 'a'");
    }

    @Test
    void aRemovedFileWithADroppedColumnIsNotAppendedByTheNamesThatItStores() {
        Path removed =
                Path.of(table.describe().location(), cluster.livePaths("t").get(0));
        alter(SWAP);
        alter(dropping("kg"));
        table.alter(new TableChange(List.of(Field.of("kg", Primitive.FLOAT)), null));
        cluster.rows.delete("t", "true", RewriteOptions.DEFAULTS);

        assertThatThrownBy(() -> cluster.rows.append("t", List.of(removed), AppendOptions.DEFAULTS))
                .hasMessageContaining("under other names than it shows");
    }

    private void alter(ColumnChanges changes) {
        table.alter(TableChange.of(changes));
    }

    private List<DataFile> plan(String where) {
        try (Plan plan = table.plan(PlanRequest.where(where).withStats(true))) {
            return plan.toList();
        }
    }
}
