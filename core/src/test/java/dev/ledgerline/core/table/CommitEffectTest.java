package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitEffect;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.Sender;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/** The sequencer finds out once what a commit does to each file, and conflicts and the history go by that. */
class CommitEffectTest {
    private static final CommitOptions PLAIN = CommitOptions.NONE.withSender(Sender.UNKNOWN.knowingVectors(true));

    private final Cluster cluster = new Cluster(TableDefinition.of(
                    List.of(Field.of("id", DataType.Primitive.LONG), Field.of("day", DataType.Primitive.LONG)),
                    List.of("day"))
            .withKeyColumns(List.of("id"))
            .withProperties(Map.of(TableProperties.DELETION_VECTORS, "true")));
    private final Cluster.Node node = cluster.start();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void theHistoryTellsWhatEachAddDid() {
        commit(PLAIN, add("same"), add("marked"), add("moved"), add("back"), add("twice"));
        assertThat(last().onlyAppends()).isTrue();
        commit(PLAIN, remove("back"), remove("twice"));
        commit(PLAIN, add("twice"));
        assertThat(last().onlyAppends()).isFalse();
        node.table().checkpoint(false);

        commit(
                PLAIN,
                add("same"),
                add("marked", 1),
                add("moved").replace("'day':1", "'day':2"),
                add("back"),
                add("twice"),
                add("new"));

        assertThat(last().replaced()).isEqualTo(4);
        assertThat(last().effect()).isEqualTo(new CommitEffect(1, 1, 2));
    }

