package dev.ledgerline.core.format;

import static dev.ledgerline.core.format.SampleHistory.NEWEST;
import static dev.ledgerline.core.format.SampleHistory.OLDEST;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.catalog.FormatMark;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Merges;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.verify.Inspector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every release opens the tables that earlier ones wrote. An archive is never changed: a new format adds its own. */
class StoredTablesTest {
    private static final Path ARCHIVES = Path.of("src/test/resources/formats");
    private static final Path RELEASE_03 = ARCHIVES.resolve("2-release-0.3.zip");

    static Stream<Named<MemoryStore>> tables() throws IOException {
        try (Stream<Path> archives = Files.list(ARCHIVES)) {
            List<Named<MemoryStore>> tables = archives.map(
                            archive -> Named.of(archive.getFileName().toString(), SampleTable.unzip(archive)))
                    .toList();
            assertThat(tables).isNotEmpty();
            return tables.stream();
        }
    }

    /** Leaves {@code target/sample-table.zip}, which is the archive to add when the format has changed. */
    @Test
    void theSampleThatThisReleaseWritesHasEveryKindOfObject() throws IOException {
        MemoryStore store = SampleTable.write();
        SampleTable.zip(store, Path.of("target/sample-table.zip"));

        List<String> printed = new ArrayList<>();
        store.names().forEach(name -> Inspector.describe(store, name, 0, printed::add));
        assertThat(String.join(" ", store.names()))
                .contains("_catalog/t/", "/checkpoints/", "/floor/", ".manifest", ".dead", ".plan", ".result-0");
        assertThat(String.join(" ", printed))
                .contains("FilesRewritten", "RecordsRewritten", "KeysSaved", "CleanupAnnounced", "Claimed", "Resigned");
        assertEveryVersion(store);
    }

    @ParameterizedTest
    @MethodSource("tables")
    void everyRetainedVersionHasTheFilesAndStatisticsThatWereCommitted(MemoryStore store) {
        assertEveryVersion(store);
    }

    @ParameterizedTest
    @MethodSource("tables")
    void theLogAloneLeadsFromTheOldestRootToTheSameAnswers(MemoryStore store) {
        List<String> roots = store.list(TableFixture.logFolder(store) + "checkpoints/", "", 1000);
        store.delete(roots.subList(0, roots.size() - 1));

        assertEveryVersion(store);
    }

    @ParameterizedTest
    @MethodSource("tables")
    void theStoredBoundsPruneAsTheyDid(MemoryStore store) {
        try (SampleTable sample = SampleTable.open(store)) {
            assertThat(sample.plan(NEWEST, "id = 1001 AND depot = 'Oslo'"))
                    .containsExactlyElementsOf(linesAt(NEWEST).stream()
                            .filter(line -> line.contains("Oslo"))
                            .filter(line -> line.contains("{\"id\":1001,") || !line.contains("stats"))
                            .toList())
                    .contains(SampleHistory.add(1001));
        }
    }

    @ParameterizedTest
    @MethodSource("tables")
    void theTableRemembersItsSchemaRecordsEpochsAndKeys(MemoryStore store) {
        try (SampleTable sample = SampleTable.open(store)) {
            TableInfo info = sample.table().describe(At.newest());
            long removals = IntStream.rangeClosed(OLDEST + 1, NEWEST)
                    .mapToLong(version -> SampleHistory.filesAt(version - 1).keySet().stream()
                            .filter(Predicate.not(SampleHistory.filesAt(version)::containsKey))
                            .count())
                    .sum();

            assertThat(info.version()).isEqualTo(NEWEST);
            assertThat(info.lastCheckpoint()).isEqualTo(NEWEST / 4 * 4);
            assertThat(info.removalRecords()).isEqualTo(removals);
            assertThat(info.epochs()).containsEntry("stream", 7L);
            assertThat(info.definition().schema())
                    .containsAll(SampleHistory.DEFINITION.schema())
                    .hasSize(SampleHistory.DEFINITION.schema().size() + 1);
            for (int version : List.of(OLDEST + 1, SampleHistory.ADDS_COLUMN, SampleHistory.RESTORE, NEWEST)) {
                assertThat(sample.commit(version)).isEqualTo(version);
            }
        }
    }

