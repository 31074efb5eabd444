package dev.ledgerline.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.io.IoScheduler.Kind;
import dev.ledgerline.core.io.SharedRead.Haste;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read stays under way here until the test lets it run. A larger number covers a smaller one. */
class SharedReadTest {
    private final ManualClock clock = new ManualClock(1);
    private final Deque<Runnable> underWay = new ArrayDeque<>();
    private final List<Integer> asked = new ArrayList<>();
    private int copies;
    private IoScheduler io = new IoScheduler(new HeldThreads());

    @Test
    void oneReadServesAllWhoAskedBeforeItAboutWhatItCovers() {
        SharedRead<Integer> read = io.share(asked::add, (one, other) -> one >= other);
        SharedRead.Wait first = begin(read, 1);
        List<SharedRead.Wait> queued = List.of(begin(read, 2), begin(read, 4));
        clock.advance(Duration.ofMillis(60));
        SharedRead.Wait last = begin(read, 3);

        underWay.removeLast().run();

        assertThat(asked).containsExactly(4);
        assertThat(queued).allMatch(SharedRead.Wait::await);
        assertThat(first.await() && last.await()).isTrue();
        assertThat(underWay).hasSize(1);
    }

    @Test
    void aReadServesNobodyWhoAskedLater() {
        SharedRead<Integer> read = io.share(asked::add, Integer::equals);
        SharedRead.Wait first = begin(read, 1);
        SharedRead.Wait later = begin(read, 1);

        underWay.remove().run();

        assertThat(first.await()).isTrue();
        assertThat(later.await()).as("its own reads never run").isFalse();
    }

    @Test
    void norAnybodyWhoseSubjectItDoesNotCover() {
        SharedRead<Integer> read = io.share(asked::add, Integer::equals);
        begin(read, 0);
        SharedRead.Wait other = begin(read, 1);
        clock.advance(Duration.ofMillis(60));
        SharedRead.Wait last = begin(read, 2);

        underWay.removeLast().run();

        assertThat(last.await()).isTrue();
        assertThat(other.await()).isFalse();
    }

    @Test
    void theSchedulerStartsNoCopyOfASharedRead() {
        SharedRead<Integer> read =
                io.share(subject -> io.hedged("t", Kind.READ, 0, () -> pass(Duration.ofSeconds(1))), Integer::equals);
        SharedRead.Wait wait = begin(read, 1);

        underWay.remove().run();

        assertThat(wait.await()).isTrue();
        assertThat(io.calls()).isOne();
        assertThat(copies).isZero();
    }

    @ParameterizedTest(name = "{0} connections, reads of 20 to {1} ms")
    @CsvSource({"128, 60, 2", "48, 60, 1", "128, 20, 1"})
    void aBarelyLateReadIsRepeatedOnlyWithRoomAndWhereTimesVary(int connections, int slowMillis, int reads) {
        io = new IoScheduler(new HeldThreads(), connections);
        haveReadsTakeUpTo(slowMillis);
        SharedRead<Integer> read = io.share(asked::add, Integer::equals);
        begin(read, 1);
        underWay.remove().run();

        SharedRead.Wait wait = begin(read, 1);
        List<Integer> begun = new ArrayList<>();
        clock.advance(Duration.ofMillis(15));
        clock.onNextSleepOf(Duration.ofMillis(1), () -> {
            begun.add(underWay.size());
            underWay.remove().run();
        });

        assertThat(wait.await()).isTrue();
        assertThat(begun).containsExactly(reads);
    }

    @Test
    void aQuietTablesWaitRepeatsNoReadThatItSharesWithBusyOnes() {
        haveReadsTakeUpTo(60);
        SharedRead<Integer> ofAllTables = io.share(asked::add, Integer::equals);
        begin(ofAllTables, 1);
        underWay.remove().run();

        SharedRead.Wait wait = begin(ofAllTables, 1).require(io.share(asked::add, Integer::equals), 1);
        List<Integer> begun = new ArrayList<>();
        clock.advance(Duration.ofMillis(15));
        clock.onNextSleepOf(Duration.ofMillis(1), () -> {
            begun.add(underWay.size());
            underWay.forEach(Runnable::run);
        });

        assertThat(wait.await()).isTrue();
        assertThat(begun).containsExactly(2);
    }

    private void haveReadsTakeUpTo(int slowMillis) {
        for (int i = 0; i < 2 * Latencies.GROUP; i++) {
            Duration time = Duration.ofMillis(i % 3 == 0 ? slowMillis : 20);
            IoClass.LOG.run(() -> io.hedged("t", Kind.READ, 0, () -> pass(time)));
        }
    }

    private boolean pass(Duration time) {
        clock.advance(time);
        return true;
    }

    private SharedRead.Wait begin(SharedRead<Integer> read, int subject) {
        return io.newWait(Haste.USUAL).require(read, subject);
    }

    private final class HeldThreads implements Platform {
        @Override
        public long nowMillis() {
            return clock.nowMillis();
        }

        @Override
        public long nanoTime() {
            return clock.nanoTime();
        }

        @Override
        public long randomLong() {
            return clock.randomLong();
        }

        @Override
        public void sleep(Duration duration) {
            clock.sleep(duration);
        }

        @Override
        public Lock newLock() {
            return clock.newLock();
        }

        @Override
        public void start(Runnable job) {
            underWay.add(job);
        }

        /** How the scheduler begins each copy of a call. */
        @Override
        public void startAtOnce(Runnable job) {
            copies++;
            job.run();
        }
    }
}