    @Test
    void aLabelDecidesNothing() {
        commit(PLAIN.withOperation("restore"), add("a"));
        assertThat(last().kind()).isEqualTo(CommitKind.COMMIT);
        commit(PLAIN.withOperation("update"), add("a", 1));
        assertThat(last().mergeKey()).isNull();
        node.table().restore(1, PLAIN);
        node.table().restore(2, PLAIN.withOperation("append"));

        assertThat(last().kind()).isEqualTo(CommitKind.RESTORE);
        assertThat(last().guarded()).isTrue();
        assertThat(last().endsRows()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {"'day':1, 'day':2", "'id':900}, 'id':999}"})
    void aCorrectedEntryConflictsWithAWriteByRow(String wrong, String right) {
        commit(PLAIN, add("a", 1), add("b", 1));
        commit(PLAIN, add("a", 1).replace(wrong, right));
        assertRefused(ErrorCode.CONFLICT, () -> commit(byRow(1), add("a", 1, 5)));
        commit(PLAIN, add("b", 1, 2).replace(wrong, right));
        assertRefused(ErrorCode.CONFLICT, () -> commit(byRow(2), add("b", 1, 5)));
    }

    @Test
    void aVectorNeverRevivesAFileThatItsConditionMissed() {
        commit(PLAIN, add("small"));
        commit(PLAIN, remove("small"), add("packed"));

        assertRefused(ErrorCode.CONFLICT, () -> commit(byRow(1).withWhere("FALSE"), add("small", 1)));
    }

    @Test
    void norDoesThatOfAMerge() {
        commit(PLAIN, add("small"));
        Merges merges = node.table().merges();
        String merge = merges.open(MergeRequest.of("FALSE", 1)).id();
        try (ChangeBuilder result = merges.newResult(merge)) {
            result.readJsonLines(new ByteArrayInputStream(lines(add("small", 1))));
            merges.putResult(merge, 0, result.finish());
        }
        commit(PLAIN, remove("small"), add("packed"));
        node.ledger.tend();

        assertRefused(ErrorCode.CONFLICT, () -> merges.commit(merge, PLAIN.withByRow(true)));
    }

    @Test
    void aHandleWhoseVectorsWereJoinedIsUsedUp() {
        commit(PLAIN, add("a"));
        commit(byRow(1), add("a", 1));
        byte[] handle;
        try (ChangeBuilder builder = node.table().newChange()) {
            builder.readJsonLines(new ByteArrayInputStream(lines(add("a", 2))));
            handle = TableFixture.stored(node.table().log().storage(), builder.finish())
                    .toBytes();
        }
        node.table().commitHandle(handle, byRow(1));

        assertRefused(ErrorCode.BAD_REQUEST, () -> node.table().commitHandle(handle, byRow(1)))
                .hasMessageContaining("used before");
    }

    @Test
    void joinedVectorsKeepTheFilesKeys() {
        commit(PLAIN, add("a"), add("b"));
        commit(byRow(1), add("b", 1));
        commit(byRow(1), add("a", 2), add("b", 2));

        assertThat(last().effect()).isEqualTo(new CommitEffect(0, 2, 0));
        assertThat(planned("id = 500")).isEmpty();
        assertThat(planned("id = 900")).containsOnlyKeys("a", "b");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anOvertakenCommitOfManyVectorsIsJoinedOutsideTheSequencersTurn() {
        Random random = new Random(1);
        List<String> paths = Stream.generate(() -> new BigInteger(800, random).toString(36))
                .limit(4000)
                .toList();
        commit(PLAIN, paths.stream().map(path -> add(path)).toArray(String[]::new));
        commit(byRow(1), add(paths.get(0), 1));
        Change large;
        try (ChangeBuilder builder = node.table().newChange()) {
            builder.readJsonLines(new ByteArrayInputStream(
                    lines(paths.stream().map(path -> add(path, 5)).toArray(String[]::new))));
            large = builder.finish();
        }
        Predicate<StoreStep> storesJoinedRun =
                Kind.CREATE.of("runs/").and(step -> step.name().endsWith(".0"));
        node.pauseAt(storesJoinedRun, () -> {
            commit(byRow(1), add(paths.get(0), 2));
            node.pauseAt(storesJoinedRun, () -> commit(PLAIN, add("appended")));
        });

        assertThat(node.table().commit(large, byRow(1))).isEqualTo(5);
        assertThat(last().effect()).isEqualTo(new CommitEffect(0, paths.size(), 0));
    }

    @Test
    void aFileKeepsItsVectorThoughVectorsAreOff() {
        commit(PLAIN, add("a", 1));
        node.table().alter(Json.readRequest(lines("{'properties':{'deletionVectors':'false'}}"), TableChange.class));

        commit(PLAIN, add("a", 1));
        assertRefused(ErrorCode.CONFLICT, () -> commit(PLAIN, add("a", 1, 2)));
    }

    @Test
    void aRemoveAloneDeletesRowsWhateverItSays() {
        commit(PLAIN, add("a"));
        commit(PLAIN, "{'remove':{'path':'a','dataChange':false}}");

        assertRefused(ErrorCode.CONFLICT, () -> commit(PLAIN.withReadVersion(1), add("derived")));
        assertThat(last().dataChange()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"emptied, false", "marked, true", "full, true", "uncounted, true"})
    void removingFilesWithoutRowsChangesNoData(String other, boolean changesData) {
        commit(
                PLAIN,
                "{'add':{'path':'empty','size':1,'partitionValues':{'day':1},'stats':{'numRecords':0}}}",
                "{'add':{'path':'uncounted','size':1,'partitionValues':{'day':1}}}",
                add("emptied", 0, 1, 2, 3, 4, 5, 6, 7, 8, 9),
                add("marked", 1),
                add("full"));

        String remove = "{'remove':{'path':'%s','dataChange':false}}";
        commit(PLAIN, remove.formatted("empty"), remove.formatted(other));

        assertThat(last().dataChange()).isEqualTo(changesData);
    }

    private Map<String, Long> planned(String where) {
        return node.table()
                .reading(
                        At.newest(),
                        view -> TableFixture.plan(
                                node.ledger, view, Condition.parse(where, view.definition()), KeyRange.ALL));
    }

    private CommitInfo last() {
        return cluster.start().table().history(Long.MAX_VALUE, 1).get(0);
    }

    private void commit(CommitOptions options, String... actions) {
        byte[] lines = lines(actions);
        node.table().commitLines(lines, lines.length, options);
    }

    private static CommitOptions byRow(long readVersion) {
        return PLAIN.withReadVersion(readVersion).withByRow(true);
    }

    private static byte[] lines(String... actions) {
        return String.join("\n", actions).replace('\'', '"').getBytes(UTF_8);
    }

    private static String remove(String path) {
        return "{'remove':{'path':'" + path + "'}}";
    }

    private static String add(String path, int... deleted) {
        String vector = deleted.length == 0
                ? ""
                : ",'deletionVector':"
                        + Objects.requireNonNull(DeletedRows.toVector(RoaringBitmap.bitmapOf(deleted)))
                                .toJson();
        return "{'add':{'path':'" + path + "','size':1,'partitionValues':{'day':1},'keys':{'id':[1,900]},"
                + "'stats':{'numRecords':10,'minValues':{'id':1},'maxValues':{'id':900}}" + vector + "}}";
    }
}
