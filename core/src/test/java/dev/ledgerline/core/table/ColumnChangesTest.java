package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Statistics, keys and writers across changes of columns. */
class ColumnChangesTest {
    private static final ColumnChanges SWAP = new ColumnChanges(Map.of("a", "b", "b", "a"), null, null, null);
    private static final TableDefinition TABLE = TableDefinition.of(
                    List.of(
                            Field.of("id", Primitive.INTEGER),
                            Field.of("a", Primitive.LONG),
                            Field.of("b", Primitive.LONG),
                            Field.of("kg", Primitive.FLOAT),
                            Field.of("fee", DataType.parse("decimal(9,2)"))),
                    List.of())
            .withKeyColumns(List.of("id"))
            .withIndexColumns(List.of("a", "fee"));

    private final Cluster cluster = new Cluster(TABLE);
    private final Cluster.Node one = cluster.start("one");
    private final Cluster.Node two = cluster.start("two");

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void statisticsFollowTheirColumnAndEndWithIt() {
        commit(add("f", "a", "5"), CommitOptions.NONE);
        alter(SWAP);
        assertThat(plan("b = 6")).isEmpty();
        assertThat(plan("a = 6")).containsExactly("f");
        assertThat(one.table().describe(At.newest()).indexColumns()).containsExactly("b", "fee");

        alter(ColumnChanges.dropping("b"));
        one.table().alter(new TableChange(List.of(Field.of("b", Primitive.LONG)), null));

        assertThat(plan("b = 6")).containsExactly("f");
        assertThat(one.table().describe(At.newest()).indexColumns()).containsExactly("fee");
        assertThat(two.table().commits(1, 4))
                .extracting(commit -> commit.definition().revision())
                .containsExactly(0, 1, 2, 2);
    }

    @Test
    void aWriterThatStatesItsColumnsIsReadByThemAlsoWhenItRepeatsAfterARestart() {
        CommitOptions stated = CommitOptions.NONE.withSchemaVersion(0);
        alter(SWAP);
        alter(ColumnChanges.widening("kg", Primitive.DOUBLE));
        long version = commit(add("f", "a", "5"), stated.withIdempotencyKey("k"));
        one.table().checkpoint(true);
        Table restarted = cluster.start("three").table();
        byte[] again = add("f", "a", "5").getBytes(StandardCharsets.UTF_8);
        byte[] light = add("g", "kg", "0.1").getBytes(StandardCharsets.UTF_8);

        assertThat(restarted
                        .commitLines(again, again.length, stated.withIdempotencyKey("k"))
                        .version())
                .isEqualTo(version);
        restarted.commitLines(light, light.length, stated);

        assertThat(plan("b = 6")).containsExactly("g");
        assertThat(plan("a = 6 AND kg > 0.1")).containsExactlyInAnyOrder("f", "g");
    }

    @Test
    void aWriterThatStatesNoColumnsIsRefusedOnceANameIsReused() {
        alter(SWAP);
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("k");
        String merge = two.table().merges().open(MergeRequest.of("a = 5", 1)).id();

        assertThatThrownBy(() -> commit(add("f", "a", "5"), keyed)).hasMessageContaining("schemaVersion");
        assertThatThrownBy(() -> two.handIn(merge, 0, Edit.add("f", 1))).hasMessageContaining("schemaVersion");
        assertThat(commit(add("f", "a", "5"), keyed.withSchemaVersion(1))).isEqualTo(2);
    }

    @Test
    void theBoundsOfAWriterThatMayStillWriteFloatsCoverBothTypes() {
        alter(ColumnChanges.widening("kg", Primitive.DOUBLE));
        commit(add("either", "kg", "0.1"), CommitOptions.NONE);
        commit(add("double", "kg", "0.1"), CommitOptions.NONE.withSchemaVersion(1));

        assertThat(plan("kg > 0.1")).containsExactly("either");
        assertThat(plan("kg = 0.1")).hasSize(2);
    }