    @Test
    void aRepeatOfFormatThreeIsKnownThoughItHasAPrivateFieldNamedCrc32c() {
        byte[] body = String.join("\n", SampleHistory.lines(NEWEST))
                .replace("{\"add\":{", "{\"add\":{\"crc32c\":5,")
                .getBytes(StandardCharsets.UTF_8);
        CommitOptions options = CommitOptions.NONE.withIdempotencyKey("key " + NEWEST);
        try (SampleTable sample = SampleTable.open(SampleTable.unzip(ARCHIVES.resolve("3.zip")))) {
            assertThat(sample.table()
                            .beginCommit(body, body.length, options)
                            .finish()
                            .version())
                    .isEqualTo(NEWEST);
        }
    }

    @ParameterizedTest
    @MethodSource("tables")
    void theOpenMergeCommitsAndTheTableGoesOn(MemoryStore store) {
        try (SampleTable sample = SampleTable.open(store)) {
            Merges merges = sample.table().merges();
            MergeInfo merge = merges.list().get(0);
            assertThat(merge.missingTasks()).containsExactly(1);
            assertThat(
                            Stream.of(merges.task(merge.id(), 0), merges.task(merge.id(), 1))
                                    .flatMap(task -> sample
                                            .plan(
                                                    task.view(),
                                                    Condition.parse(task.where(), task.columns()),
                                                    task.range())
                                            .stream()))
                    .containsExactlyInAnyOrderElementsOf(linesAt(NEWEST).stream()
                            .filter(line -> line.contains("\"day\":\"2026-12-02\""))
                            .toList());

            sample.putResult(merge.id(), 1, List.of(SampleHistory.remove(SampleHistory.path(1001))));
            assertThat(merges.commit(merge.id())).isEqualTo(NEWEST + 1);
            sample.table().checkpoint(true);

            List<String> expected = new ArrayList<>(linesAt(NEWEST));
            expected.remove(SampleHistory.add(1001));
            expected.add(SampleHistory.add(SampleTable.MERGED_FILE));
            assertThat(sample.plan(NEWEST + 1, "TRUE"))
                    .isEqualTo(expected.stream().sorted().toList());
            assertThat(sample.table().verify().problems()).isEmpty();
        }
    }

    /** No earlier release reads that fence, so none serves the table or takes it back. */
    @ParameterizedTest
    @MethodSource("tables")
    void theFirstTakeoverWritesAFenceOfFormat4UnlessTheStoreHasFormat5(MemoryStore store) {
        int format = store.names().contains("_catalog/_format-5") ? 5 : 4;
        List<String> before = store.names();
        try (SampleTable sample = SampleTable.open(store)) {
            TableFixture.takeOver(sample.table());

            assertThat(store.names())
                    .filteredOn(name -> name.endsWith("/fence") && !before.contains(name))
                    .extracting(name -> Envelope.formatOf(store.read(name)))
                    .containsExactly(format);
        }
    }

