package dev.ledgerline.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Syncs;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.delta.log.LogFile;
import dev.ledgerline.delta.log.LogListing;
import dev.ledgerline.delta.parquet.ParquetOutput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.sql.delta.actions.DeletionVectorDescriptor;
import org.apache.spark.sql.delta.deletionvectors.RoaringBitmapArray;
import org.apache.spark.sql.delta.deletionvectors.RoaringBitmapArrayFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Logs that Delta's writers would take too long to make, or would never make. JSON is written with single quotes. */
class LogReplayTest {
    static final String PROTOCOL = "{'protocol':{'minReaderVersion':1,'minWriterVersion':2}}";
    static final String METADATA = "{'metaData':{'id':'one','partitionColumns':[],'schemaString':"
            + "'{\\'type\\':\\'struct\\',\\'fields\\':[{\\'name\\':\\'n\\',\\'type\\':\\'long\\'}]}'}}";

    @TempDir
    Path folder;

    private Path source;
    private Workspace workspace;

    @BeforeEach
    void open() throws IOException {
        source = folder.resolve("delta");
        Files.createDirectories(source.resolve("_delta_log"));
        workspace = new Workspace(folder);
        commit(0, PROTOCOL, METADATA);
    }

    @AfterEach
    void close() {
        workspace.close();
    }

