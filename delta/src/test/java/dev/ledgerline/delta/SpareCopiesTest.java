package dev.ledgerline.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.backup.ContentCheck;
import dev.ledgerline.core.cache.FolderLook;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.importer.DeltaImport;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The spares of imported files, mostly where none can be linked. */
class SpareCopiesTest {
    @TempDir
    Path folder;

    private Store delta;
    private Store spares;
    private Workspace workspace;

    private void open(boolean deltaOnS3, boolean storeOnS3) {
        Store bucket = Stores.open(S3Server.shared().newLocation());
        Store directory = Stores.open(folder.toString());
        Store store = (storeOnS3 ? bucket : directory).under("store");
        delta = (deltaOnS3 ? bucket : directory).under("delta");
        spares = store.under(Workspace.TABLE).under(SpareRoot.folderFor(delta.location()));
        workspace = new Workspace(folder, store);
        commit(0, LogReplayTest.PROTOCOL, LogReplayTest.METADATA, add("day=1/a"), add("b"));
    }

    @AfterEach
    void close() {
        workspace.close();
    }

    @ParameterizedTest(name = "Delta on S3: {0}, store on S3: {1}")
    @CsvSource({"true,true", "true,false", "false,true"})
    void aCopyOutlastsDeltasVacuumAndGoesWithItsExpiredRemoval(boolean deltaOnS3, boolean storeOnS3) {
        open(deltaOnS3, storeOnS3);
        workspace.importFrom(delta, true);
        assertThat(rootOf("day=1/a")).isEqualTo(delta.location());

        delta.delete(List.of("day=1/a"));

        assertThat(read("day=1/a")).isEqualTo("day=1/a");
        assertThat(rootOf("b")).isEqualTo(delta.location());
        byte[] lines =
                ("{\"add\":" + workspace.files().get("day=1/a") + "}\n{\"remove\":{\"path\":\"b\"}}\n").getBytes(UTF_8);
        workspace.withLedger(
                ledger -> ledger.table(Workspace.TABLE).commitLines(lines, lines.length, CommitOptions.NONE));
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).alter(new TableChange(null, Duration.ZERO)));
        List<String> vacuumed = new ArrayList<>();
        for (long end = System.nanoTime() + Duration.ofMinutes(1).toNanos();
                vacuumed.isEmpty() && System.nanoTime() < end; ) {
            workspace.withLedger(
                    ledger -> ledger.table(Workspace.TABLE).vacuum().run(false, vacuumed::add));
        }
        assertThat(vacuumed).containsExactly(SpareRoot.folderFor(delta.location()) + "/b");
        assertThat(spares.list("", "", 9)).containsExactly("day=1/a");
        assertThat(delta.size("b")).isPositive();
    }

    @Test
    void beyondOneListingTheCopiesServeOnceDeltaMayHaveRemovedAFile() {
        open(true, true);
        IntStream.range(0, FolderLook.PAGE).parallel().forEach(i -> put("a" + i, "filler"));
        workspace.importFrom(delta, true);
        assertThat(rootOf("b")).isEqualTo(delta.location());

        commit(1, add("c"));
        assertThat(rootOf("b")).isEqualTo(spares.location());
        workspace.importFrom(delta, true);
        assertThat(rootOf("b")).isEqualTo(delta.location());

        commit(2, LogReplayTest.remove("b", 0), add("d"));
        workspace.importFrom(delta, true);
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).restore(1, CommitOptions.NONE));
        delta.delete(List.of("b"));
        assertThat(read("b")).isEqualTo("b");
    }

    @ParameterizedTest(name = "Delta on S3: {0}, store on S3: {1}")
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aCommitUnderTheRootNeedsItsSpare(boolean deltaOnS3, boolean storeOnS3) {
        open(deltaOnS3, storeOnS3);
        workspace.importFrom(delta, true);
        commit(1, add("z"));

        assertThatThrownBy(() -> commitUnderRoot("b", "z")).hasMessageContainingAll("'z'", "no link to it or copy");

        commitUnderRoot("b");
        assertThat(workspace.files()).containsOnlyKeys("b", "day=1/a");
    }

    @Test
    void soDoesOneToATableThatWasImportedEmpty() {
        open(true, true);
        commit(0, LogReplayTest.PROTOCOL, LogReplayTest.METADATA);
        workspace.importFrom(delta, true);

        assertThatThrownBy(() -> commitUnderRoot("b")).hasMessageContaining("no link to it or copy");
    }

    @Test
    void aLogWithoutDataFilesIsImportedAsEntriesAlone() {
        open(true, true);
        commit(0, LogReplayTest.PROTOCOL, LogReplayTest.METADATA);
        delta.delete(List.of("b", "day=1/a"));
        workspace.importFrom(delta, true);
        commit(1, LogReplayTest.add("c", 1));

        assertThat(workspace.importFrom(delta, true).outlastsVacuum()).isFalse();

        commit(2, LogReplayTest.remove("c", 0));
        workspace.importFrom(delta, true);
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).restore(2, CommitOptions.NONE));
        commitUnderRoot("d");
        assertThat(workspace.files()).containsOnlyKeys("c", "d");
    }

    @Test
    void anEarlierReleasesTableKeepsItsSparesAndTheNextImportAddsThoseThatItLacks() {
        open(true, true);
        for (Store filled : List.of(delta, spares)) {
            IntStream.range(0, FolderLook.PAGE).parallel().forEach(i -> filled.put("a" + i, ByteBuffer.allocate(1)));
        }
        workspace.importFrom(delta, false);
        commit(1, add("y"), add("z"));
        commitUnderRoot("z");
        Store table = Stores.open(workspace.describe().location());
        List.of("b", "day=1/a").forEach(path -> spares.put(path, ByteBuffer.wrap(path.getBytes(UTF_8))));
        table.put("_ledgerline/imports-linked", ByteBuffer.allocate(0));
        table.put("_ledgerline/imports-lack/z", ByteBuffer.allocate(0));

        delta.delete(List.of("b"));
        put("b", "B");
        assertThat(read("b")).isEqualTo("b");
        assertThat(read("z")).isEqualTo("z");
        assertThatThrownBy(() -> commitUnderRoot("y")).hasMessageContaining("no link to it or copy");

        assertThatThrownBy(() -> workspace.importFrom(delta, true)).hasMessageContaining("commits of its own");
        delta.delete(List.of("b", "z"));
        assertThat(read("b")).isEqualTo("b");
        assertThat(read("z")).isEqualTo("z");
    }

    @Test
    void anEarlierReleasesMarkDoesNotStopTheCopying() {
        open(true, true);
        workspace.importFrom(delta, false);
        Stores.open(workspace.describe().location()).put("_ledgerline/imports-linked", ByteBuffer.allocate(0));

        workspace.importFrom(delta, true);

        delta.delete(List.of("b"));
        assertThat(read("b")).isEqualTo("b");
    }

    @ParameterizedTest(name = "Delta on S3: {0}, store on S3: {1}")
    @CsvSource({"true,true", "true,false"})
    void anImportStartsAgainIfDeltasVacuumTakesAFile(boolean deltaOnS3, boolean storeOnS3) {
        open(deltaOnS3, storeOnS3);

        DeltaImport.Result result = importBeside(() -> {
            commit(1, LogReplayTest.remove("b", 0), LogReplayTest.remove("day=1/a", 0), add("c"));
            delta.delete(List.of("b", "day=1/a"));
        });

        assertThat(result.deltaVersion()).isEqualTo(1);
        assertThat(workspace.describe().location()).endsWith("/store/" + Workspace.TABLE);
        delta.delete(List.of("c"));
        assertThat(workspace.files()).containsOnlyKeys("c");
        assertThat(read("c")).isEqualTo("c");
    }

    @Test
    void andIfASpareGoesBeforeItsCommit() {
        open(false, false);
        workspace.importFrom(delta, true);
        commit(1, add("c"));

        importBeside(() -> spares.delete(List.of("c")));

        delta.delete(List.of("c"));
        assertThat(read("c")).isEqualTo("c");
    }

    /** Runs {@code once} when the import has sorted its first actions. */
    private DeltaImport.Result importBeside(Runnable once) {
        AtomicBoolean hasRun = new AtomicBoolean();
        return workspace.importFrom(delta, true, count -> {
            if (count > 0 && !hasRun.getAndSet(true)) {
                once.run();
            }
        });
    }

    @Test
    void aTableDoesNotBeginToKeepSparesBehindACommitWithoutOne() {
        open(true, true);
        long spared = workspace.importFrom(delta, false).version();
        commitUnderRoot("z");

        assertThatThrownBy(() -> workspace.withLedger(ledger -> {
                    ledger.table(Workspace.TABLE).keepSpares(spared);
                    return true;
                }))
                .hasMessageContaining("'z'");
    }

    @Test
    void aTableThatKeepsSparesGetsItsCopiesWhateverTheOption() {
        open(true, true);
        workspace.importFrom(delta, true);
        commit(1, add("c"));

        assertThat(workspace.importFrom(delta, false).outlastsVacuum()).isTrue();

        assertThat(spares.list("", "", 9)).contains("c");
    }

    @ParameterizedTest(name = "keeps spares since: {0}")
    @CsvSource({"false", "true"})
    void aRestoreNeedsTheImportedFilesThatItBringsBack(boolean keepsSpares) {
        open(true, true);
        workspace.importFrom(delta, false);
        commit(1, LogReplayTest.remove("b", 0));
        workspace.importFrom(delta, false);
        delta.delete(List.of("b"));
        assertThat(workspace.importFrom(delta, keepsSpares).outlastsVacuum()).isEqualTo(keepsSpares);

        assertThatThrownBy(() -> workspace.withLedger(
                        ledger -> ledger.table(Workspace.TABLE).restore(1, CommitOptions.NONE)))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.VERSION_EXPIRED))
                .hasMessageContaining("imported file b");

        put("b", "b");
        spares.put("b", ByteBuffer.allocate(1));
        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).restore(1, CommitOptions.NONE));
        assertThat(read("b")).isEqualTo("b");
    }

    @Test
    void aTableThatHasLostFilesFollowsTheirCompactionAndThenKeepsSpares() {
        open(true, true);
        workspace.importFrom(delta, false);
        commitUnderRoot("day=1/a");
        commit(1, (LogReplayTest.remove("b", 0) + "\n" + add("c")).replace("{'path'", "{'dataChange':false,'path'"));
        delta.delete(List.of("b"));

        assertThat(workspace.importFrom(delta, true).outlastsVacuum()).isTrue();

        assertThat(workspace.files()).containsOnlyKeys("c", "day=1/a");
        assertThat(spares.list("", "", 9)).containsExactly("c", "day=1/a");
    }

    @Test
    void aPathThatDeltaUsesAgainIsCopiedAgainHoweverOldItsFile() throws IOException {
        open(false, true);
        workspace.importFrom(delta, true);
        commit(1, LogReplayTest.remove("b", 0));
        commit(2, add("b"));
        Files.writeString(Path.of(delta.location(), "b"), "B");
        Files.setLastModifiedTime(Path.of(delta.location(), "b"), FileTime.fromMillis(0));

        workspace.importFrom(delta, true);

        delta.delete(List.of("b"));
        assertThat(read("b")).isEqualTo("B");
    }

    @Test
    void aBackupOutlastsDeltasVacuum() {
        open(true, true);
        put("large", "x".repeat(2 << 20));
        commit(1, LogReplayTest.add("large", 2 << 20));
        workspace.importFrom(delta, true);
        ContentCheck vacuum = (name, size, modificationTime, bytes) -> {
            delta.delete(List.of("b", "day=1/a", "large"));
            return bytes;
        };

        assertThat(workspace.backUp(vacuum).copiedFiles()).isEqualTo(3);
    }

    private void commitUnderRoot(String... paths) {
        byte[] lines = Stream.of(paths)
                .map(path -> "{\"add\":{\"path\":\"%s\",\"size\":%d,\"root\":\"%s\"}}\n"
                        .formatted(path, path.length(), delta.location()))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        workspace.withLedger(
                ledger -> ledger.table(Workspace.TABLE).commitLines(lines, lines.length, CommitOptions.NONE));
    }

    @ParameterizedTest(name = "Delta on S3: {0}, store on S3: {1}")
    @CsvSource({"true,true", "true,false", "false,true"})
    void aPathThatDeltaUsesAgainIsCopiedAgain(boolean deltaOnS3, boolean storeOnS3) {
        open(deltaOnS3, storeOnS3);
        workspace.importFrom(delta, true);
        commit(1, LogReplayTest.remove("b", 0));
        commit(2, add("b"));
        delta.delete(List.of("b"));
        put("b", "B");

        workspace.importFrom(delta, true);

        delta.delete(List.of("b"));
        assertThat(read("b")).isEqualTo("B");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aRepeatedImportMakesUpForTheNoteThatDeltaHasRemovedNothing(boolean hasRemoved) {
        open(true, true);
        IntStream.range(0, FolderLook.PAGE).parallel().forEach(i -> put("a" + i, "filler"));
        workspace.importFrom(delta, true);
        commit(1, hasRemoved ? LogReplayTest.remove("day=1/a", 0) : add("c"));
        workspace.importFrom(delta, true);
        Store notes = Stores.open(workspace.describe().location()).under("_ledgerline/imports-intact");
        notes.delete(notes.list("", "", 9));

        workspace.importFrom(delta, true);

        assertThat(rootOf("b")).isEqualTo((hasRemoved ? spares : delta).location());
    }

    @Test
    void vacuumRemovesAHalfWrittenCopy() throws IOException {
        open(true, false);
        workspace.importFrom(delta, true);
        Path half = Files.createFile(Path.of(spares.location(), "day=1", Names.TEMPORARY + "1"));
        Files.setLastModifiedTime(half, FileTime.fromMillis(0));

        workspace.withLedger(ledger -> ledger.table(Workspace.TABLE).vacuum().run(false, path -> {}));

        assertThat(half).doesNotExist();
        assertThat(spares.list("", "", 9)).containsExactly("b", "day=1/a");
    }

    @Test
    void anEntryWithoutAFileIsImportedOnlyWithoutSpares() {
        open(true, true);
        delta.delete(List.of("b"));

        assertThatThrownBy(() -> workspace.importFrom(delta, true)).hasMessageContaining("/b, which is missing");
        assertThat(workspace.importFrom(delta, false).outlastsVacuum()).isFalse();

        assertThat(rootOf("b")).isEqualTo(delta.location());
    }

    @Test
    void aLaterImportMakesUpForMissingCopiesAlsoOfOlderVersions() {
        open(true, true);
        assertThat(workspace.importFrom(delta, false).outlastsVacuum()).isFalse();
        assertThat(workspace.importFrom(delta, false).outlastsVacuum()).isFalse();
        commit(1, LogReplayTest.remove("b", 0), add("c"));
        workspace.importFrom(delta, false);
        assertThat(spares.list("", "", 9)).isEmpty();

        assertThat(workspace.importFrom(delta, true).outlastsVacuum()).isTrue();

        assertThat(spares.list("", "", 9)).containsExactly("b", "c", "day=1/a");
    }

    private String rootOf(String path) {
        return workspace.files().get(path).path("root").asText();
    }

    private String read(String path) {
        byte[] content = Stores.open(rootOf(path)).read(path);
        assertThat(content).as("the planned file").isNotNull();
        return new String(content, UTF_8);
    }

    private String add(String path) {
        put(path, path);
        return LogReplayTest.add(path, path.length());
    }

    private void commit(long version, String... actions) {
        put(
                "_delta_log/%020d.json".formatted(version),
                String.join("\n", actions).replace('\'', '"'));
    }

    private void put(String name, String content) {
        delta.put(name, ByteBuffer.wrap(content.getBytes(UTF_8)));
    }
}
