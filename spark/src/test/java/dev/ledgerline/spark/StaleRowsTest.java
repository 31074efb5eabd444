package dev.ledgerline.spark;

import static dev.ledgerline.spark.Jobs.absentKey;
import static dev.ledgerline.spark.Jobs.assertRefused;
import static dev.ledgerline.spark.Jobs.clientOf;
import static dev.ledgerline.spark.Jobs.runOnceItSaysThatItsRowsArePlainValues;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.appendOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.assertConflict;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.ids;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.mergeOutside;
import static dev.ledgerline.spark.ReadsOfTheTargetTest.newTable;
import static dev.ledgerline.spark.UntracedRowsTest.overwrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.spark.ReadsOfTheTargetTest.Detour;
import dev.ledgerline.spark.UntracedRowsTest.Trip;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan$;
import org.apache.spark.sql.sources.BaseRelation;
import org.apache.spark.sql.sources.CreatableRelationProvider;
import org.apache.spark.sql.sources.RelationProvider;
import org.apache.spark.sql.sources.TableScan;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that rest on a read which is out of date are refused, however they have come. */
class StaleRowsTest extends OnSpark {
    @Test
    void rowsThatComeBackFromFilesLoseNoAppendIfTheirVersionIsStated() throws Exception {
        String table = newTable();
        String copy = FOLDER.resolve(table + "-copy").toString();
        long read = clientOf(table).describe().version();
        spark.table(table).write().parquet(copy);

        appendOutside(table, 4, "d");

        assertRefused(table, () -> spark.read()
                .parquet(copy)
                .write()
                .option("readVersion", read)
                .mode("overwrite")
                .saveAsTable(table));
    }

    @Test
    void anOldListLosesNoAppendOnceTheTableHasBeenReadAgain() throws Exception {
        String table = newTable();
        List<Row> old = spark.table(table).collectAsList();

        appendOutside(table, 4, "d");
        spark.table(table).collectAsList();

        assertConflict(() ->
                overwrite(table, spark.createDataFrame(old, spark.table(table).schema())));
    }

