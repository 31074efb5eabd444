package dev.ledgerline.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedJobTest {
    private final AtomicInteger passes = new AtomicInteger();
    private final List<CompletableFuture<String>> outcomes =
            List.of(new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
    private final SharedJob<String> job = new SharedJob<>(
            Platform.system(), () -> outcomes.get(passes.getAndIncrement()).join());

    @Test
    void thoseWhoAskDuringAPassShareTheNext() throws Exception {
        FutureTask<String> early = ask();
        List<FutureTask<String>> late = List.of(ask(), ask(), ask());

        outcomes.get(0).complete("first");
        outcomes.get(1).complete("second");
        outcomes.get(2).complete("third");

        assertThat(early.get()).isEqualTo("first");
        for (FutureTask<String> call : late) {
            assertThat(call.get()).isEqualTo("second");
        }
        assertThat(job.run()).isEqualTo("third");
    }

    @Test
    void afterAFailureTheNextCallerTriesAgain() throws Exception {
        FutureTask<String> early = ask();
        FutureTask<String> unlucky = ask();
        FutureTask<String> next = ask();

        outcomes.get(0).complete("first");
        outcomes.get(1).completeExceptionally(new IllegalStateException("broken"));
        outcomes.get(2).complete("third");

        assertThat(early.get()).isEqualTo("first");
        assertThat(next.get()).isEqualTo("third");
        assertThatThrownBy(unlucky::get).hasRootCauseMessage("broken");
    }

    /** Returns once the caller is in its pass, or waits for its turn. */
    private FutureTask<String> ask() {
        FutureTask<String> call = new FutureTask<>(job::run);
        Thread caller = new Thread(call);
        caller.start();
        while (caller.isAlive() && !caller.getState().name().endsWith("WAITING")) {
            Platform.system().sleep(Duration.ofMillis(1));
        }
        return call;
    }
}
