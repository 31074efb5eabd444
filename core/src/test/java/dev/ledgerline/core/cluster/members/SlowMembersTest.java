package dev.ledgerline.core.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowMembersTest {
    private static final Duration SETTLING = Duration.ofSeconds(5);

    private record Delivery(long dueNanos, Runnable arrival) {}

    private final ManualClock clock = new ManualClock(1);
    private final MemoryStore store = new MemoryStore();
    private final List<Members> running = new ArrayList<>();
    private final Queue<Delivery> underWay = new PriorityQueue<>(Comparator.comparingLong(Delivery::dueNanos));

    /** From one member to another, by their numbers. */
    private ToIntBiFunction<Integer, Integer> roundTripMillis = (from, to) -> 2;

    @Test
    void aMemberThatAnswersLateLearnsItAndIsForgivenLater() {
        start(16);
        slowDown(Map.of(3, 20, 7, 30));
        pass(SETTLING);
        assertThat(foundSlow()).containsExactly(3, 7);

        slowDown(Map.of());
        pass(ReplyTimes.SLOW_FOR);
        assertThat(foundSlow()).containsExactly(3, 7);
        pass(ReplyTimes.SLOW_FOR);
        assertThat(foundSlow()).isEmpty();
    }

    @Test
    void onlyTheSlowestQuarterIsRelieved() {
        start(8);
        slowDown(Map.of(1, 30, 2, 45, 3, 40));
        pass(SETTLING);

        assertThat(foundSlow()).containsExactly(2, 3);
    }

    @Test
    void noneOfThreeIsRelieved() {
        start(3);
        slowDown(Map.of(1, 40));
        pass(SETTLING);

        assertThat(foundSlow()).isEmpty();
    }

    @Test
    void neitherASlowNetworkNorOneBadLinkNorOnePauseMakesAMemberSlow() {
        start(8);
        slowDown(Map.of(5, 700));
        pass(Duration.ofMillis(700));
        roundTripMillis = (from, to) -> from * to == 2 ? 45 : 2;
        pass(SETTLING);
        assertThat(foundSlow()).isEmpty();

        roundTripMillis = (from, to) -> 30 + to;
        pass(SETTLING);
        assertThat(foundSlow()).isEmpty();
    }

    @Test
    void aNewcomerIsNotJudgedWhileItWarmsUp() {
        start(7);
        add();
        slowDown(Map.of(7, 40));
        pass(SETTLING);

        assertThat(foundSlow()).isEmpty();
    }

    /** Their own calls are as late as their answers. */
    private void slowDown(Map<Integer, Integer> millis) {
        roundTripMillis = (from, to) -> 2 + millis.getOrDefault(from, 0) + millis.getOrDefault(to, 0);
    }

    private List<Integer> foundSlow() {
        return IntStream.range(0, running.size())
                .filter(i -> running.get(i).isFoundSlow())
                .boxed()
                .toList();
    }

    private void start(int count) {
        IntStream.range(0, count).forEach(i -> add().setWarm());
        pass(SETTLING);
    }

    private Members add() {
        int from = running.size();
        Members members = new Members(store, clock, () -> Integer.toString(from), (address, asked, asker) -> {
            int to = Integer.parseInt(address);
            CompletableFuture<Optional<Report>> reply = new CompletableFuture<>();
            underWay.add(new Delivery(
                    clock.nanoTime() + roundTripMillis.applyAsInt(from, to) * 1_000_000L,
                    () -> reply.complete(running.get(to).answer(asked, asker))));
            return reply;
        });
        running.add(members);
        return members;
    }

    private void pass(Duration time) {
        for (int millis = 0; millis < time.toMillis(); millis++) {
            if (millis % 250 == 0) {
                running.forEach(Members::tend);
                running.forEach(Members::greet);
            }
            clock.advance(Duration.ofMillis(1));
            while (!underWay.isEmpty() && underWay.element().dueNanos() <= clock.nanoTime()) {
                underWay.remove().arrival().run();
            }
        }
    }
}
