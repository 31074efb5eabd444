package dev.ledgerline.core.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WrittenFolderTest {
    private final FaultyStore store = new FaultyStore();
    private final WrittenFolder folder = new WrittenFolder(store);

    @Test
    void aFileThatIsGoneStopsTheCommitAndItsConfirmation() {
        WrittenFolder.Paths written = written(50, 1);
        folder.requireHolds(written);

        store.delete(List.of("file-17"));

        assertThatThrownBy(() -> folder.requireHolds(written))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT))
                .hasMessageContaining("file-17");
        assertThatThrownBy(() -> folder.requireStillHolds(written))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    }

    @Test
    void aLargeWriteLooksAtASampleUntilANoteIsGone() {
        WrittenFolder.Paths written = written(5000, 500);
        List<StoreStep> steps = store.recordSteps();
        folder.requireHolds(written);
        assertThat(steps.stream().filter(Kind.READ.of(""))).hasSizeLessThan(150);

        store.delete(List.of("note-0", "file-4001"));

        assertThatThrownBy(() -> folder.requireHolds(written)).hasMessageContaining("file-4001");
    }

    @Test
    void aFailedLookStopsAnAttemptButDeniesNoConfirmedCommit() {
        WrittenFolder.Paths written = written(1, 1);
        store.failAlways(Kind.READ.of("file"));

        assertThatThrownBy(() -> folder.requireHolds(written)).hasMessageContaining("was not sent");
        assertThatCode(() -> folder.requireStillHolds(written)).doesNotThrowAnyException();
    }

    @Test
    void aGuardVouchesOnlyForFilesThatItHasAllFoundAndLooksAgainForARetry() {
        WrittenFolder.Paths written = written(64, 1);
        WrittenFolder.Guard guard = folder.guard(written);
        assertThat(guard.seesAll()).isTrue();
        List<StoreStep> steps = store.recordSteps();
        guard.beforeAttempt().run();
        assertThat(steps).isEmpty();

        store.delete(List.of("file-17"));

        assertThatThrownBy(guard.beforeAttempt()::run).hasMessageContaining("file-17");
        assertThat(folder.guard(written).seesAll()).isFalse();
        assertThatThrownBy(folder.guard(written).beforeAttempt()::run).hasMessageContaining("file-17");
        assertThat(folder.guard(written(65, 1)).seesAll()).isFalse();
        store.failAlways(Kind.READ.of("file"));
        assertThat(folder.guard(written(1, 1)).seesAll()).isFalse();
    }

    private WrittenFolder.Paths written(int files, int notes) {
        return new WrittenFolder.Paths(stored("file-", files)::forEach, stored("note-", notes));
    }

    private List<String> stored(String prefix, int count) {
        List<String> names = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
        names.forEach(name -> store.create(name, ByteBuffer.allocate(1)));
        return names;
    }
}