    @ParameterizedTest
    @MethodSource("tables")
    void inASwitchedStoreTheTableGoesOnInFormat5(MemoryStore store) {
        new FormatMark(store).create();
        try (SampleTable sample = SampleTable.open(store)) {
            Merges merges = sample.table().merges();
            String merge = merges.list().get(0).id();
            sample.putResult(merge, 1, List.of());
            assertThat(merges.commit(merge)).isEqualTo(NEWEST + 1);
        }

        try (SampleTable later = SampleTable.open(store)) {
            assertThat(TableFixture.logOf(later.table()).current().format()).isEqualTo(5);
            assertThat(later.plan(NEWEST, "TRUE")).isEqualTo(linesAt(NEWEST));
            assertThat(later.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void theObjectsOfRelease03StillNameTheirLog() {
        MemoryStore store = SampleTable.unzip(RELEASE_03);

        for (String folder : List.of("log/", "checkpoints/", "floor/")) {
            assertThat(store.list(
                            "t/_ledgerline/" + folder, "t/_ledgerline/" + folder + "000000000000/000000000000", 1000))
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(Envelope.originIn(store.read(name)))
                            .isEqualTo(Envelope.SLOT
                                    .read(store, "t/_ledgerline/" + TableFixture.firstTermSlot(0), Slot.class)
                                    .term()));
        }
    }

    @Test
    void aPathThatFormat1HasVacuumedNeedsItsFileWhateverItsDate() {
        MemoryStore store = SampleTable.unzip(Path.of("src/test/resources/formats/1.zip"));
        SampleHistory.filesAt(NEWEST).keySet().forEach(path -> store.create("t/" + path, ByteBuffer.allocate(100)));
        try (SampleTable sample = SampleTable.open(store)) {
            assertRefused(ErrorCode.CONFLICT, () -> sample.add(SampleTable.VACUUMED_FILE, 1))
                    .hasMessageContaining("has no file");
            assertRefused(ErrorCode.CONFLICT, () -> sample.add(SampleTable.VACUUMED_FILE))
                    .hasMessageContaining("has no file");

            store.create("t/" + SampleHistory.path(SampleTable.VACUUMED_FILE));
            assertThat(sample.add(SampleTable.VACUUMED_FILE, 1)).isEqualTo(NEWEST + 1);
        }
    }

    @Test
    void anEntryOldEnoughForFormat1ToHaveVacuumedNeedsItsFileInAnExemptTableToo() {
        MemoryStore store = SampleTable.unzip(Path.of("src/test/resources/formats/1.zip"));
        SampleHistory.filesAt(NEWEST).keySet().forEach(path -> store.create("t/" + path));
        try (SampleTable sample = SampleTable.open(store)) {
            sample.table()
                    .alter(
                            new TableChange(List.of(), null, Map.of(TableProperties.REQUIRE_FILES, "false")),
                            CommitOptions.NONE);

            assertRefused(ErrorCode.CONFLICT, () -> sample.add(SampleTable.VACUUMED_FILE, 1))
                    .hasMessageContaining("earlier release's vacuum");
            assertThat(sample.add(9999, Instant.parse("2100-01-01T00:00:00Z").toEpochMilli()))
                    .isEqualTo(NEWEST + 2);
        }
    }

    @Test
    void theTombstoneOfRelease03StillKeepsADeletedFileOut() {
        MemoryStore store = SampleTable.unzip(RELEASE_03);
        try (SampleTable sample = SampleTable.open(store)) {
            assertThat(sample.table().verify().problems()).isEmpty();

            assertRefused(ErrorCode.CONFLICT, () -> sample.add(SampleTable.VACUUMED_FILE))
                    .hasMessageContaining("vacuum has deleted");

            store.create("t/" + SampleHistory.path(SampleTable.VACUUMED_FILE));
            assertThat(sample.add(SampleTable.VACUUMED_FILE)).isEqualTo(NEWEST + 1);
        }
    }

    private static void assertEveryVersion(MemoryStore store) {
        try (SampleTable sample = SampleTable.open(store)) {
            for (int version = OLDEST; version <= NEWEST; version++) {
                assertThat(sample.plan(version, "TRUE"))
                        .as("version %d", version)
                        .isEqualTo(linesAt(version));
            }
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> sample.plan(OLDEST - 1, "TRUE"));
        }
    }

    static List<String> linesAt(int version) {
        return SampleHistory.filesAt(version).values().stream().sorted().toList();
    }
}
