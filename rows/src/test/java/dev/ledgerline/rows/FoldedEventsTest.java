package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.struct;
import static dev.ledgerline.rows.rewrite.MergeClauses.NEVER;
import static dev.ledgerline.rows.rewrite.MergeClauses.UPSERT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.rows.rewrite.MergeClauses;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A merge applies all source rows of one key, in order. */
class FoldedEventsTest {
    private static final MergeClauses FEED = UPSERT.withUpdateIf("source.seen > target.seen")
            .withDeleteIf("source.op = 'd' AND source.seen > target.seen")
            .withInsertIf("source.op IS DISTINCT FROM 'd'")
            .withNewestBy(List.of("seen"));
    private static final MergeClauses BY_SEEN = UPSERT.withNewestBy(List.of("seen"));
    private static final List<List<String>> FIELDS = List.of(
            List.of("'kg':1", "'kg':2", "'kg':null"),
            List.of("'status':'a'", "'status':'b'", "'status':null"),
            List.of("'at':null", "'at':{}", "'at':{'x':3}", "'at':{'y':4}", "'at':{'x':null,'y':5}"),
            List.of("'tags':[]", "'tags':[1,2]", "'tags':null"));

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, true"})
    void theTableDoesNotDependOnWhereTheFeedIsCut(int tasks, boolean hasVectors) {
        Random random = new Random(Long.getLong("seed", 1) + tasks);
        for (String table : List.of("t", "cut")) {
            create(table, hasVectors);
            for (int file = 0; file < 3; file++) {
                StringBuilder rows = new StringBuilder();
                for (int id = file; id < 300; id += 3) {
                    rows.append("{'id':%s,'seen':%s,'hub':'H','kg':9,'status':'s','at':{'x':8,'y':7}}"
                            .formatted(id, id % 5));
                }
                cluster.append(table, rows.toString().replace('\'', '"'));
            }
        }
        RewriteOptions options = new RewriteOptions(false, tasks, false, null);
        List<String> feed = new ArrayList<>();
        for (int seen = 1; seen <= 6; seen++) {
            List<String> events = new ArrayList<>();
            for (int id = 200; id < 400; id++) {
                if (random.nextBoolean()) {
                    events.add(event(random, id, seen));
                }
            }
            merge("cut", String.join("\n", events), FEED, options);
            feed.addAll(events);
        }
        Collections.shuffle(feed, random);

        merge("t", String.join("\n", feed), FEED, options);

        assertThat(cluster.select("FROM t")).isEqualTo(cluster.select("FROM cut"));
    }

    private static String event(Random random, int id, int seen) {
        StringBuilder event = new StringBuilder("{'id':%s,'seen':%s,'hub':'%s','op':'%s'"
                .formatted(id, seen, random.nextBoolean() ? "H" : "O", random.nextInt(5) == 0 ? "d" : "u"));
        for (List<String> choices : FIELDS) {
            if (random.nextInt(3) == 0) {
                event.append(',').append(choices.get(random.nextInt(choices.size())));
            }
        }
        return event + "}";
    }

    @Test
    void earlierEventsKeepTheirFieldsUnlessTheyAreStaleOrDeleted() {
        createWithTwoRows();

        RewriteReport report = merge("""
                {'id':1,'seen':7,'status':'done'} {'id':1,'seen':6,'kg':7} {'id':1,'seen':4,'hub':'stale'}
                {'id':1,'seen':3,'op':'d'}
                {'id':2,'seen':6,'kg':7} {'id':2,'seen':7,'op':'d'} {'id':2,'seen':8,'hub':'O'}
                {'id':3,'seen':1,'kg':9} {'id':3,'seen':2,'hub':'O'}
                {'id':4,'seen':1,'hub':'O'} {'id':4,'seen':2,'op':'d'}
                """, FEED);

        assertThat(rows()).containsExactly("(1, 7, H, done, 7)", "(2, 8, O, NULL, NULL)", "(3, 2, O, NULL, 9)");
        assertThat(List.of(report.matchedRows(), report.deletedRows(), report.insertedRows()))
                .containsExactly(2L, 0L, 1L);
    }

