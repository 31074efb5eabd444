package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.RowFeed;
import dev.ledgerline.rows.command.PrintedFeed;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangedRowsTest {
    @AutoClose
    private TestCluster cluster;

    private TableClient table;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
    }

    @ParameterizedTest(name = "deletion vectors: {0}")
    @ValueSource(booleans = {false, true})
    void eachKindOfCommitShowsOnlyTheRowsThatItChanged(boolean vectors) {
        create(vectors);
        cluster.append("t", "id,n\n1,0\n2,0\n3,0\n3,0\n4,\n5,0\n6,0\n7,0\n8,0\n");
        merge("id,n\n1,7\n9,9\n");
        update("id = 2", "id = 20");
        cluster.rows.delete("t", "id = 3", RewriteOptions.DEFAULTS);
        cluster.rows.optimize("t", null, null);
        table.commit(Actions.of(table.plan(PlanRequest.ALL.withStats(true)).toList(), List.of()));
        long restore = table.restore(3, CommitOptions.NONE);

        assertThat(feed(1, restore))
                .containsExactlyInAnyOrder(
                        "1,0,update_preimage,2",
                        "1,7,update_postimage,2",
                        "9,9,insert,2",
                        "2,0,update_preimage,3",
                        "20,0,update_postimage,3",
                        "3,0,delete,4",
                        "3,0,delete,4",
                        "3,0,insert," + restore,
                        "3,0,insert," + restore);
        assertThat(feed(restore, restore)).isEmpty();
    }

    @ParameterizedTest(name = "deletion vectors: {0}")
    @ValueSource(booleans = {false, true})
    void aReplayInItsOrderGivesTheTablesRows(boolean vectors) {
        create(vectors);
        Random random = new Random(5);
        for (int step = 0; step < 36; step++) {
            int id = random.nextInt(4);
            switch (step % 4) {
                case 0 -> cluster.append("t", "id,n\n0,0\n1,0\n2,0\n3,0\n4,0\n5,0\n6,0\n");
                case 1 -> merge("id,n\n%d,%d\n%d,1\n".formatted(id, random.nextInt(2), 10 + step));
                case 2 -> update("id = " + id, "n = n + 1");
                default -> cluster.rows.delete("t", "id = " + id, RewriteOptions.DEFAULTS);
            }
        }

        List<String> rows = new ArrayList<>();
        for (String line : feed(0, table.describe().version())) {
            String[] fields = line.split(",", -1);
            String row = "(" + fields[0] + ", " + fields[1] + ")";
            assertThat(fields[2].matches("insert|update_postimage") ? rows.add(row) : rows.remove(row))
                    .as(line)
                    .isTrue();
        }
        assertThat(rows).containsExactlyInAnyOrderElementsOf(cluster.select("FROM t", At.newest()));
    }

    @Test
    void aMergesKeyFollowsARename() {
        create(false);
        cluster.append("t", "id,n\n1,0\n");
        merge("id,n\n1,7\n");
        table.alter(TableChange.of(ColumnChanges.renaming("id", "code")));

        assertThat(text(1, 3))
                .startsWith("code,n,_change_type,_commit_version,_commit_timestamp\n1,0,update_preimage,2,");
    }

    @Test
    void aPathThatGotOtherBytesIsRefused() {
        create(false);
        cluster.append("t", "id,n\n1,0\n");
        table.commit(Actions.of(List.of(DataFile.of(cluster.livePaths("t").get(0), 5)), List.of()));

        assertThatThrownBy(() -> text(1, 2)).hasMessageContaining("old rows are not known");
        assertThatThrownBy(() -> text(3, 2)).hasMessageContaining("from 0 to 2");
    }

    @Test
    void aLoneNegativeNanIsSpelledAsAnyOther() {
        table = cluster.client.create("t", Schemas.table("id long; kg double"));
        cluster.append("t", "id,kg\n1,1\n");
        update("true", "kg = '-nan'");
        update("true", "id = 2");

        assertThat(feed(2, 3)).containsExactly("1,NaN,update_preimage,3", "2,NaN,update_postimage,3");
    }

    @Test
    void aLoneZerosNewSignIsAChange() {
        table = cluster.client.create("t", Schemas.table("id long; kg double"));
        cluster.append("t", "id,kg\n1,0\n");
        update("true", "kg = '-0.0'");

        assertThat(feed(1, 2)).containsExactly("1,0.0,update_preimage,2", "1,-0.0,update_postimage,2");
    }

    @Test
    void theSignOfAZeroIsAChangeAndThatOfANanIsNot() {
        table = cluster.client.create(
                "t",
                Schemas.table("id long; kg double")
                        .withColumns(List.of(Field.of("axles", new DataType.Array(DataType.Primitive.FLOAT, true)))));
        cluster.append("t", "id,kg,axles\n1,1,[1]\n2,1,[1]\n3,1,[1]\n");
        update("id = 1", "kg = '-0.0'");
        update("id = 2", "axles = ['-0.0'::FLOAT]");
        update("id = 3", "kg = '-nan'");
        update("true", "kg = abs(kg)");
        update("id = 2", "axles = [0]");

        assertThat(feed(4, 6))
                .containsExactly(
                        "1,-0.0,[1.0],update_preimage,5",
                        "1,0.0,[1.0],update_postimage,5",
                        "2,1.0,[-0.0],update_preimage,6",
                        "2,1.0,[0.0],update_postimage,6");
    }

    @Test
    void aFollowerGoesOnAtADeletionVector() {
        create(true);
        cluster.append("t", "id,n\n1,0\n2,0\n3,0\n");
        StringWriter out = new StringWriter() {
            @Override
            public void flush() {
                if (toString().contains(",delete,")) {
                    table.alter(TableChange.of(ColumnChanges.renaming(
                            table.describe().schema().get(1).name(),
                            "m" + getBuffer().length())));
                } else {
                    cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS);
                }
            }
        };

        assertThatThrownBy(() -> new PrintedFeed().print(cluster.client.table("t"), 0, null, RowFeed.Format.CSV, out))
                .hasMessageContaining("columns have changed");
        assertThat(out.toString()).contains("1,0,delete,2");
    }

    private void create(boolean vectors) {
        table = cluster.client
                .create(
                        "t",
                        Schemas.table("id long; n long")
                                .withProperties(vectors ? Map.of(TableProperties.DELETION_VECTORS, "true") : Map.of()))
                .withDeletionVectors();
    }

    private void merge(String csv) {
        cluster.rows.merge("t", cluster.file(csv), List.of("id"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }

    private void update(String where, String set) {
        cluster.rows.update("t", List.of(Assignment.parse(set)), where, RewriteOptions.DEFAULTS);
    }

    private List<String> feed(long from, long to) {
        return text(from, to)
                .lines()
                .skip(1)
                .map(line -> line.substring(0, line.lastIndexOf(',')))
                .toList();
    }

    private String text(long from, long to) {
        StringWriter out = new StringWriter();
        new PrintedFeed().print(table, from, to, RowFeed.Format.CSV, out);
        return out.toString();
    }
}
