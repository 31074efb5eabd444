package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.table.Model.Edit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
    void aReadFindsTheBackup() {
        swap();

        assertRefused(ErrorCode.BUSY, () -> version(serving));

        assertGoesOnFromTheBackup();
    }

    @Test
    void noCommitLandsBehindAHole() {
        swap();

        assertThatThrownBy(() -> commit(serving, "late")).isInstanceOf(LedgerlineException.class);

        assertGoesOnFromTheBackup();
    }

    @Test
    void aCheckpointThatIsUnderWayLeavesNoRoot() {
        TableLog log = serving.table(NAME).log();
        TableState state = log.current();
        swap();

        assertRefused(ErrorCode.BUSY, () -> log.roots().write(state));

        assertGoesOnFromTheBackup();
    }

    @Test
    void norAfterARestoreInPlace() throws IOException {
        TableLog log = serving.table(NAME).log();
        TableState state = log.current();
        for (Path path : tree(NAME)) {
            if (Files.notExists(
                    folder.resolve(".backup").resolve(folder.resolve(NAME).relativize(path)))) {
                Files.delete(path);
            }
        }

        assertRefused(ErrorCode.CORRUPT, () -> log.roots().write(state));

        serving.close();
        serving = open();
        assertGoesOnFromTheBackup();
    }

    @Test
    void norDoesAWriteThatWasHeldUpAfterItsCheck() {
        Store table = store.under(NAME);

        assertThatThrownBy(() -> table.createGuarded("_ledgerline/late", ByteBuffer.allocate(1), this::swap))
                .isInstanceOf(StoreException.class);

        assertThat(table.size("_ledgerline/late")).isNegative();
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

    private void assertGoesOnFromTheBackup() {
        assertThat(version(serving)).isEqualTo(1);
        assertThat(commit(serving, "after")).isEqualTo(2);
        try (Ledger fresh = open()) {
            assertThat(version(fresh)).isEqualTo(2);
            assertThat(fresh.table(NAME).verify().problems()).isEmpty();
        }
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
