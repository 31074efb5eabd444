package dev.ledgerline.core.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.MemoryStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembersTest {
    private final ManualClock clock = new ManualClock(1);
    private final MemoryStore store = new MemoryStore();
    private final Map<String, Members> running = new TreeMap<>();

    @Test
    void coordinatorsFindEachOtherWithoutWaitingForAListing() {
        Members a = start("a", store);
        pass(Duration.ofSeconds(1));
        Members b = start("b", store);
        b.setReady(false);
        pass(Duration.ofSeconds(1));

        assertThat(a.alive()).extracting(Member::address).containsExactly("a", "b");
        assertThat(a.all()).isEqualTo(b.all()).extracting(Member::isReady).containsExactly(true, false);
        b.setReady(true);
        pass(Duration.ofSeconds(1));
        assertThat(a.all()).allMatch(Member::isReady);
    }

    @Test
    void aDeadMemberIsLeftOutAtOnceAndForgottenInTime() {
        Members a = start("a", store);
        start("b", store);
        pass(Duration.ofSeconds(1));
        running.remove("b");
        pass(Duration.ofSeconds(1));
        assertThat(a.all()).extracting(Member::isAlive).containsExactly(true, false);
        assertThat(a.order("key")).containsExactly(a.self());

        pass(Duration.ofMinutes(30));
        assertThat(a.all()).containsExactly(a.self());
        assertThat(new Roster(store).ids()).containsExactly(a.id());
    }

    @Test
    void oneThatWasStruckOffWhileItLivedComesBack() {
        Members a = start("a", store);
        Members b = start("b", store);
        pass(Duration.ofSeconds(1));
        running.remove("b");
        pass(Duration.ofMinutes(30));
        running.put("b", b);
        pass(Duration.ofSeconds(1));

        assertThat(a.alive()).hasSize(2).isEqualTo(b.alive());
    }

    @Test
    void aRestartTakesThePlaceOfItsPredecessor() {
        Members a = start("a", store);
        start("b", store);
        pass(Duration.ofSeconds(1));
        Members restarted = start("b", store);
        pass(Duration.ofSeconds(1));

        assertThat(a.all()).containsExactly(a.self(), restarted.self());
        assertThat(new Roster(store).ids()).containsExactlyInAnyOrder(a.id(), restarted.id());
    }

    @Test
    void aCoordinatorOfACopyOfTheStoreIsNoMember() {
        Members original = start("a", store);
        pass(Duration.ofSeconds(1));
        MemoryStore copy = new MemoryStore();
        store.list("", "", 100).forEach(name -> copy.create(name, ByteBuffer.wrap(store.read(name))));
        Members stranger = start("b", copy);
        pass(Duration.ofMinutes(1));

        assertThat(original.all()).containsExactly(original.self());
        assertThat(stranger.all()).containsExactly(stranger.self());

        copy.list("", "", 100).forEach(name -> store.create(name, ByteBuffer.wrap(copy.read(name))));
        pass(Duration.ofMinutes(1));
        assertThat(original.all()).as("after the copy is copied back").containsExactly(original.self());
        assertThat(stranger.all()).containsExactly(stranger.self());
    }

    @Test
    void keysAreSpreadEvenlyAndMoveOnlyToANewMember() {
        List<Member> five = IntStream.range(0, 5)
                .mapToObj(i ->
                        new Member(i, "http://10.0.0." + i + ":7070", true, new Report(true, true, DiskUse.NONE, null)))
                .toList();
        List<String> keys = IntStream.range(0, 10_000).mapToObj(i -> "t" + i).toList();

        assertThat(keys.stream()
                        .collect(Collectors.groupingBy(
                                key -> Rendezvous.order(five, key).get(0), Collectors.counting()))
                        .values())
                .hasSize(5)
                .allMatch(count -> Math.abs(count - 2_000) < 200);
        assertThat(keys).allSatisfy(key -> assertThat(Rendezvous.order(five, key))
                .containsSubsequence(Rendezvous.order(five.subList(0, 4), key)));
    }

    private Members start(String address, MemoryStore on) {
        Members members = new Members(
                on,
                clock,
                () -> address,
                (to, asked, asker) -> CompletableFuture.completedFuture(
                        Optional.ofNullable(running.get(to)).flatMap(peer -> peer.answer(asked, asker))));
        running.put(address, members);
        return members;
    }

    private void pass(Duration time) {
        for (int step = 0; step < 4; step++) {
            clock.advance(time.dividedBy(4));
            running.values().forEach(Members::tend);
            running.values().forEach(Members::greet);
        }
    }
}
