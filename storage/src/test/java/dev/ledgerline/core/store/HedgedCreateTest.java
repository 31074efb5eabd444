package dev.ledgerline.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test holds a create's first copy until its twin has been sent. */
class HedgedCreateTest {
    private final FaultyStore faulty = new FaultyStore();
    private final Store store = new ScheduledStore(faulty, new IoScheduler(Platform.system()));

    @Test
    void theTwinOfAStalledCreateWins() {
        try (Pause unused = faulty.pauseAt(Kind.CREATE.of("slot"))) {
            assertThat(create(1)).isTrue();
            assertThat(faulty.isDurable("slot")).isTrue();
        }
    }

    @Test
    void aTwinThatMeetsTheFirstCopyHasWonAndMakesItDurable() {
        try (Pause unused = faulty.pauseAt(Kind.SYNC.of("slot"))) {
            assertThat(create(1)).isTrue();
            assertThat(faulty.isDurable("slot")).isTrue();
        }
    }

    @Test
    void aTwinThatMeetsOtherBytesHasLost() {
        faulty.objects().create("slot", ByteBuffer.wrap(new byte[] {2}));

        try (Pause unused = faulty.pauseAt(Kind.CREATE.of("slot"))) {
            assertThat(create(1)).isFalse();
        }
    }

    @Test
    void aTwinThatFailsDecidesNothing() {
        try (Pause first = faulty.pauseAt(Kind.CREATE.of("slot"))) {
            CompletableFuture<Boolean> created = CompletableFuture.supplyAsync(() -> create(1));
            first.awaitReached();
            faulty.failAlways(Kind.CREATE.of("slot").and(step -> {
                first.resume();
                return true;
            }));

            assertThat(created.join()).isTrue();
        }
    }

    @Test
    void aRefusalWhoseCauseIsDeletedLeavesTheOutcomeUnknown() {
        Pause first = new Pause();
        faulty.at(0, Kind.CREATED.of("slot"), () -> {
            first.hold();
            throw new StoreException("The reply was lost.");
        });
        faulty.at(0, Kind.READ.of("slot"), () -> {
            faulty.failAlways(Kind.CREATE.of("slot"));
            faulty.objects().delete(List.of("slot"));
            first.resume();
        });

        assertThatThrownBy(() -> create(1)).isInstanceOf(StoreException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"CREATE", "SYNC"})
    void aStalledUploadOfASmallFileIsOvertaken(Kind stalled, @TempDir Path folder) throws IOException {
        Path file = Files.write(folder.resolve("file"), new byte[] {1, 2});
        try (Pause unused = faulty.pauseAt(stalled.of("run"))) {
            store.putFile("run", file);

            assertThat(faulty.isDurable("run")).isTrue();
            assertThat(faulty.objects().read("run")).containsExactly(1, 2);
        }
    }

    private boolean create(int content) {
        return IoClass.LOG.call(() -> store.create("slot", ByteBuffer.wrap(new byte[] {(byte) content})));
    }
}
