package dev.ledgerline.core.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.cache.BlockCache;
import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Span;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SharedCacheTest {
    private static final String FOLDER = "t/_ledgerline/0";
    private static final int OBJECTS = 120;
    private static final int OBJECT_BYTES = 60_000;
    private static final long ALL_BYTES = (long) OBJECTS * OBJECT_BYTES;
    private static final long AMPLE = 1 << 30;
    private static final Span OUTLINE = new Span(0, 100);
    private static final Span PAGE = new Span(20_000, 1_000);

    private final ManualClock clock = new ManualClock(1);
    private final FaultyStore store = new FaultyStore();
    private final Map<String, Node> running = new TreeMap<>();
    private final List<Node> started = new ArrayList<>();

    /** What becomes of a lender's reply. */
    enum Harm {
        REFUSED,
        FROZEN,
        SHORT,
        FLIPPED;

        CompletableFuture<byte[]> apply(Supplier<byte[]> answer) {
            byte[] reply = answer.get();
            reply[reply.length / 2] ^= (byte) (this == FLIPPED ? 1 : 0);
            return switch (this) {
                case REFUSED -> CompletableFuture.failedFuture(new IllegalStateException("refused"));
                case FROZEN -> new CompletableFuture<>();
                case SHORT -> CompletableFuture.completedFuture(Arrays.copyOf(reply, reply.length / 2));
                case FLIPPED -> CompletableFuture.completedFuture(reply);
            };
        }
    }

    @BeforeEach
    void storeObjects() {
        for (int i = 0; i < OBJECTS; i++) {
            store.create(FOLDER + "/runs/" + i, ByteBuffer.wrap(content(i)));
        }
    }

    @AfterEach
    void closeAll() {
        started.forEach(node -> node.resources.close());
    }

    @Test
    void twelveMembersServeFourTimesTheirCapWithoutTheStore() {
        List<Node> nodes = startFilled(12, ALL_BYTES / 4, 1);
        assertThat(nodes.stream().mapToLong(Node::fetched).sum()).isBetween(ALL_BYTES, ALL_BYTES * 11 / 10);

        for (Node node : nodes) {
            long before = node.fetched();
            node.readAll();
            assertThat(node.fetched()).isEqualTo(before);
        }
    }

    @Test
    void aRoundOfReadsAsksEachMemberOnceAndWhatIsHotStaysHere() {
        Node reader = startFilled(4, AMPLE, 1).get(0);
        reader.calls = 0;
        reader.readAll();
        assertThat(reader.calls).isEqualTo(3);
        reader.readAll();
        assertThat(reader.calls).isEqualTo(3);
    }

    @Test
    void threeMembersWithRoomHoldEverythingAndFetchItOnce() {
        List<Node> nodes = startFilled(3, AMPLE, 3);

        assertThat(nodes.stream().mapToLong(Node::fetched).sum()).isLessThan(ALL_BYTES * 11 / 10);
        for (Node node : nodes) {
            node.calls = 0;
            node.readAll();
            assertThat(node.calls).isZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void theSecondOwnerStandsInForTheFirst(Harm harm) {
        List<Node> nodes = startFilled(5, AMPLE, 2);
        nodes.get(1).replies = harm::apply;
        Node reader = nodes.get(0);
        long before = reader.fetched();
        long startNanos = clock.nanoTime();

        reader.readAll();
        assertThat(reader.fetched()).isEqualTo(before);
        assertThat(Duration.ofNanos(clock.nanoTime() - startNanos)).isLessThan(Duration.ofMillis(40));
    }

    @ParameterizedTest
    @EnumSource
    void theStoreStandsInForAnOnlyOwnerWhichIsWaitedForOnce(Harm harm) {
        List<Node> nodes = startFilled(3, AMPLE, 1);
        nodes.get(1).replies = harm::apply;
        Node reader = nodes.get(0);
        long before = reader.fetched();
        long startNanos = clock.nanoTime();

        IntStream.range(0, OBJECTS).forEach(reader::assertReads);
        assertThat(reader.fetched()).isGreaterThan(before);
        assertThat(Duration.ofNanos(clock.nanoTime() - startNanos)).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void theSecondOwnerIsAskedAsSoonAsLendersUsuallyHaveAnswered() {
        List<Node> nodes = startFilled(5, AMPLE, 2);
        Node reader = nodes.get(0);
        IntStream.range(0, OBJECTS).forEach(reader::assertReads);
        nodes.get(1).replies = Harm.FROZEN::apply;
        long startNanos = clock.nanoTime();

        IntStream.range(0, OBJECTS).forEach(i -> reader.readByte(i, 1_000));
        assertThat(Duration.ofNanos(clock.nanoTime() - startNanos))
                .isBetween(Duration.ofMillis(1), Duration.ofMillis(5));
    }

    @Test
    void whenAllLendersAreLateFewRequestsAreSentTwice() {
        List<Node> nodes = startFilled(5, AMPLE, 2);
        Node reader = nodes.get(0);
        List<CompletableFuture<byte[]>> unanswered = new ArrayList<>();
        nodes.forEach(node -> node.replies = answer -> {
            unanswered.add(new CompletableFuture<>());
            return unanswered.get(unanswered.size() - 1);
        });

        for (int i = 0; i < OBJECTS; i++) {
            reader.assertReads(i);
            unanswered.forEach(reply -> reply.complete(new byte[0]));
        }
        assertThat(unanswered).hasSizeGreaterThan(OBJECTS);
        assertThat(reader.cache.sharing().traffic().hedges()).isBetween(1L, 40L);
    }

    @Test
    void aSlowOwnerIsAskedRightAfterTheNextAndOnlyIfThatLacksTheObject() {
        List<Node> nodes = startFilled(8, AMPLE, 2);
        Node slow = nodes.get(1);
        nodes.forEach(node -> node.members.setWarm());
        slow.members.setReady(false);
        greet();

        assertThat(IntStream.range(0, OBJECTS).map(i -> (FOLDER + "/runs/" + i).hashCode()))
                .filteredOn(key -> slow.shares.rankOf(key) == 0)
                .isNotEmpty()
                .allSatisfy(key -> assertThat(nodes.get(0).shares.lendersOf(key))
                        .hasSize(2)
                        .endsWith("m1"));
    }

    @Test
    void aNewMemberFillsFromItsPeersAndNothingElseMoves() {
        List<Node> old = startFilled(4, AMPLE, 1);
        long fetched = old.stream().mapToLong(Node::fetched).sum();
        long held = old.get(0).disk().shareBytes();
        Node joiner = new Node("new", store, AMPLE);
        joiner.members.setReady(false);
        greet();

        old.get(0).readAll();
        running.values().forEach(node -> node.fill(1));
        assertThat(joiner.fetched()).isZero();
        assertThat(joiner.disk().shareBytes()).isBetween(ALL_BYTES / 8, ALL_BYTES / 3);
        assertThat(old.get(0).disk().shareBytes()).isLessThan(held);
        assertThat(old.stream().mapToLong(Node::fetched).sum()).isEqualTo(fetched);
    }

    @Test
    void extraCopiesGiveWayToTheSharesOfMembersThatHaveGone() {
        List<Node> nodes = startFilled(8, ALL_BYTES * 2 / 5, 3);
        nodes.subList(4, 8).forEach(node -> running.remove(node.members.self().address()));
        greet();
        running.values().forEach(node -> node.fill(1));

        for (Node node : running.values()) {
            long before = node.fetched();
            node.readAll();
            assertThat(node.fetched()).isEqualTo(before);
        }
    }

    @Test
    void membersThatDisagreeAboutEachOtherReadRight() {
        List<Node> nodes = startFilled(5, AMPLE, 1);
        nodes.get(0).unheard = Set.of("m1", "m2");
        nodes.get(3).unheard = Set.of("m0");
        greet();
        assertThat(nodes).extracting(node -> node.members.alive().size()).containsExactly(3, 5, 5, 4, 5);

        nodes.forEach(Node::readAll);
        nodes.forEach(node -> node.fill(2));
        nodes.forEach(Node::readAll);
    }

    @Test
    void afterAFailedChecksumTheBytesAreTheStoresAndTheLenderDropsItsCopy() {
        List<Node> nodes = start(2, AMPLE);
        int number = damageCopyAt(nodes.get(1));
        Node reader = nodes.get(0);
        assertThat(reader.read(number)).isNotEqualTo(page(number));

        reader.folder.distrust("runs/" + number);
        reader.assertReads(number);
        nodes.get(1).assertReads(number);
    }

    @Test
    void damagedBytesThatArriveAfterAFailedChecksumAreNotKept() {
        List<Node> nodes = start(2, AMPLE);
        int number = damageCopyAt(nodes.get(1));
        Node reader = nodes.get(0);
        nodes.get(1).replies = answer -> {
            reader.folder.distrust("runs/" + number);
            return CompletableFuture.completedFuture(answer.get());
        };

        reader.keep(number, 2);
        assertThat(reader.object(number).isKept()).isFalse();
        reader.assertReads(number);
    }

    @Test
    void aReaderThatHoldsAnOldViewGetsNoBorrowedBytesAfterAFailedChecksum() {
        List<Node> nodes = start(2, AMPLE);
        int number = damageCopyAt(nodes.get(1));
        Node reader = nodes.get(0);
        CachedObject view = reader.object(number);
        nodes.get(1).replies = answer -> {
            reader.folder.distrust("runs/" + number);
            return CompletableFuture.completedFuture(answer.get());
        };
        CachedObject.fetchAll(List.of(new CachedObject.Range(view, PAGE)));

        assertThat(read(view)).isEqualTo(page(number));
    }

    @Test
    void aCoordinatorOfACopyLendsNothingEvenAtAMembersAddress() {
        List<Node> nodes = startFilled(2, AMPLE, 1);
        MemoryStore copy = store.durableObjects();
        Node stranger = new Node("m1", new FaultyStore(copy), AMPLE);
        for (int i = 0; i < OBJECTS; i++) {
            stranger.object(i).keep("run", SharedCacheTest::whole, new byte[OBJECT_BYTES]);
        }

        nodes.get(0).readAll();
        assertThat(stranger.cache.sharing().traffic().lentBytes()).isZero();
    }

    @Test
    void whatItsOwnersNeglectIsKeptWhereItIsRead() {
        Node alone = start(8, AMPLE).get(0);
        alone.readAll();
        alone.fill(3);

        assertThat(IntStream.range(0, OBJECTS)).allMatch(i -> alone.object(i).isKept());
    }

    @Test
    void anObjectThatIsBorrowedFromAllTheTimeIsCopied() {
        Node reader = startFilled(8, AMPLE, 3).get(0);
        int[] foreign = IntStream.range(0, OBJECTS)
                .filter(i -> !reader.object(i).isKept())
                .limit(2)
                .toArray();
        for (int offset = OBJECT_BYTES - 10; offset > 1_000; offset -= 200) {
            reader.object(foreign[0]).read(offset, new byte[10], 0, 10);
        }
        reader.assertReads(foreign[1]);
        reader.fill(3);

        assertThat(reader.object(foreign[0]).isKept()).isTrue();
        assertThat(reader.object(foreign[1]).isKept()).isFalse();
    }

    @Test
    void aReadOfWhatTheStoreHoldsAsksNoMember() {
        Node reader = startFilled(3, AMPLE, 1).get(0);
        reader.calls = 0;
        IntStream.range(0, OBJECTS).forEach(i -> reader.folder.read("runs/" + i, 0, new byte[10], 0, 10));

        assertThat(reader.calls).isZero();
    }

    @Test
    void aMalformedRequestIsRefused() {
        List<Node> nodes = start(2, AMPLE);

        assertThatThrownBy(() -> nodes.get(0)
                        .shares
                        .lend(nodes.get(0).members.id(), nodes.get(1).members.id(), new byte[7]))
                .hasMessageContaining("not a message from a coordinator");
    }

    @Test
    void aColdMemberThatWasSlowToSayThatItHasNothingIsNotWaitedForAgainAtOnce() {
        List<Node> nodes = start(2, AMPLE);
        Node reader = nodes.get(0);
        List<Runnable> late = new ArrayList<>();
        nodes.get(1).replies = answer -> {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            late.add(() -> reply.complete(answer.get()));
            return reply;
        };
        reader.assertReads(0);
        late.forEach(Runnable::run);

        reader.assertReads(1);
        assertThat(reader.calls).isEqualTo(1);

        clock.advance(Duration.ofSeconds(2));
        reader.assertReads(2);
        assertThat(reader.calls).isEqualTo(2);
    }

    private int damageCopyAt(Node owner) {
        int number = IntStream.range(0, OBJECTS)
                .filter(i -> owner.object(i).isOwned(1))
                .findFirst()
                .orElseThrow();
        owner.object(number).keep("run", SharedCacheTest::whole, new byte[OBJECT_BYTES]);
        return number;
    }

    private List<Node> start(int count, long capBytes) {
        List<Node> nodes = IntStream.range(0, count)
                .mapToObj(i -> new Node("m" + i, store, capBytes))
                .toList();
        greet();
        return nodes;
    }

    /** All go through the objects in step, as coordinators that start together do. */
    private List<Node> startFilled(int count, long capBytes, int mostCopies) {
        List<Node> nodes = start(count, capBytes);
        IntStream.rangeClosed(1, mostCopies).forEach(copies -> IntStream.range(0, OBJECTS)
                .forEach(i -> nodes.forEach(node -> node.keep(i, copies))));
        return nodes;
    }

    private void greet() {
        for (int round = 0; round < 3; round++) {
            clock.advance(Duration.ofSeconds(1));
            running.values().forEach(node -> node.members.tend());
            running.values().forEach(node -> node.members.greet());
        }
    }

    private static List<Span> whole() {
        return List.of(new Span(0, OBJECT_BYTES));
    }

    private static byte[] content(int number) {
        byte[] bytes = new byte[OBJECT_BYTES];
        new Random(number).nextBytes(bytes);
        return bytes;
    }

    private static byte[] page(int number) {
        return Arrays.copyOfRange(content(number), (int) PAGE.offset(), (int) PAGE.end());
    }

    private static byte[] read(CachedObject object) {
        byte[] bytes = new byte[(int) PAGE.length()];
        object.read(PAGE.offset(), bytes, 0, bytes.length);
        return bytes;
    }

    private final class Node {
        final TestResources resources;
        final BlockCache cache;
        final BlockCache folder;
        final Members members;
        final Shares shares;
        Function<Supplier<byte[]>, CompletableFuture<byte[]>> replies =
                answer -> CompletableFuture.completedFuture(answer.get());
        Set<String> unheard = Set.of();
        int calls;

        Node(String address, FaultyStore on, long capBytes) {
            FaultyStore own = on.newProcess();
            own.moveFarAway();
            resources = TestResources.create(96 << 20, capBytes, clock, Cores.inline());
            cache = new BlockCache(own, resources.resources());
            folder = cache.under(FOLDER);
            members = new Members(
                    cache,
                    clock,
                    () -> address,
                    (to, asked, asker) -> CompletableFuture.completedFuture(
                            Optional.ofNullable(unheard.contains(to) ? null : running.get(to))
                                    .flatMap(peer -> peer.members.answer(asked, asker))));
            shares = Shares.attach(members, cache, disk(), (to, asked, asker, request, isUrgent) -> {
                calls++;
                Node peer = running.get(to);
                return peer.replies.apply(() -> peer.shares.lend(asked, asker, request));
            });
            disk().hold("table", Set.of("run"));
            running.put(address, this);
            started.add(this);
        }

        LocalDisk disk() {
            return resources.resources().disk();
        }

        long fetched() {
            return cache.sharing().traffic().fetchedBytes();
        }

        CachedObject object(int number) {
            return folder.object("runs/" + number);
        }

        boolean keep(int number, int copies) {
            return IoClass.FILL_AHEAD.call(() -> object(number)
                    .keepShare(
                            new CachedObject.Share("run", copies, 0), SharedCacheTest::whole, () -> List.of(OUTLINE)));
        }

        void fill(int copies) {
            IntStream.range(0, OBJECTS).forEach(i -> keep(i, copies));
        }

        byte[] read(int number) {
            return SharedCacheTest.read(object(number));
        }

        void readByte(int number, int offset) {
            object(number).read(offset, new byte[1], 0, 1);
        }

        void assertReads(int number) {
            assertThat(read(number)).isEqualTo(page(number));
        }

        void readAll() {
            CachedObject.fetchAll(IntStream.range(0, OBJECTS)
                    .mapToObj(i -> new CachedObject.Range(object(i), PAGE))
                    .toList());
            IntStream.range(0, OBJECTS).forEach(this::assertReads);
        }
    }
}
