package dev.ledgerline.core.vacuum;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class WrittenFolderTest {
    private final MemoryStore objects = new MemoryStore();
    private String failingCall = "";
    private final Store store = (Store)
            Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, (self, call, args) -> {
                if (call.getName().equals(failingCall)) {
                    throw new StoreException("Input/output error");
                }
                return call.invoke(objects, args);
            });

    private List<String> stored() {
        objects.create("file", ByteBuffer.allocate(1));
        return List.of("file");
    }

    @Test
    void committedFilesMayGoAtOnce() {
        WrittenFolder folder = new WrittenFolder(objects);
        List<String> paths = stored();

        objects.delete(paths);

        assertThatCode(() -> folder.requireStillHolds(paths::forEach)).doesNotThrowAnyException();
    }

    @Test
    void aFailedLookDeniesNoConfirmedCommit() {
        WrittenFolder folder = new WrittenFolder(store);
        List<String> paths = stored();

        failingCall = "folderIdentity";

        assertThatCode(() -> folder.requireStillHolds(paths::forEach)).doesNotThrowAnyException();
    }

    @Test
    void beforeTheCommitAFailedLookLetsTheFilesDecide() {
        WrittenFolder folder = new WrittenFolder(store);
        List<String> paths = stored();
        failingCall = "folderIdentity";
        folder.requireHolds(paths::forEach);

        objects.delete(paths);

        assertThatThrownBy(() -> folder.requireHolds(paths::forEach)).hasMessageContaining("lacks its file");
    }

    @Test
    void aWriterNeedNotEnterTheFolderOfTheLog() {
        failingCall = "under";
        List<String> paths = stored();

        WrittenFolder folder = new WrittenFolder(store);

        assertThatCode(() -> folder.requireHolds(paths::forEach)).doesNotThrowAnyException();
    }
}
