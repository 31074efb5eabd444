package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Model.Edit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a real directory, nothing of a loaded table reaches the backup that takes its folder's place. */
class ReplacedFolderTest {
    private final TestResources resources = TestResources.inline(96 << 20);
    private Path folder;
    private Store store;
    private Ledger serving;

    @BeforeEach
    void backUpWithHardLinksAndGoOn(@TempDir Path temporary) throws IOException {
        folder = temporary;
        store = Stores.open(folder.toString(), resources.resources());
        try (Ledger first = open()) {
            first.create(NAME, TableFixture.DEFINITION);
            commit(first, "kept");
        }
        for (Path path : tree(NAME)) {
            Path copy = folder.resolve(".backup").resolve(folder.resolve(NAME).relativize(path));
            if (Files.isDirectory(path)) {
                Files.createDirectories(copy);
            } else {
                Files.createLink(copy, path);
            }
        }
        serving = open();
        commit(serving, "undone-1");
        commit(serving, "undone-2");
    }

    @AfterEach
    void close() {
        serving.close();
        resources.close();
    }

    @Test
    void aReadStopsTheTable() {
        swap();

        assertStopped(() -> version(serving));
        try (Ledger restarted = open()) {
            assertStopped(() -> version(restarted));
        }
    }

    @Test
    void noCommitLandsBehindAHole() throws IOException {
        swap();
        List<Path> before = slots();

        assertStopped(() -> commit(serving, "late"));

        assertThat(slots()).isEqualTo(before);
    }

    @Test
    void aCheckpointThatIsUnderWayLeavesNoRoot() {
        TableLog log = serving.table(NAME).log();
        TableState state = log.current();
        swap();

        assertStopped(() -> log.roots().write(state));

        assertThat(log.roots().newestFirst()).isEmpty();
    }

    @Test
    void aFolderThatIsMovedAwayIsNotMadeAgainAndServedOnceItIsBack() throws IOException {
        Files.move(folder.resolve(NAME), folder.resolve(".aside"));
        assertStopped(() -> commit(serving, "meanwhile"));
        assertStopped(() -> version(serving));

        Files.move(folder.resolve(".aside"), folder.resolve(NAME));

        assertThat(commit(serving, "after")).isEqualTo(4);
    }

    @Test
    void aCopyWithTheSameLogTakesNoCommitOfAFileThatItLacks() throws IOException {
        swapInACopyWithoutOneFile();

        assertRefused(ErrorCode.CONFLICT, () -> commit(serving, "own")).hasMessageContaining("replaced");

        storeFiles("own");
        assertThat(commit(serving, "own")).isEqualTo(4);
    }

    @Test
    void norDoesOneThatCameWhileTheTableWasClosed() throws IOException {
        serving.close();
        swapInACopyWithoutOneFile();
        serving = open();

        assertRefused(ErrorCode.CONFLICT, () -> commit(serving, "own")).hasMessageContaining("replaced");
        storeFiles("own");
        assertThat(commit(serving, "own")).isEqualTo(4);
    }

    private void swapInACopyWithoutOneFile() throws IOException {
        storeFiles("kept", "undone-1", "undone-2");
        for (Path path : tree(NAME)) {
            Files.copy(
                    path, folder.resolve(".copy").resolve(folder.resolve(NAME).relativize(path)));
        }
        storeFiles("own");
        Files.move(folder.resolve(NAME), folder.resolve(".aside"));
        Files.move(folder.resolve(".copy"), folder.resolve(NAME));
    }

    /** That is all which {@code rsync --delete} does to a folder with the same log. */
    @Test
    void aFileThatIsDeletedBeforeItsCommitIsMissed() throws IOException {
        storeFiles("kept", "undone-1", "undone-2", "own");
        Files.delete(folder.resolve(NAME).resolve("own"));

        Throwable refusal = catchThrowable(() -> commit(serving, "own"));
        assertThat(refusal).as("the refusal of a deleted file").isNotNull();
        assertThat(refusal).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    }

    @Test
    void newPermissionsDisturbNothing() throws IOException {
        for (Path path : tree(NAME)) {
            Files.setPosixFilePermissions(path, Files.getPosixFilePermissions(path));
        }
        TableLog log = serving.table(NAME).log();
        log.log().forget(0, log.head().peek().slot());

        assertThat(commit(serving, "next")).isEqualTo(4);
        serving.table(NAME).checkpoint(false);
        assertThat(version(serving)).isEqualTo(4);
    }

    private static void assertStopped(ThrowingCallable request) {
        assertRefused(ErrorCode.CORRUPT, request).hasMessageContaining("recover");
    }

    private List<Path> slots() throws IOException {
        return tree(TableFixture.logFolder(store) + "log");
    }

    private void storeFiles(String... paths) {
        Stream.of(paths).forEach(path -> store.create(NAME + "/" + path, ByteBuffer.allocate(1)));
    }

    private Ledger open() {
        return Ledger.embedded(store, resources.resources());
    }

    private static long commit(Ledger ledger, String path) {
        return TableFixture.commit(ledger.table(NAME), Edit.add(path, 1), true, CommitOptions.NONE);
    }

    private static long version(Ledger ledger) {
        return ledger.table(NAME).describe(At.newest()).version();
    }

    private List<Path> tree(String name) throws IOException {
        try (Stream<Path> paths = Files.walk(folder.resolve(name))) {
            return paths.toList();
        }
    }

    private void swap() {
        try {
            Files.move(folder.resolve(NAME), folder.resolve(".aside"));
            Files.move(folder.resolve(".backup"), folder.resolve(NAME));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