    @Test
    void aHandleFromBeforeADropAndAWideningLands() {
        Change change;
        try (ChangeBuilder builder = two.table().newChange()) {
            builder.add("f", 1, 0, Map.of(), "{\"maxValues\":{\"id\":7,\"fee\":1.5}}", Map.of("id", List.of(7)), true);
            change = builder.finish();
        }
        alter(new ColumnChanges(null, List.of("id"), Map.of("fee", DataType.parse("decimal(30,2)")), null));

        two.table().commitHandle(change.toBytes(), CommitOptions.NONE);

        assertThat(plan("fee >= 1.5")).containsExactly("f");
        assertThat(plan("fee > 1.5")).isEmpty();
    }

    @Test
    void workThatHasReadTheEarlierColumnsConflicts() {
        long read = commit(add("f", "a", "5"), CommitOptions.NONE);
        Merges merges = two.table().merges();
        String merge = merges.open(MergeRequest.of("a = 5", 1)).id();
        merges.putResult(merge, 0, Change.EMPTY);
        long altered = alter(ColumnChanges.renaming("a", "c"));

        assertConflict(() -> merges.commit(merge));
        assertConflict(() -> merges.task(merge, 0));
        assertConflict(() -> merges.open(MergeRequest.of("a = 5", 1).withReadVersion(read)));
        assertConflict(() -> commit(
                add("g", "a", "5"), CommitOptions.NONE.withReadVersion(read).withWhere("a = 5")));
        assertConflict(() -> commit(
                add("g", "a", "5"), CommitOptions.NONE.withReadVersion(altered).withSchemaVersion(read)));
        merges.abandon(merge);
        assertThat(commit(add("g", "c", "5"), CommitOptions.NONE.withReadVersion(altered)))
                .isEqualTo(altered + 1);
    }

    @Test
    void aDecimalKeepsItsBoundsPastEighteenDigitsInRunsOfBothWidths() {
        commit(fees(0), CommitOptions.NONE);
        alter(ColumnChanges.widening("fee", DataType.parse("decimal(30,2)")));
        commit(fees(1) + add("huge", "fee", "1e25"), CommitOptions.NONE);
        commit(
                "{\"add\":{\"path\":\"odd\",\"size\":1,\"stats\":{\"minValues\":{\"fee\":9},\"maxValues\":{\"fee\":8}}}}",
                CommitOptions.NONE.withSchemaVersion(0));

        for (int round = 0; round < 2; round++) {
            assertThat(plan("fee BETWEEN -1 AND 1")).containsExactlyInAnyOrder("f-1", "f0", "f1", "odd");
            assertThat(plan("fee > 4997")).containsExactlyInAnyOrder("f4998", "f4999", "huge", "odd");
            one.table().checkpoint(true);
        }
        assertThat(one.table().verify().problems()).isEmpty();
    }

    private static String fees(int parity) {
        return IntStream.range(-5000, 5000)
                .filter(fee -> (fee & 1) == parity)
                .mapToObj(fee -> add("f" + fee, "fee", String.valueOf(fee)))
                .collect(Collectors.joining());
    }

    private static void assertConflict(ThrowingCallable write) {
        assertThatThrownBy(write)
                .hasMessageContaining("changed the table's columns")
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
    }

    private long alter(ColumnChanges changes) {
        return one.table().alter(TableChange.of(changes));
    }

    private static String add(String path, String column, String value) {
        return "{\"add\":{\"path\":\"%s\",\"size\":1,\"stats\":{\"minValues\":{\"%2$s\":%3$s},\"maxValues\":{\"%2$s\":%3$s}}}}\n"
                .formatted(path, column, value);
    }

    private long commit(String text, CommitOptions options) {
        byte[] lines = text.getBytes(StandardCharsets.UTF_8);
        return two.table().commitLines(lines, lines.length, options).version();
    }

    private Set<String> plan(String where) {
        View view = two.table().read(At.newest());
        return TableFixture.plan(two.ledger, view, Condition.parse(where, view.definition()), KeyRange.ALL)
                .keySet();
    }
}