    @ParameterizedTest(name = "seed {0}: {1} actions a commit")
    @CsvSource({"1,3", "2,40", "3,40000"})
    void theNewestActionOnEachPathWinsWheneverImportsHappen(long seed, int actions) throws IOException {
        Random random = new Random(seed);
        Map<String, Long> live = new TreeMap<>();
        for (long version = 1; version <= 12; version++) {
            Set<String> named = new HashSet<>();
            List<String> lines = new ArrayList<>();
            while (named.size() < actions) {
                String path = "part-" + random.nextInt(5 * actions);
                if (!named.add(path)) {
                    continue;
                }
                boolean isAdd = random.nextInt(3) > 0;
                live.put(path, isAdd ? version : null);
                lines.add(
                        isAdd
                                ? add(path, version)
                                : remove(path, random.nextBoolean() ? 0 : System.currentTimeMillis()));
            }
            live.values().removeIf(size -> size == null);
            commit(version, lines.toArray(String[]::new));
            if (version == 12 || (version > 6 && random.nextBoolean())) {
                workspace.importFrom(source);
                Map<String, Long> sizes = new TreeMap<>();
                workspace
                        .files()
                        .forEach(
                                (path, file) -> sizes.put(path, file.get("size").asLong()));
                assertThat(sizes).isEqualTo(live);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'minReaderVersion':1                                      | n
            'minReaderVersion':2                                      | col-1
            'minReaderVersion':3,'readerFeatures':['deletionVectors'] | n
            'minReaderVersion':3,'readerFeatures':['columnMapping']   | col-1
            """)
    void columnMappingCountsOnlyUnderAProtocolThatHasIt(String protocol, String nameInFiles) throws IOException {
        String mapping = ",'metadata':{'delta.columnMapping.id':1,'delta.columnMapping.physicalName':'col-1'}";
        String metadata =
                withSetting("delta.columnMapping.mode", "name").replace("}]", mapping.replace("'", "\\'") + "}]");
        commit(1, "{'protocol':{" + protocol + "}}", metadata);

        workspace.importFrom(source);

        assertThat(workspace.describe().definition().schema().get(0).physicalName())
                .isEqualTo(nameInFiles);
    }

    @Test
    void anImportSyncsTheFilesThatDeltaHasJustWritten() throws IOException {
        Path file = Files.writeString(source.resolve("fresh"), "x").toRealPath();
        commit(1, add("fresh", 1));

        assertThat(Syncs.during(() -> workspace.importFrom(source))).contains(file.toString());
    }

    @Test
    void aCopyIsNotedForVacuumUntilItsImportHasCommitted() throws IOException {
        workspace.importFrom(source);
        MessageType schema = MessageTypeParser.parseMessageType("message row { optional int64 n; }");
        Group row = new SimpleGroup(schema).append("n", 1L);
        long size = ParquetOutput.write(
                Stores.open(source.toString()), "a", schema, Map.of(), 1 << 20, List.of(row, row)::forEach);
        RoaringBitmapArray deleted = new RoaringBitmapArray();
        deleted.add(0);
        byte[] bitmap = deleted.serializeAsByteArray(RoaringBitmapArrayFormat.Portable());
        commit(
                1,
                "{'add':{'path':'a','size':%s,'deletionVector':{'storageType':'i','pathOrInlineDv':'%s','sizeInBytes':%s,'cardinality':1}}}"
                        .formatted(
                                size,
                                DeletionVectorDescriptor.inlineInLog(bitmap, 1).pathOrInlineDv(),
                                bitmap.length));
        Store table = Stores.open(workspace.tableFolder().toString());

        assertThatThrownBy(() -> workspace.importFrom(source, null, sorted -> {
                    if (sorted > 0) {
                        throw LedgerlineException.busy("The import is stopped.");
                    }
                }))
                .hasMessageContaining("is stopped");
        List<String> left = table.list("_staging/", "", 10);
        workspace.importFrom(source);

        assertThat(left).hasSize(1).isEqualTo(table.list("_staging/", "", 10));
        assertThat(new WriteNotes(table, Platform.system())
                        .pathsIn(left.get(0), workspace.describe().id()))
                .containsExactly(workspace.files().firstKey());
    }

    @Test
    void aTableWhoseNewestCommitsMayLieWithACoordinatorIsRefused() throws IOException {
        commit(1, withSetting("delta.coordinatedCommits.commitCoordinator-preview", "dynamodb"));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("commit coordinator");
    }

    @Test
    void aTableThatRedirectsItsWritersIsRefused() throws IOException {
        commit(1, withSetting("delta.redirectWriterOnly-preview", "elsewhere"));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("redirects");
    }

    @Test
    void aCollationIsRefusedAtAnyDepthUnlessItIsBinary() throws IOException {
        String inner = "{'name':'city','type':'string','metadata':{'__COLLATIONS':{'city':'spark.UTF8_LCASE'}}}";
        String struct = "{'type':'struct','fields':[" + inner + "]}";
        String metadata = METADATA.replace("\\'long\\'", struct.replace("'", "\\'"));
        commit(1, metadata);
        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContainingAll("'city'", "UTF8_LCASE");

        commit(2, metadata.replace("LCASE", "BINARY"));
        assertThat(workspace.importFrom(source).deltaVersion()).isEqualTo(2);
    }

    @Test
    void aNegativeCountAndABoundInAnUnknownZoneAreLeftOut() throws IOException {
        String stats =
                "{'numRecords':-1,'minValues':{'n':'2026-12-01T08:00:00.000'},'maxValues':{'n':'2026-12-01T09:00:00.000-01:00'}}";
        commit(
                1,
                METADATA.replace("long", "timestamp"),
                "{'add':{'path':'a','size':1,'stats':'" + stats.replace("'", "\\'") + "'}}");

        workspace.importFrom(source);

        assertThat(workspace.files().get("a").get("stats"))
                .hasToString("{\"maxValues\":{\"n\":\"2026-12-01T10:00:00.000Z\"}}");
    }

    @Test
    void aVariantColumnIsRefusedWithItsType() throws IOException {
        commit(
                1,
                "{'protocol':{'minReaderVersion':3,'readerFeatures':['variantType']}}",
                METADATA.replace("long", "variant"));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("variant");
    }

    @Test
    void aVoidColumnIsRefusedWithItsType() throws IOException {
        commit(1, METADATA.replace("long", "void"));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("void");
    }

    @Test
    void onlyUnexpiredRemovalsAreCarriedOver() throws IOException {
        commit(1, add("a", 1), add("b", 1), add("c", 1));
        commit(2, remove("a", 1000), remove("b", System.currentTimeMillis()));

        workspace.importFrom(source);

        assertThat(workspace.files()).containsOnlyKeys("c");
        assertThat(workspace.describe().removalRecords()).isOne();
    }

    @Test
    void aCompactionStandsInForMissingCommitsAndAHalfWrittenCheckpointIsPassedOver() throws IOException {
        commit(1, add("a", 1), add("file://" + source + "/b%20+c", 1));
        write("%020d.%020d.compacted.json".formatted(1, 3), remove("a", 0), add("b%20+c", 3), add("a", 1));
        write("%020d.checkpoint.%010d.%010d.parquet".formatted(3, 1, 2), "half");
        commit(4, "{'add':{'path':'d','size':4,'stats':'{\\'numRecords\\':'}}");

        workspace.importFrom(source);

        assertThat(workspace.files()).containsOnlyKeys("b +c", "d");
        assertThat(workspace.files().get("d").has("stats")).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            2 | {'add':{'path':'a','size':1}}                                   | lacks version 1
            1 | {'add':{'path':'a','si                                          | cut off at line 2
            1 | {'add':{'path':'file:/elsewhere/a','size':1}}                   | outside its folder
            1 | {'add':{'path':'../a','size':1}}                                | '../a'
            1 | {'protocol':{'minReaderVersion':3,'readerFeatures':['future']}} | future
            1 | {'protocol':{'minReaderVersion':4}}                             | minReaderVersion 4
            """)
    void aLogThatCannotBeReadRightIsRefusedAndLeavesNoTable(long version, String line, String cause)
            throws IOException {
        commit(version, line);

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining(cause);
        assertThat(workspace.withLedger(Ledger::tables)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "import"})
    void catchingUpIsRefusedOnceTheTableHasCommitsOfItsOwn(String label) throws IOException {
        workspace.importFrom(source);
        workspace.withLedger(
                ledger -> ledger.table(Workspace.TABLE).commit(Change.EMPTY, CommitOptions.NONE.withOperation(label)));
        commit(1, add("a", 1));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("commits of its own");
        assertThat(workspace.files()).isEmpty();
    }

    @Test
    void catchingUpIsRefusedIfTheSourceIsAnotherTableOrHasOtherColumns() throws IOException {
        workspace.importFrom(source);

        commit(1, METADATA.replace("long", "string"));
        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("columns have changed");
        commit(1, METADATA.replace("one", "two"));
        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("replaced");
    }

    @Test
    void catchingUpIsRefusedIfARequiredColumnHasBecomeNullable() throws IOException {
        commit(1, METADATA.replace("}]", ",\\'nullable\\':false}]"));
        workspace.importFrom(source);
        commit(2, METADATA, add("a", 1));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("now allows nulls in 'n'");
        assertThat(workspace.files()).isEmpty();
    }

    @Test
    void catchingUpMatchesColumnsByName() throws IOException {
        workspace.importFrom(source);
        commit(1, METADATA.replace(":[{", ":[{'name':'m','type':'string'},{".replace("'", "\\'")), add("a", 7));

        workspace.importFrom(source);

        assertThat(workspace.describe().schema()).extracting(Field::name).containsExactly("n", "m");
        assertThat(workspace.files()).containsOnlyKeys("a");
    }

    @Test
    void aColumnThatCatchingUpAddsIsNullable() throws IOException {
        workspace.importFrom(source);
        commit(1, METADATA.replace("}]", "},{'name':'m','type':'long','nullable':false}]".replace("'", "\\'")));

        workspace.importFrom(source);

        assertThat(workspace.describe().schema()).hasSize(2).allMatch(Field::nullable);
    }

    @ParameterizedTest(name = "up to version {0}")
    @ValueSource(ints = {2, 3})
    void catchingUpFollowsALogThatWasRolledBackAndWrittenAnew(int newest) throws IOException {
        commit(1, add("kept", 1));
        commit(2, add("undone", 1));
        workspace.importFrom(source);
        commit(2, add("redone", 1));
        if (newest == 3) {
            commit(3);
        }

        long version = workspace.importFrom(source).version();

        assertThat(workspace.files()).containsOnlyKeys("kept", "redone");
        assertThat(workspace.importFrom(source).version()).isEqualTo(version);
    }

    @Test
    void aReplayOfTheWholeLogCommitsOnlyTheDifference() throws IOException {
        commit(1, add("kept", 1));
        commit(2, add("undone", 1));
        workspace.importFrom(source);
        commit(2, add("redone", 1));

        assertThat(workspace.importFrom(source).adds()).isOne();
        assertThat(lastCommit().removed()).isOne();
        assertThat(lastCommit().dataChange()).isTrue();
    }

    @ParameterizedTest(name = "in Delta version {0}")
    @ValueSource(ints = {2, 3})
    void newStatisticsOfALiveFileAreNoChangeOfData(int version) throws IOException {
        commit(1, add("kept", 1), add("gone", 1));
        commit(2, add("renewed", 7), remove("gone", System.currentTimeMillis()));
        workspace.importFrom(source);
        commit(version, add("renewed", 7).replace(":7}}", ":5}}"), remove("gone", System.currentTimeMillis()));

        workspace.importFrom(source);

        assertThat(workspace.files()).containsOnlyKeys("kept", "renewed");
        assertThat(workspace.files().get("renewed").at("/stats/minValues/n").asInt())
                .isEqualTo(5);
        assertThat(lastCommit().added()).isOne();
        assertThat(lastCommit().removed()).isZero();
        assertThat(lastCommit().dataChange()).isFalse();
    }

    @Test
    void aLiveFileInAnotherPartitionIsAChangeOfData() throws IOException {
        String line = "{'add':{'path':'a','size':1,'partitionValues':{'p':'%d'}}}";
        String column = "},{'name':'p','type':'long'}]".replace("'", "\\'");
        commit(0, PROTOCOL, METADATA.replace("[]", "['p']").replace("}]", column), line.formatted(1));
        workspace.importFrom(source);
        commit(1, line.formatted(2));

        workspace.importFrom(source);

        assertThat(workspace.files().get("a").at("/partitionValues/p").asInt()).isEqualTo(2);
        assertThat(lastCommit().dataChange()).isTrue();
    }

    @Test
    void mendingLeavesNothingToCatchUp() throws IOException {
        commit(1, add("kept", 1));
        workspace.importFrom(source);
        long mended = workspace.mendStatistics(source).version();

        assertThat(workspace.importFrom(source).version()).isEqualTo(mended);
    }

    @Test
    void catchingUpFollowsTheRetention() throws IOException {
        workspace.importFrom(source);
        commit(1, withSetting("delta.deletedFileRetentionDuration", "interval 30 days"));

        workspace.importFrom(source);

        assertThat(workspace.describe().definition().retention()).hasDays(30);
    }

    @Test
    void aCheckpointThatIsCutShortIsPassedOverOnlyIfTheCommitsLeadToItsVersion() throws IOException {
        commit(1, add("a", 1));
        write("%020d.checkpoint.parquet".formatted(2), "half");
        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("checkpoint.parquet");

        commit(2, add("b", 1));
        workspace.importFrom(source);

        assertThat(workspace.files()).containsOnlyKeys("a", "b");
    }

    @Test
    void mendingDropsTheDoubtfulStatisticsOfImportedFilesAlone() throws IOException {
        commit(
                1,
                METADATA.replace("'long\\'", "'X\\'")
                        .replace("\\'X\\'", "{'type':'array','elementType':'long'}".replace("'", "\\'")));
        workspace.importFrom(Stores.open(source.toString()), false);
        String copy = "b." + UUID.nameUUIDFromBytes(new byte[0]) + ".parquet";
        String line = "{'add':{'path':'%s','size':1,%s'stats':{'numRecords':2,'nullCount':{'n':2}}}}\n";
        String lines = line.formatted(
                        "imported",
                        "'root':'" + workspace.describe().definition().root() + "',")
                + line.formatted(copy, "")
                + line.formatted("own", "");
        workspace.withLedger(ledger -> {
            Table table = ledger.table(Workspace.TABLE);
            try (ChangeBuilder change = table.newChange()) {
                change.readJsonLines(
                        new ByteArrayInputStream(lines.replace('\'', '"').getBytes(UTF_8)));
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });

        assertThat(workspace.mendStatistics(source).files()).isEqualTo(2);

        assertThat(workspace.files().get("imported").get("stats")).hasToString("{\"numRecords\":2}");
        assertThat(workspace.files().get("imported").has("root")).isTrue();
        assertThat(workspace.files().get(copy).get("stats")).hasToString("{\"numRecords\":2}");
        assertThat(workspace.files().get("own").at("/stats/nullCount/n").asInt())
                .isEqualTo(2);
        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("commits of its own");
    }

    @Test
    void mendingDropsACountOfOnlyNullsThatTheColumnsOwnBoundsContradict() throws IOException {
        String stats = "{'numRecords':2,'nullCount':{'n':%d,'m':%d},'%s':{'n':7}}".replace("'", "\\'");
        String add = "{'add':{'path':'%s','size':1,'stats':'" + stats + "'}}";
        commit(1, METADATA.replace("}]", "},{'name':'m','type':'long'}]".replace("'", "\\'")));
        commit(
                2,
                add.formatted("low", 2, 1, "minValues"),
                add.formatted("high", 2, 1, "maxValues"),
                add.formatted("sound", 1, 2, "minValues"));
        workspace.importFrom(source);
        JsonNode sound = workspace.files().get("sound").get("stats");

        workspace.mendStatistics(source);

        for (String path : List.of("low", "high")) {
            assertThat(workspace.files().get(path).at("/stats/nullCount")).hasToString("{\"m\":1}");
        }
        assertThat(workspace.files().get("sound").get("stats")).isEqualTo(sound);
    }

    @Test
    void nothingIsEverWrittenUnderTheSource() {
        try (Workspace inside = new Workspace(source)) {
            assertThatThrownBy(() -> inside.importFrom(source)).hasMessageContaining("overlaps");
        }
        workspace.importFrom(source);

        assertThatThrownBy(() -> workspace.export(At.newest(), source.resolve("out")))
                .hasMessageContaining("unchanged");
        assertThat(source.toFile().list()).containsExactly("_delta_log");
    }

    @Test
    void nothingIsWrittenUnderASourceThatALinkHasReplaced() throws IOException {
        workspace.importFrom(source);
        Files.createSymbolicLink(source, Files.move(source, folder.resolve("moved")));

        assertThatThrownBy(() -> workspace.export(At.newest(), source.resolve("out")))
                .hasMessageContaining("unchanged");
    }

    @Test
    void anExportOfManyPartsImportsWithTheSameFiles(@TempDir Path elsewhere) throws IOException {
        commit(
                1,
                Stream.iterate(0, i -> i + 1)
                        .limit(140_000)
                        .map(i -> add("f" + i, i))
                        .toArray(String[]::new));
        workspace.importFrom(source);
        Files.move(source.resolve("_delta_log"), folder.resolve("old log"));
        Files.move(workspace.export().resolve("_delta_log"), source.resolve("_delta_log"));

        try (Workspace second = new Workspace(elsewhere)) {
            second.importFrom(source);

            assertThat(source.resolve("_delta_log").toFile().list())
                    .filteredOn(name -> name.endsWith(".parquet"))
                    .hasSize(2);
            assertThat(second.files()).hasSize(140_000).isEqualTo(workspace.files());
        }
    }

    @ParameterizedTest
    @CsvSource({"2026-10-25 02:30:00, occurs twice", "2026-03-29 02:30:00, does not occur"})
    void aPartitionTimeThatIsNotOneInstantInItsZoneIsRefused(String time, String cause) throws IOException {
        String columns = METADATA.replace("}]", "},{'name':'at','type':'timestamp'}]".replace("'", "\\'"));
        commit(
                1,
                columns.replace("[]", "['at']"),
                "{'add':{'path':'a','size':1,'partitionValues':{'at':'" + time + "'}}}");

        assertThatThrownBy(() -> workspace.importFrom(source, ZoneId.of("Europe/Oslo")))
                .hasMessageContainingAll(time, cause);
        assertThat(workspace.importFrom(source, ZoneId.of("+01:00")).liveFiles())
                .isOne();
    }

    @Test
    void anEmptyCommitFileIsDamage() throws IOException {
        Files.createFile(source.resolve("_delta_log/%020d.json".formatted(1)));
        commit(2, add("a", 1));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("1.json is empty");
    }

    @Test
    void anOvertakenImportReportsNoVersion() throws IOException {
        workspace.importFrom(source);
        commit(1, add("a", 1));
        AtomicBoolean isOvertaken = new AtomicBoolean();
        LongConsumer overtake = count -> {
            if (!isOvertaken.getAndSet(true)) {
                try (Workspace other = new Workspace(folder)) {
                    commit(2, add("b", 1));
                    other.importFrom(source);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };

        assertThatThrownBy(() -> workspace.importFrom(source, null, overtake)).hasMessageContaining("Another import");
        assertThat(workspace.files()).containsOnlyKeys("a", "b");
    }

    @Test
    void aLogFileThatIsRewrittenBetweenThePassesIsRefused() throws IOException {
        commit(1, add("a", 1), add("b", 1));
        commit(2, remove("a", 0));
        AtomicBoolean isRewritten = new AtomicBoolean();
        LongConsumer rewrite = count -> {
            try {
                if (!isRewritten.getAndSet(true)) {
                    commit(1, add("b", 1), add("a", 1));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };

        assertThatThrownBy(() -> workspace.importFrom(source, null, rewrite)).hasMessageContaining("was rewritten");
        workspace.importFrom(source);
        assertThat(workspace.files()).containsOnlyKeys("b");
    }

    @Test
    void aTableWithCommitsOfItsOwnFollowsDeltasCompactionsAndNothingElse() throws IOException {
        commit(1, add("a", 1), add("b", 1), add("c", 1), add("gone", 1));
        workspace.importFrom(source);
        commitToTable(add("own", 1), remove("gone", 0));
        compact(2, remove("a", 0), remove("b", 0), add("ab", 2));
        compact(3, add("gone", 1));
        compact(4, remove("ab", 0), remove("c", 0), add("abc", 3));
        commit(5);

        assertThat(workspace.importFrom(source).deltaVersion()).isEqualTo(5);

        assertThat(workspace.files()).containsOnlyKeys("abc", "own");
        assertThat(lastCommit().dataChange()).isFalse();
        assertThat(workspace.importFrom(source).adds()).isZero();
        commit(6, remove("abc", 0), add("late", 1));
        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("commits of its own");
    }

    @Test
    void compactionsAreFollowedUntilDeltasColumnsChange() throws IOException {
        commit(1, add("a", 1), add("b", 1));
        workspace.importFrom(source);
        commitToTable(add("own", 1));
        commit(2, METADATA);
        compact(3, remove("a", 0), remove("b", 0), add("ab", 2));

        workspace.importFrom(source);

        assertThat(workspace.files()).containsOnlyKeys("ab", "own");
        commit(4, METADATA.replace("long", "string"));
        compact(5, remove("ab", 0), add("other", 2));
        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("columns have changed");
    }

    @Test
    void aCompactionIsNotFollowedIfItCouldEmptyAColumnOfTheTables() throws IOException {
        commit(1, add("a", 1), add("b", 1));
        workspace.importFrom(source);
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE)
                .alter(new TableChange(List.of(Field.of("own", DataType.Primitive.LONG)), null)));
        compact(2, remove("a", 0), remove("b", 0), add("ab", 2));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("lack the table's column 'own'");
        assertThat(workspace.files()).containsOnlyKeys("a", "b");
    }

    @ParameterizedTest
    @CsvSource({"removed", "marked", "replaced"})
    void aCompactionOfAFileThatTheTableHasChangedIsNotFollowed(String how) throws IOException {
        commit(1, add("a", 1), add("b", 1));
        workspace.importFrom(source);
        if (how.equals("marked")) {
            workspace.withLedger(ledger -> ledger.table(Workspace.TABLE)
                    .alter(new TableChange(null, null, Map.of("deletionVectors", "true"))));
            commitToTable("{'add':{'path':'a','size':1,'stats':{'numRecords':2},'root':'%s','deletionVector':%s}}"
                    .formatted(
                            workspace.describe().root(),
                            Json.mapper().valueToTree(DeletedRows.toVector(RoaringBitmap.bitmapOf(0)))));
        } else {
            commitToTable(remove("a", 0));
        }
        if (how.equals("replaced")) {
            commitToTable(add("a", 1));
        }
        compact(2, remove("a", 0), remove("b", 0), add("ab", 2));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("has changed or removed");
        assertThat(workspace.files()).containsKey("b").doesNotContainKey("ab");
    }

    @ParameterizedTest
    @CsvSource({"oslo,true", "porto,false"})
    void aCompactionIsFollowedOnlyIfItsFilesAreStillInTheirPartition(String depot, boolean isFollowed)
            throws IOException {
        String file = "{'path':'%s','size':1,'partitionValues':{'depot':'%s'}";
        commit(
                1,
                METADATA.replace("'partitionColumns':[]", "'partitionColumns':['depot']")
                        .replace("}]}", "},{\\'name\\':\\'depot\\',\\'type\\':\\'string\\'}]}"),
                "{'add':" + file.formatted("a", "oslo") + "}}");
        workspace.importFrom(source);
        commitToTable("{'add':" + file.formatted("a", depot) + ",'root':'"
                + workspace.describe().root() + "'}}");
        compact(2, "{'remove':" + file.formatted("a", "oslo") + "}}", "{'add':" + file.formatted("b", "oslo") + "}}");

        if (isFollowed) {
            workspace.importFrom(source);
        } else {
            assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("has changed or removed");
        }

        assertThat(workspace.files()).containsOnlyKeys(isFollowed ? "b" : "a");
    }

    @Test
    void anImportedFileOutlastsDeltasVacuum() throws IOException {
        Path file = importFile(1, "day=1/a");
        importFile(2, "b");
        assertThat(planned("day=1/a")).isEqualTo(file.toRealPath());

        Files.delete(file);
        Files.delete(source.resolve("b"));

        assertThat(planned("day=1/a")).hasContent("1");
        assertThat(planned("b")).hasContent("1");
    }

    @Test
    void aPlanOutlastsDeltasVacuum() throws IOException {
        Path file = importFile(1, "a");
        String root = workspace.files().get("a").path("root").asText();
        String folder = SpareFolder.toRead(root, workspace.describe().location(), "a", 1, Stores::open);

        Files.delete(file);

        assertThat(Path.of(folder, "a")).hasContent("1");
    }

    @Test
    void soDoesAnExport() throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType("message m { optional int64 n; }");
        long size = ParquetOutput.write(
                Stores.open(source.toString()),
                "a",
                schema,
                Map.of(),
                1 << 20,
                rows -> rows.accept(new SimpleGroup(schema).append("n", 1L)));
        commit(1, add("a", size).replaceFirst(",'stats.*", "}}"));
        workspace.importFrom(source);

        Store export = Stores.open(workspace.export().toString());

        Files.delete(source.resolve("a"));
        List<Path> named = new ArrayList<>();
        for (LogFile part : LogFile.ofCheckpoint(export, new LogListing(export).checkpoint())) {
            part.read(
                    LogFile.Detail.FILES,
                    (kind, action) ->
                            named.add(Path.of(URI.create(action.path("path").asText()))));
        }
        assertThat(named).singleElement().satisfies(file -> assertThat(file).hasSize(size));
    }

    @Test
    void anotherImportLinksTheFilesThatAnEarlierReleaseImported() throws IOException {
        commit(1, add("a", 1));
        workspace.importFrom(source);
        Path file = Files.writeString(source.resolve("a"), "1");

        assertThat(workspace.importFrom(source).outlastsVacuum()).isTrue();
        Files.delete(file);

        assertThat(planned("a")).hasContent("1");
    }

    @Test
    void alsoIfItIsRefusedForDeltasLog() throws IOException {
        commit(1, add("a", 1));
        workspace.importFrom(source);
        Path file = Files.writeString(source.resolve("a"), "1");
        commit(2, METADATA.replace("long", "void"));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("void");
        Files.delete(file);

        assertThat(planned("a")).hasContent("1");
    }

    @Test
    void aSpareCanBeCommittedAsPlannedAndGoesWithItsExpiredRemoval() throws IOException {
        Files.delete(importFile(1, "a"));
        Path kept = importFile(2, "b");
        commitToTable("{'add':" + workspace.files().get("a") + "}", remove("b", 0));
        vacuum(false);
        assertThat(spare("b")).exists();

        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).alter(new TableChange(null, Duration.ZERO)));
        for (long end = System.nanoTime() + Duration.ofMinutes(1).toNanos();
                Files.exists(spare("b")) && System.nanoTime() < end; ) {
            vacuum(false);
        }

        assertThat(spare("b")).doesNotExist();
        assertThat(kept).exists();
        assertThat(planned("a")).hasContent("1");
    }

    @Test
    void aRefusedFirstImportKeepsNoLinks() throws IOException {
        Path file = Files.writeString(source.resolve("a"), "1");
        commit(1, add("a", 1), add("/elsewhere/b", 1));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("outside its folder");

        assertThat(Files.getAttribute(file, "unix:nlink")).isEqualTo(1);
    }

    @Test
    void aTableThatKeepsSparesNeedsNoneOfDeltasCompactedFiles() throws IOException {
        importFile(1, "a");
        Files.writeString(workspace.tableFolder().resolve("own"), "1");
        commitToTable(add("own", 1));
        Path compacted = Files.writeString(source.resolve("b"), "1");
        compact(2, remove("a", 0), add("b", 1));

        assertThat(workspace.importFrom(source).version()).isEqualTo(2);

        assertThat(workspace.files()).containsOnlyKeys("a", "own");
        assertThat(Files.getAttribute(compacted, "unix:nlink")).isEqualTo(1);
    }

    @Test
    void aCompactedFileIsNotLinkedIfTheTableDoesNotFollow() throws IOException {
        commit(1, add("a", 1), add("gone", 1));
        workspace.importFrom(source);
        commitToTable(remove("gone", 0));
        Path refused = Files.writeString(source.resolve("c"), "1");
        compact(2, remove("gone", 0), add("c", 1));

        assertThatThrownBy(() -> workspace.importFrom(source)).hasMessageContaining("would bring rows back");

        assertThat(Files.getAttribute(refused, "unix:nlink")).isEqualTo(1);
    }

    @Test
    void vacuumListsALinkThatIsAllThatIsLeftOfItsFile() throws IOException {
        Files.delete(importFile(1, "a"));
        importFile(2, "b");
        Map<String, JsonNode> entries = workspace.files();
        commitToTable(remove("a", 0), remove("b", 0));
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).alter(new TableChange(null, Duration.ZERO)));
        String link = workspace.tableFolder().relativize(spare("a")).toString();

        List<String> listed = List.of();
        for (long end = System.nanoTime() + Duration.ofSeconds(30).toNanos();
                listed.isEmpty() && System.nanoTime() < end; ) {
            listed = vacuum(true);
        }

        assertThat(listed).containsExactly(link);
        assertThat(spare("a")).exists();
        assertThat(vacuum(false)).containsExactly(link);
        assertThat(spare("a")).doesNotExist();
        assertThatThrownBy(() -> commitToTable("{'add':" + entries.get("a") + "}"))
                .hasMessageContaining("vacuum has deleted");
        assertThatThrownBy(() -> commitToTable("{'add':" + entries.get("b") + "}"))
                .hasMessageContaining("'b'");
    }

