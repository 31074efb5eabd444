package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.KeyedFiles.commit;
import static dev.ledgerline.core.table.KeyedFiles.keySet;
import static dev.ledgerline.core.table.KeyedFiles.plan;
import static dev.ledgerline.core.table.KeyedFiles.withKeys;
import static dev.ledgerline.core.table.KeyedFiles.withoutKeys;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KeySetInfo;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.keyset.KeySet;
import dev.ledgerline.core.keyset.NarrowedFiles;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.plan.Explanation;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.KeySetMemory;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySetPlansTest {
    private static final TableDefinition KEYED = TableFixture.DEFINITION.withKeyColumns(List.of("id"));
    private static final TableDefinition MIXED = TableDefinition.of(
                    List.of(
                            Field.of("id", Primitive.INTEGER),
                            Field.of("a.\"b", Primitive.STRING),
                            Field.of("text", Primitive.STRING),
                            Field.of("raw", Primitive.BINARY),
                            Field.of("kg", Primitive.DOUBLE),
                            Field.of("day", Primitive.DATE)),
                    List.of("day"))
            .withKeyColumns(List.of("id", "raw"));
    private static final long IDS = 20_000_000;

    /** The largest set is several times the memory for sorting it. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, 40", "true, 60000", "false, 40", "false, 60000"})
    void aPlanHasTheFilesThatHoldAKeyAndThoseWithoutKeysWhoseBoundsAdmitOne(boolean isKeyColumn, int keys) {
        try (TableFixture fixture = new TableFixture(keys, isKeyColumn ? KEYED : TableFixture.DEFINITION)) {
            Map<String, long[]> files = new HashMap<>();
            for (int version = 0; version < 12; version++) {
                StringBuilder lines = new StringBuilder();
                files.keySet().stream().limit(20).toList().forEach(path -> {
                    files.remove(path);
                    lines.append(KeyedFiles.remove(path));
                });
                for (int i = 0; i < 400; i++) {
                    long first = fixture.random.nextLong(-IDS, IDS);
                    long[] ids =
                            fixture.random.longs(8, first, first + 500).sorted().toArray();
                    String path = (i % 4 == 0 ? "bare-" : "keyed-") + i + "-" + version;
                    lines.append(i % 4 == 0 ? withoutKeys(path, ids) : withKeys(path, ids));
                    files.put(path, ids);
                }
                commit(fixture.table(), lines.toString(), CommitOptions.NONE);
            }
            long[] asked = LongStream.concat(
                            fixture.random.longs(keys, -IDS, IDS),
                            files.values().stream()
                                    .limit(Math.min(keys, 300))
                                    .flatMapToLong(ids -> LongStream.of(ids[7], ids[7])))
                    .toArray();
            NavigableSet<Long> wanted = LongStream.of(asked).boxed().collect(Collectors.toCollection(TreeSet::new));
            Set<String> expected = new HashSet<>();
            files.forEach((path, ids) -> {
                boolean byKeys = isKeyColumn && path.startsWith("keyed");
                if (byKeys
                        ? LongStream.of(ids).anyMatch(wanted::contains)
                        : !wanted.subSet(ids[0], true, ids[7], true).isEmpty()) {
                    expected.add(path);
                }
            });

            KeySetInfo set = keySet(fixture.table(), asked);

            assertThat(set.keys()).isEqualTo(wanted.size());
            assertThat(plan(fixture.ledger(), set.where())).isEqualTo(expected);
            fixture.table().checkpoint(true);
            fixture.settle();
            fixture.restart();
            assertThat(plan(fixture.ledger(), set.where())).isEqualTo(expected);
        }
    }

    @Test
    void aLongJoinIsDoneOnceForAllProcessesAndItsDamagedResultOnlyCostsTime() {
        try (TableFixture fixture = new TableFixture(1, KEYED)) {
            commit(
                    fixture.table(),
                    LongStream.range(0, 70_000)
                            .mapToObj(id -> withKeys("f" + id, id))
                            .collect(Collectors.joining()),
                    CommitOptions.NONE);
            String where =
                    keySet(fixture.table(), LongStream.range(0, 2000).toArray()).where();
            assertThat(plan(fixture.ledger(), where)).hasSize(2000);
            List<String> saved = savedRows(fixture);
            assertThat(saved).hasSize(1);
            assertThat(plan(
                            fixture.ledger(),
                            keySet(fixture.table(), LongStream.range(0, 3000).toArray())
                                    .where()))
                    .hasSize(3000);
            String other = savedRows(fixture).stream()
                    .filter(name -> !saved.contains(name))
                    .findAny()
                    .orElseThrow();

            // Only a process that takes the saved rows at their word can give the other set's answer.
            replace(fixture, saved.get(0), fixture.store.read(other));
            assertThat(plan(fixture.ledger(), where)).hasSize(3000);

            replace(fixture, saved.get(0), new byte[100]);
            assertThat(plan(fixture.ledger(), where)).hasSize(2000);
        }
    }

    private static List<String> savedRows(TableFixture fixture) {
        return fixture.objects("runs/").stream()
                .filter(name -> name.contains(".by-keys-"))
                .toList();
    }

    private static void replace(TableFixture fixture, String name, byte[] content) {
        fixture.store.delete(List.of(name));
        fixture.store.create(name, ByteBuffer.wrap(content));
        fixture.restart();
    }

    @Test
    void aSetKeepsWhatItsListWouldOnBothSidesOfAWidening() {
        try (TableFixture fixture =
                new TableFixture(1, TableDefinition.of(List.of(Field.of("x", Primitive.FLOAT)), List.of()))) {
            String file = """
                    {"add":{"path":"%s","size":1,"stats":{"minValues":{"x":%s},"maxValues":{"x":%2$s}}}}
                    """;
            Table table = fixture.table();
            commit(table, file.formatted("float", "0.1") + file.formatted("other", "9.9"), CommitOptions.NONE);
            View narrow = table.read(At.newest());
            KeySetInfo before = keySet(table, "x", "0.1 3.3");
            table.alter(TableChange.of(ColumnChanges.widening("x", Primitive.DOUBLE)));
            commit(table, file.formatted("double", "0.1"), CommitOptions.NONE);

            for (KeySetInfo set : List.of(before, keySet(table, "x", "0.1 3.3"))) {
                assertThat(set.keys()).isEqualTo(2);
                assertThat(plan(
                                fixture.ledger(),
                                new MergeTask(narrow, set.where(), narrow.definition(), KeyRange.ALL)))
                        .containsExactly("float");
                assertThat(plan(fixture.ledger(), set.where()))
                        .contains("double")
                        .isEqualTo(plan(fixture.ledger(), "x IN (0.1, 3.3)"));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"BINARY, 1", "BINARY, 1023", "STRING, 400", "STRING, 1023"})
    void aPartitionIsJudgedOnItsWholeValue(Primitive type, int sharedBytes) {
        List<Field> columns = List.of(Field.of("id", Primitive.LONG), Field.of("p", type));
        try (TableFixture fixture = new TableFixture(1, TableDefinition.of(columns, List.of("p")))) {
            String shared = "x".repeat(sharedBytes);
            for (String last : List.of("a", "b", "c")) {
                commit(fixture.table(), """
                        {"add":{"path":"%s","size":1,"partitionValues":{"p":"%s"}}}
                        """.formatted(last, shared + last), CommitOptions.NONE);
            }
            String values = '"' + shared + "b\" \"" + shared + "c".repeat(9000) + '"';

            assertThat(plan(
                            fixture.ledger(),
                            keySet(fixture.table(), "p", values).where()))
                    .containsExactly("b");
        }
    }

    @Test
    void aFloatingSetThatDoesNotSayHowItReadItsValuesIsRefused() {
        try (TableFixture fixture = mixed()) {
            String where = keySet(fixture.table(), "kg", "0.1").where();
            String name = fixture.objects("runs/").get(0);
            KeySet set = Envelope.KEY_SET.read(fixture.store, name, KeySet.class);
            replace(fixture, name, Envelope.KEY_SET.seal(new KeySet(set.column(), set.values(), null)));

            assertRefused(ErrorCode.BAD_REQUEST, () -> plan(fixture.ledger(), where))
                    .hasMessageContaining("Send its keys again");
        }
    }

    @Test
    void anExplanationCountsAllLiveFilesAndNamesTheSet() {
        try (TableFixture fixture = mixed()) {
            View view = fixture.table().read(At.newest());
            Condition where = Condition.parse(keySet(fixture.table(), 8, 9, 10).where() + " AND kg < 5", MIXED);
            try (NarrowedFiles narrowed = fixture.table().keySets().narrow(view.files(), where)) {
                Explanation told = narrowed.explain(where);

                assertThat(List.of(told.files(), told.liveFiles())).containsExactly(1L, 2L);
                assertThat(told.terms())
                        .map(term -> term.column() + " " + term.judgedOn() + " " + term.ranges())
                        .containsExactly("id keys 3", "kg values 1");
            }
        }
    }

    @Test
    void aRunOfSeveralSectionsIsJoinedInCountedMemoryAndItsRowsSpill() {
        try (TableFixture fixture = new TableFixture(1, KEYED)) {
            int files = Section.MOST_ROWS + 5000;
            StringBuilder lines = new StringBuilder();
            Set<String> expected = new HashSet<>();
            for (int i = 0; i < files; i++) {
                String path = "f" + i;
                lines.append("{\"add\":{\"size\":1,\"path\":\"" + path + "\",");
                lines.append(
                        i % 3 == 0
                                ? "\"keys\":{\"id\":[" + i % 50 + "]}}}\n"
                                : "\"stats\":{\"minValues\":{\"id\":" + i % 50 + "}}}}\n");
                if (i % 50 == 0) {
                    expected.add(path);
                }
            }
            commit(fixture.table(), lines.toString(), CommitOptions.NONE);
            String where = keySet(
                            fixture.table(), LongStream.rangeClosed(-2000, 0).toArray())
                    .where();
            KeySetMemory memory = fixture.ledger().planner().keySetMemory();
            LocalDisk disk = fixture.ledger().resources().disk();

            try (Allowance.Share unused = memory.joins().take(Long.MAX_VALUE)) {
                assertRefused(ErrorCode.BUSY, () -> plan(fixture.ledger(), where));
            }
            try (Allowance.Share unused = memory.results().take(Long.MAX_VALUE);
                    NarrowedFiles held = fixture.table()
                            .keySets()
                            .narrow(fixture.table().read(At.newest()).files(), Condition.parse(where, KEYED))) {
                assertThat(held.files().get(0).liveRows()).isEqualTo(expected.size());
                assertThat(disk.spillBytes()).isPositive();
                assertThat(plan(fixture.ledger(), where)).isEqualTo(expected);
            }
            assertThat(plan(fixture.ledger(), where)).isEqualTo(expected);
            assertThat(disk.spillBytes()
                            + memory.joins().usedBytes()
                            + memory.results().usedBytes())
                    .isZero();
            fixture.restart();
            assertThat(plan(fixture.ledger(), where)).isEqualTo(expected);
        }
    }

    private static TableFixture mixed() {
        TableFixture fixture = new TableFixture(1, MIXED);
        String file = """
                {"add":{"path":"%s","size":1,"partitionValues":{"day":"%s"},"keys":{"id":[%d],"raw":["%s"]},\
                "stats":{"minValues":{"a.\\"b":"%4$s","text":"%5$s","kg":%6$s},\
                "maxValues":{"a.\\"b":"%4$s","text":"%5$s","kg":%6$s}}}}
                """;
        commit(
                fixture.table(),
                file.formatted("one", "2026-12-01", -7, "é", "x".repeat(5000), "0.1")
                        + file.formatted("two", "2026-12-02", 8, "b", "y", "0.0"),
                CommitOptions.NONE);
        return fixture;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ID | -7 null 8.5 1e30 4294967304 | one
            id | "8" | two
            a."b | "é" "" | one
            raw | {"base64":"w6k="} {"base64":"/wA="} | one
            raw | "b" | two
            kg | 0.1 "NaN" | one
            kg | -0.0 | two
            day | "2026-12-02" | two
            """)
    void valuesAreReadAsAConditionReadsThem(String column, String values, String file) {
        try (TableFixture fixture = mixed()) {
            assertThat(plan(
                            fixture.ledger(),
                            keySet(fixture.table(), column, values).where()))
                    .containsExactly(file);
        }
    }

    @Test
    void longTextFindsItsFileAndSetsJoinOtherTerms() {
        try (TableFixture fixture = mixed()) {
            String text = keySet(fixture.table(), "text", '"' + "x".repeat(5000) + '"')
                    .where();
            String both = keySet(fixture.table(), -7, 8).where();

            assertThat(plan(fixture.ledger(), both + " AND (" + text + " AND kg IN (0.1, 3, 4))"))
                    .containsExactly("one");
            assertThat(plan(fixture.ledger(), "id IN (8, 9) AND " + both)).containsExactly("two");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id | 1 "one" | Key 2 is no value for 'id', which is of type integer
            text | 12 | Key 1 is no value for 'text'
            raw | {"base64":"!"} | Key 1 is no value for 'raw'
            id | [1,2] | Key 1 is a list or an object
            id | {"id":1} | Key 1 is a list or an object
            text | "a" "b | Key 2 is not JSON
            nothing | 1 | not one of the table's columns
            """)
    void badValuesAreRefusedAndNothingIsStored(String column, String values, String problem) {
        try (TableFixture fixture = mixed()) {
            assertRefused(ErrorCode.BAD_REQUEST, () -> keySet(fixture.table(), column, values))
                    .hasMessageContaining(problem);
            assertThat(fixture.objects("runs/")).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id NOT IN (KEY_SET('%s')) | under OR or NOT
            id IN (KEY_SET('%s')) OR id = 1 | under OR or NOT
            id IN (1, KEY_SET('%s')) | is used like this
            id IN (KEY_SET()) | is used like this
            kg IN (KEY_SET('%s')) | another column
            id IN (KEY_SET('../%s')) | takes the id
            id IN (KEY_SET('1%s')) | has no key set
            """)
    void aMisusedSetIsRefused(String where, String problem) {
        try (TableFixture fixture = mixed()) {
            String id = keySet(fixture.table(), 8).id();

            assertRefused(ErrorCode.BAD_REQUEST, () -> plan(fixture.ledger(), where.replace("%s", id)))
                    .hasMessageContaining(problem);
        }
    }
}