    @Test
    void aDeleteOfWhatCollectedRowsLackLosesNoAppend() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table).filter("id <> 7")).createOrReplaceTempView("kept");

        appendOutside(table, 4, "d");
        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM kept)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM %s WHERE id NOT IN (1, 3, 7)",
                "DELETE FROM %s WHERE part NOT IN ('a', 'b', 'c')",
                "UPDATE %s SET id = 0 WHERE NOT id IN (1, 3, 7)"
            })
    void aListOfCollectedValuesToKeepLosesNoAppend(String statement) throws Exception {
        String table = newTable();
        spark.table(table).collectAsList();
        appendOutside(table, 4, "d");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> sql(statement.formatted(table)));

        assertThat(ids(table)).contains(1, 3, 7).doesNotContain(4);
    }

    @Test
    void norDoesOneInOtherLettersOrFromAnRdd() throws Exception {
        String table = newTable();
        String behindAnRdd = newTable();
        assertThat(spark.table(table).select("ID").collectAsList()).hasSize(4);
        assertThat(spark.table(behindAnRdd).queryExecution().toRdd().count()).isEqualTo(4);
        appendOutside(table, 4, "d");
        appendOutside(behindAnRdd, 4, "d");

        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (1, 3, 7)"));
        assertRefused(behindAnRdd, () -> sql("DELETE FROM " + behindAnRdd + " WHERE id NOT IN (1, 3, 7)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE %s SET id = 2 WHERE id = 1",
                "DELETE FROM %s WHERE part = 'c'",
                "MERGE INTO %s t USING kept s ON t.id = s.id + 1 WHEN NOT MATCHED THEN INSERT *"
            })
    void anOverwriteFromCollectedRowsUndoesNoChangeOfItsOwnApplication(String change) {
        String table = newTable();
        Dataset<Row> old = Trip.LIST.of(spark.table(table));
        old.createOrReplaceTempView("kept");
        sql(change.formatted(table));

        runOnceItSaysThatItsRowsArePlainValues(table, () -> overwrite(table, old));

        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @Test
    void anAppendedRowThatTheApplicationHasUpdatedSinceIsNotLost() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table)).createOrReplaceTempView("listed");
        appendOutside(table, 4, "d");
        sql("UPDATE " + table + " SET part = 'e' WHERE id = 4");

        assertRefused(
                table, () -> sql("DELETE FROM " + table + " WHERE part = 'e' AND id NOT IN (SELECT id FROM listed)"));
    }

    @Test
    void underSerializableAKeyThatTheProgramFoundAbsentIsNotAppendedAfterAnothersAppend() throws Exception {
        String table = newTable();
        sql("ALTER TABLE " + table + " SET TBLPROPERTIES (isolation = 'serializable')");
        assertThat(ids(table)).doesNotContain(9);
        appendOutside(table, 9, "z");

        assertRefused(table, () -> UntracedRowsTest.newRow(table).write().insertInto(table));
    }

    @Test
    void aKeyThatWasFoundAbsentInTwoStepsIsNotAppendedAfterAnothersAppend() throws Exception {
        String table = newTable();
        spark.sql("SELECT id FROM " + table + " UNION ALL SELECT 9")
                .localCheckpoint()
                .createOrReplaceTempView("kept");
        appendOutside(table, 9, "z");

        assertRefused(
                table,
                () -> sql("INSERT INTO " + table
                        + " SELECT id, 'z' FROM kept WHERE id = 9 GROUP BY id HAVING count(*) = 1"));
    }

    @Test
    void anAppendedRowThatWasPackedSinceIsNotLost() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table)).createOrReplaceTempView("listed");
        spark.table(table).localCheckpoint().createOrReplaceTempView("kept");
        appendOutside(table, 4, "d");
        appendOutside(table, 5, "d");
        product.output("optimize", table.substring("ledger.".length()));
        assertThat(paths(table.substring("ledger.".length()), "part = 'd'")).hasSize(1);

        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM listed)"));
        assertRefused(table, () -> sql("DELETE FROM " + table + " WHERE id NOT IN (SELECT id FROM kept)"));
    }

    @Test
    void aKeyThatTheProgramFoundAbsentIsNotAppendedAfterAnothersMerge() throws Exception {
        String table = newTable();
        assertThat(ids(table)).doesNotContain(9);
        mergeOutside(table, 9, "z");

        assertRefused(table, () -> UntracedRowsTest.newRow(table).write().insertInto(table));
    }

    @Test
    void aKeyThatACheckpointFoundAbsentIsNotAppendedAfterAnothersAppend() throws Exception {
        String table = newTable();
        Dataset<Row> loser = absentKey(9, table).localCheckpoint();
        appendOutside(table, 9, "z");

        assertRefused(table, () -> loser.write().insertInto(table));
    }

    @Test
    void aMergeThatOnlyInsertsCollectedRowsUndoesNoDelete() throws Exception {
        String table = newTable();
        Trip.LIST.of(spark.table(table)).createOrReplaceTempView("kept");

        product.output("delete", table.substring("ledger.".length()), "--where", "id = 3");
        assertRefused(
                table,
                () -> sql("MERGE INTO " + table + " t USING kept s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"));
    }

    @Test
    void anAppendFromABroadcastBehindAnRddNeverLeavesAKeyTwice() throws Exception {
        String table = newTable();
        Dataset<Row> loser = Detour.RDD_WITHOUT_A_QUERY.of(absentKey(9, table));

        mergeOutside(table, 9, "z");

        assertConflict(() -> loser.write().insertInto(table));
    }

    @Test
    void twoCheckpointsOfOneApplicationNeverLeaveAKeyTwice() {
        String table = newTable();
        Dataset<Row> loser = absentKey(9, table).localCheckpoint();

        absentKey(9, table).localCheckpoint().write().insertInto(table);

        assertConflict(() -> loser.write().insertInto(table));
    }

    @Test
    void anAppendAfterItsApplicationsDeleteNeverLeavesAKeyTwice() throws Exception {
        String table = newTable();
        Dataset<Row> loser = absentKey(9, table).localCheckpoint();

        sql("DELETE FROM " + table + " WHERE part = 'c'");
        mergeOutside(table, 9, "z");

        assertConflict(() -> loser.write().insertInto(table));
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHEN MATCHED THEN UPDATE SET *", ""})
    void aCopyThatTheProgramStoredByItselfUndoesNoDelete(String update) throws Exception {
        String table = newTable();
        String merge = "MERGE INTO %s t USING stored s ON t.id = s.id %s WHEN NOT MATCHED THEN INSERT *";
        List<String> lines = spark.table(table).where("id <> 7").collectAsList().stream()
                .map(row -> row.mkString(","))
                .toList();
        Path copy = Files.write(FOLDER.resolve(table + ".csv"), lines);
        spark.read().schema("id INT, part STRING").csv(copy.toString()).createOrReplaceTempView("stored");
        product.output("delete", clientOf(table).name(), "--where", "id = 3");

        runOnceItSaysThatItsRowsArePlainValues(table, () -> sql(merge.formatted(table, update)));
    }

    @Test
    void norDoesOneInAnotherSystem() throws Exception {
        String table = newTable();
        spark.table(table)
                .where("id <> 7")
                .write()
                .format(Database.class.getName())
                .save();
        spark.read().format(Database.class.getName()).load().createOrReplaceTempView("stored");
        product.output("delete", clientOf(table).name(), "--where", "id = 3");

        assertRefused(
                table,
                () -> sql("MERGE INTO " + table + " t USING stored s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"));
    }

    /** Plugs into Spark as JDBC does, and has the row 3. */
    public static final class Database implements CreatableRelationProvider, RelationProvider {
        @Override
        public BaseRelation createRelation(
                SQLContext context,
                SaveMode mode,
                scala.collection.immutable.Map<String, String> options,
                Dataset<Row> rows) {
            return new Stored();
        }

        @Override
        public BaseRelation createRelation(SQLContext context, scala.collection.immutable.Map<String, String> options) {
            return new Stored();
        }
    }

    private static final class Stored extends BaseRelation implements TableScan {
        @Override
        public SQLContext sqlContext() {
            return spark.sqlContext();
        }

        @Override
        public StructType schema() {
            return StructType.fromDDL("id INT, part STRING");
        }

        @Override
        public RDD<Row> buildScan() {
            return JavaSparkContext.fromSparkContext(spark.sparkContext())
                    .parallelize(List.of(RowFactory.create(3, "c")))
                    .rdd();
        }
    }

    @Test
    void toAClientOfSparkConnectAnotherIsAnotherWriter() {
        String table = newTable();
        SparkSession reader = spark.newSession();
        SparkSession writer = spark.newSession();
        Runnable delete = () -> reader.sql("DELETE FROM " + table + " WHERE id NOT IN (1, 3, 7)");
        asClient(reader, () -> reader.table(table).collectAsList());
        asClient(writer, () -> writer.sql("INSERT INTO " + table + " VALUES (9, 'z')"));

        asClient(reader, () -> assertRefused(table, delete));
        asClient(writer, () -> writer.table(table).collectAsList());
        asClient(writer, () -> writer.sql("REFRESH TABLE " + table));
        asClient(reader, () -> assertRefused(table, delete));

        asClient(reader, () -> reader.table(table).collectAsList());
        asClient(reader, delete);
        assertThat(ids(table)).containsExactly(1, 3, 7, 7);
    }

    @ParameterizedTest(name = "the client has read before: {0}")
    @ValueSource(booleans = {false, true})
    void aClientsCacheCountsThoughItsScanNamesNoClient(boolean isKnown) throws Exception {
        String table = newTable();
        String other = newTable();
        SparkSession session = spark.newSession();
        if (isKnown) {
            asClient(session, () -> session.table(other).collectAsList());
        }
        Dataset<Row> cached = session.table(table).cache();
        List<Row> rows = new ArrayList<>();
        asClient(session, () -> rows.addAll(cached.collectAsList()));
        appendOutside(table, 9, "z");

        asClient(
                session,
                () -> assertRefused(table, () -> overwrite(table, session.createDataFrame(rows, cached.schema()))));
        cached.unpersist();
    }

    @Test
    void aClientsOldFrameStaysOldWhenItIsSentAgain() throws Exception {
        String table = newTable();
        SparkSession session = spark.newSession();
        LongConsumer overwriteFromPlan = number -> asClient(session, () -> {
            Dataset<Row> sent = session.createDataFrame(
                    List.of(RowFactory.create(1, "a")), session.table(table).schema());
            sent.queryExecution().analyzed().setTagValue(LogicalPlan$.MODULE$.PLAN_ID_TAG(), number);
            overwrite(table, sent);
        });
        asClient(session, () -> session.table(table).collectAsList());
        appendOutside(table, 9, "z");
        assertRefused(table, () -> overwriteFromPlan.accept(2));

        asClient(session, () -> session.table(table).collectAsList());

        assertRefused(table, () -> overwriteFromPlan.accept(2));
        overwriteFromPlan.accept(4);
        assertThat(ids(table)).containsExactly(1);
    }

    /** As the server runs a request. */
    private static void asClient(SparkSession session, Runnable request) {
        String tag = "SparkConnect_OperationTag_User_u_Session_%d_Operation_%s"
                .formatted(System.identityHashCode(session), UUID.randomUUID());
        SparkSession.setActiveSession(session);
        spark.sparkContext().addJobTag(tag);
        try {
            request.run();
        } finally {
            spark.sparkContext().removeJobTag(tag);
            SparkSession.setActiveSession(spark);
        }
    }
}