    private List<String> vacuum(boolean dryRun) {
        List<String> paths = new ArrayList<>();
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).vacuum().run(dryRun, paths::add));
        return paths;
    }

    private Path importFile(long version, String path) throws IOException {
        Path file = source.resolve(path);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "1");
        commit(version, add(path, 1));
        workspace.importFrom(source);
        return file;
    }

    private Path planned(String path) {
        return Path.of(workspace.files().get(path).path("root").asText(), path);
    }

    private Path spare(String path) {
        return workspace
                .tableFolder()
                .resolve(SpareRoot.folderFor(workspace.describe().root()))
                .resolve(path);
    }

    private void compact(long version, String... actions) throws IOException {
        commit(version, String.join("\n", actions).replace("{'path'", "{'dataChange':false,'path'"));
    }

    private void commitToTable(String... actions) {
        byte[] lines = (String.join("\n", actions) + "\n").replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        workspace.withLedger(
                ledger -> ledger.table(Workspace.TABLE).commitLines(lines, lines.length, CommitOptions.NONE));
    }

    private CommitInfo lastCommit() {
        return workspace.withLedger(ledger ->
                ledger.table(Workspace.TABLE).history(Long.MAX_VALUE, 1).get(0));
    }

    static String add(String path, long size) {
        return "{'add':{'path':'" + path + "','size':" + size
                + ",'stats':'{\\'nullCount\\':{\\'n\\':0},\\'minValues\\':{\\'n\\':" + size + "}}'}}";
    }

    static String remove(String path, long millis) {
        return "{'remove':{'path':'" + path + "','deletionTimestamp':" + millis + "}}";
    }

    private void commit(long version, String... actions) throws IOException {
        write("%020d.json".formatted(version), actions);
    }

    private void write(String name, String... actions) throws IOException {
        String text = "{'commitInfo':{}}\n" + String.join("\n", actions);
        Files.writeString(source.resolve("_delta_log").resolve(name), text.replace('\'', '"'));
    }

    private static String withSetting(String name, String value) {
        return METADATA.replace("'id':'one'", "'id':'one','configuration':{'" + name + "':'" + value + "'}");
    }
}