    @Test
    void conditionsSeeWhatEarlierEventsLeftAndNeedNoPrefixWhereNamesDiffer() {
        createWithTwoRows();

        merge(
                "{'id':1,'seen':6,'kg':0,'hub':'H'} {'id':1,'seen':7,'hub':'O'} {'id':2,'seen':6,'kg':1} {'id':2,'seen':7,'hub':'O'}",
                BY_SEEN.withUpdateIf("target.kg > 0 AND status.upper() = 'NEW'"));

        assertThat(rows()).containsExactly("(1, 6, H, new, 0)", "(2, 7, O, new, 1)");
    }

    @Test
    void anOlderRowNeverKeepsOutOneThatOverwritesIt() {
        createWithTwoRows();

        merge(
                "id,seen,lsn,hub,kg\n1,6,2,H,2\n1,6,1,H,1\n3,,1,H,1\n3,,1,H,2\n3,1,2,H,3\n",
                UPSERT.withUpdateIf("source.seen > target.seen").withNewestBy(List.of("seen", "lsn")));

        assertThat(rows()).contains("(1, 6, H, new, 2)", "(3, 1, H, NULL, 3)");
    }

    @Test
    void aSecondDeleteBringsNoRowBack() {
        createWithTwoRows();

        merge("""
                {'id':1,'seen':6,'hub':'H','op':'d'} {'id':1,'seen':7,'hub':'H','op':'d'}
                {'id':2,'seen':6,'kg':1} {'id':2,'seen':7,'hub':'H','op':'d'} {'id':2,'seen':8,'hub':'H','op':'d'}
                {'id':3,'seen':1,'hub':'H'} {'id':3,'seen':2,'hub':'H','op':'d'} {'id':3,'seen':3,'hub':'H','op':'d'}
                {'id':4,'seen':1,'hub':'H'} {'id':4,'seen':2,'hub':'H','op':'d'} {'id':4,'seen':3,'hub':'O'}
                """, BY_SEEN.withDeleteIf("source.op = 'd' AND source.seen > target.seen"));

        assertThat(rows()).containsExactly("(4, 3, O, NULL, NULL)");
    }

    @Test
    void aMergeThatOnlyInsertsTakesTheNewestFields() {
        createWithTwoRows();

        merge(
                "{'id':3,'seen':1,'hub':'H','kg':1} {'id':3,'seen':2,'kg':2} {'id':1,'seen':8} {'id':1,'seen':9}",
                BY_SEEN.withUpdateIf(NEVER));

        assertThat(rows()).containsExactly("(1, 5, H, new, 5)", "(2, 5, H, new, 5)", "(3, 2, H, NULL, 2)");
    }

    @Test
    void eventsThatLeaveARowInDoubtChangeNothing() {
        createWithTwoRows();

        Map.of(
                        "{'id':1,'seen':6,'kg':1} {'id':1,'seen':6,'kg':2} {'id':1,'seen':7,'op':'u'}", "rows 1 and 2",
                        "{'id':3,'seen':6,'kg':1} {'id':3,'seen':7,'op':'u'}", "lacks the partition column 'hub'",
                        "{'id':1,'seen':6,'op':'d','hub':'H'} {'id':1,'seen':7}", "lacks the partition column 'hub'")
                .forEach((feed, message) ->
                        assertThatThrownBy(() -> merge(feed, FEED)).hasMessageContaining(message));

        assertThat(cluster.client.table("t").describe().version()).isOne();
    }

    private void createWithTwoRows() {
        create("t", false);
        cluster.append("t", "id,seen,hub,status,kg\n1,5,H,new,5\n2,5,H,new,5\n");
    }

    private void create(String table, boolean hasVectors) {
        List<Field> columns = new ArrayList<>(Schemas.fields("id long; seen long; hub string; status string; kg long"));
        columns.add(Field.of("at", struct("x long; y long")));
        columns.add(Field.of("tags", new DataType.Array(Primitive.LONG, true)));
        cluster.client.create(
                table,
                TableDefinition.of(columns, List.of("hub"))
                        .withProperties(Map.of(TableProperties.DELETION_VECTORS, String.valueOf(hasVectors))));
    }

    private RewriteReport merge(String feed, MergeClauses clauses) {
        return merge("t", feed, clauses, RewriteOptions.DEFAULTS);
    }

    private RewriteReport merge(String table, String feed, MergeClauses clauses, RewriteOptions options) {
        return cluster.rows.merge(
                table, cluster.file(feed.replace('\'', '"')), List.of("id"), clauses, TextOptions.DEFAULTS, options);
    }

    private List<String> rows() {
        return cluster.select("SELECT id, seen, hub, status, kg FROM t");
    }
}
