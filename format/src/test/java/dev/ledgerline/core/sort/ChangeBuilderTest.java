package dev.ledgerline.core.sort;

import static dev.ledgerline.core.sort.RandomActions.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.MemoryStore;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class ChangeBuilderTest {
    private static final long SMALL_HEAP = 32 << 20;
    private static final int ENOUGH_TO_SPILL = 60_000;

    @ParameterizedTest(name = "seed {0}: {1} actions in {2} MiB")
    @CsvSource({"1,0,32", "2,1,32", "3,17,32", "4,900,32", "5,9000,512", "6,60000,32", "7,150000,32", "8,60000,512"})
    void actionsComeBackSortedHoweverTheyAreOrderedAndCut(long seed, int count, long heapMebibytes) {
        RandomActions actions = new RandomActions(seed, count);
        try (Fixture fixture = new Fixture(TestResources.create(heapMebibytes << 20))) {
            Change streamed = fixture.read(actions.shuffled());
            Change fed = fixture.build(builder -> feedInPieces(builder, actions.shuffled(), new Random(seed)));

            for (Change change : List.of(streamed, Change.fromBytes(fed.toBytes()))) {
                assertThat(fixture.print(change))
                        .isEqualTo(String.join("", actions.adds.values()) + String.join("", actions.removes.values()));
            }
            assertThat(fed.digest()).isEqualTo(streamed.digest());
        }
    }

    @Test
    void aSlowUploadGivesItsMemoryToASortThatWaitsAndStillEndsWhole() {
        RandomActions actions = new RandomActions(9, 9000);
        byte[] text = actions.shuffled();
        ManualClock clock = new ManualClock(1);
        TestResources resources = TestResources.create(SMALL_HEAP, 1 << 30, clock, Cores.inline());
        MemoryBudget memory = resources.resources().memory();
        try (Fixture fixture = new Fixture(resources)) {
            Change change = fixture.build(builder -> {
                builder.feed(text, 0, text.length / 3);
                assertThat(memory.usedBytes(MemoryBudget.Use.COMMIT)).isPositive();
                clock.advance(Duration.ofSeconds(2));
                memory.noteStarved(MemoryBudget.Use.COMMIT);
                builder.feed(text, text.length / 3, 1000);
                assertThat(memory.usedBytes(MemoryBudget.Use.COMMIT)).isZero();
                builder.feed(text, text.length / 3 + 1000, text.length - text.length / 3 - 1000);
            });

            assertThat(fixture.print(change))
                    .isEqualTo(String.join("", actions.adds.values()) + String.join("", actions.removes.values()));
        }
    }

    @Test
    void aSmallChangeIsInlineAndTheSameByCallsAsByText() {
        try (Fixture fixture = new Fixture(TestResources.create(SMALL_HEAP))) {
            Change called = fixture.build(builder -> {
                builder.remove("b\n", false);
                builder.add("a", 5, 0, Map.of("c0", "1"), "{\"numRecords\":\n2}", false);
            });
            Change read = fixture.read(fixture.print(called).strip().getBytes(UTF_8));

            assertThat(called.dataChange()).isFalse();
            assertThat(called.digest()).isEqualTo(read.digest()).isNotZero();
            assertThat(fixture.objects()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"10,true", "10,false", ENOUGH_TO_SPILL + ",true", ENOUGH_TO_SPILL + ",false"})
    void aPathTwiceIsRefusedAndLeavesNothingBehind(int count, boolean asAdd) {
        String first = asAdd
                ? "{\"add\":{\"path\":\"twin.parquet\",\"size\":1,\"partitionValues\":{\"c0\":null}}}\n"
                : RandomActions.remove("twin.parquet");
        String body = first
                + new String(new RandomActions(1, count).shuffled(), UTF_8)
                + RandomActions.remove("twin.parquet");
        try (Fixture fixture = new Fixture(TestResources.create(SMALL_HEAP))) {
            fixture.assertRefused(stream(body), ErrorCode.BAD_REQUEST, "twin.parquet");
        }
    }

    @Test
    void theFirstBadLineIsNamedEvenAfterSpills() {
        String body =
                new String(new RandomActions(1, ENOUGH_TO_SPILL).shuffled(), UTF_8) + "\r\n" + "oops\n".repeat(5000);
        try (Fixture fixture = new Fixture(TestResources.create(SMALL_HEAP))) {
            fixture.assertRefused(stream(body), ErrorCode.BAD_REQUEST, "line " + (ENOUGH_TO_SPILL + 2) + ":");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, ENOUGH_TO_SPILL})
    void aBodyThatBreaksBetweenLinesIsRefused(int count) {
        InputStream broken = new InputStream() {
            @Override
            public int read() throws IOException {
                throw new EOFException();
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return read();
            }
        };
        InputStream whole = new ByteArrayInputStream(new RandomActions(1, count).shuffled());
        try (Fixture fixture = new Fixture(TestResources.create(SMALL_HEAP))) {
            fixture.assertRefused(new SequenceInputStream(whole, broken), ErrorCode.BAD_REQUEST, "cut off");
        }
    }

    @Test
    void aLineUpToTheLimitIsReadInTheSmallestProcessAndALongerOneIsRefusedEarly() {
        String start = "\n{\"remove\":{\"path\":\"a\",\"tags\":\"";
        InputStream endless = stream(start + "x".repeat(8 * ChangeBuilder.MAX_LINE_BYTES));
        try (Fixture fixture = new Fixture(TestResources.create(90 << 20))) {
            Change change =
                    fixture.read((start + "x".repeat(ChangeBuilder.MAX_LINE_BYTES - 40) + "\"}}").getBytes(UTF_8));
            assertThat(change.removeCount()).isOne();

            fixture.assertRefused(endless, ErrorCode.TOO_LARGE, "line 2");
            assertThat(endless).isNotEmpty();
        }
    }

    @Test
    void theWidestTableIsSortedInTheSmallestProcess() {
        List<String> names = IntStream.range(0, TableDefinition.MAX_LEAVES)
                .mapToObj(i -> "c" + i)
                .toList();
        TableDefinition wide = TableDefinition.of(
                names.stream()
                        .map(name -> Field.of(name, DataType.Primitive.LONG))
                        .toList(),
                List.of());
        String values = names.stream().map(name -> "\"" + name + "\":1").collect(Collectors.joining(",", "{", "}"));
        String stats = "{\"minValues\":%1$s,\"maxValues\":%1$s,\"nullCount\":%1$s}".formatted(values);
        try (Fixture fixture = new Fixture(TestResources.create(90 << 20));
                ChangeBuilder builder = new ChangeBuilder(wide, fixture.runs, 1, fixture.test.resources())) {
            for (int i = 0; i < 3000; i++) {
                builder.add("f" + i, 1, 0, Map.of(), i % 10 == 0 ? stats : null, true);
            }
            JsonBuffer first = new JsonBuffer(0);
            Run run = fixture.runs.open(builder.finish().adds().get(0));
            new ActionWriter(wide).committedAdds(run, RoaringBitmap.bitmapOf(0), first);

            assertThat(run.rows()).isEqualTo(3000);
            assertThat(first.toString()).contains(stats);
        }
    }

    @Test
    void workPastTheSpillCapIsRefusedAndLeavesNothingBehind() {
        try (Fixture fixture = new Fixture(TestResources.create(SMALL_HEAP, 1 << 20))) {
            InputStream body = new ByteArrayInputStream(new RandomActions(1, ENOUGH_TO_SPILL).shuffled());
            fixture.assertRefused(body, ErrorCode.SPILL_CAP_EXCEEDED, "--spill-cap");
        }
    }

    @Test
    void aBuilderThatFailedCannotFinishHalfAChange() {
        try (Fixture fixture = new Fixture(TestResources.create(SMALL_HEAP));
                ChangeBuilder builder = fixture.builder()) {
            builder.remove("a");
            assertThatThrownBy(() -> builder.remove("/b")).hasMessageContaining("absolute");

            assertThatIllegalStateException().isThrownBy(builder::finish);
        }
    }

    @Test
    void aDamagedHandleIsRefused() {
        try (Fixture fixture = new Fixture(TestResources.create(SMALL_HEAP))) {
            byte[] handle = fixture.read(new RandomActions(1, 4).shuffled()).toBytes();
            for (int at = 0; at < handle.length; at++) {
                byte[] cut = Arrays.copyOf(handle, at);
                byte[] flipped = handle.clone();
                flipped[at] ^= 1;

                assertThatThrownBy(() -> Change.fromBytes(cut)).hasMessageContaining("not a whole change handle");
                assertThatThrownBy(() -> Change.fromBytes(flipped)).hasMessageContaining("not a whole change handle");
            }
        }
    }

    @Test
    void threeHundredUploadsAtOnceAllGetThroughTheSmallestProcess() throws Exception {
        byte[] body = new RandomActions(1, 13_000).shuffled();
        ExecutorService uploaders = Executors.newFixedThreadPool(300);
        try (Fixture fixture =
                new Fixture(TestResources.create(90 << 20, 4L << 30, new StoppingClock(), Cores.pool(4)))) {
            Callable<Long> upload = () -> {
                Change change = fixture.read(body);
                change.adds().forEach(fixture.runs::delete);
                return change.addCount() + change.removeCount();
            };
            for (Future<Long> count : uploaders.invokeAll(Collections.nCopies(300, upload), 10, TimeUnit.MINUTES)) {
                assertThat(count.get()).isEqualTo(13_000);
            }
        } finally {
            uploaders.shutdownNow();
        }
    }

    private static void feedInPieces(ChangeBuilder builder, byte[] body, Random random) {
        for (int at = 0; at < body.length; ) {
            int length = Math.min(body.length - at, random.nextInt(2 << random.nextInt(21)));
            builder.feed(body, at, length);
            at += length;
        }
    }

    private static InputStream stream(String body) {
        return new ByteArrayInputStream(body.getBytes(UTF_8));
    }

    /** Stops before any wait for memory runs out, so that the machine's speed decides nothing. */
    private static final class StoppingClock implements Platform {
        private final Platform system = Platform.system();
        private final long startNanos = system.nanoTime();

        @Override
        public long nanoTime() {
            return Math.min(system.nanoTime() - startNanos, TimeUnit.SECONDS.toNanos(4));
        }

        @Override
        public long nowMillis() {
            return system.nowMillis();
        }

        @Override
        public long randomLong() {
            return system.randomLong();
        }

        @Override
        public void sleep(Duration duration) {
            system.sleep(duration);
        }

        @Override
        public Lock newLock() {
            return system.newLock();
        }
    }

    /** Closing it fails the test on leaked memory or spills. */
    private static final class Fixture implements AutoCloseable {
        private final TestResources test;
        private final MemoryStore store = new MemoryStore();
        private final Runs runs;

        Fixture(TestResources test) {
            this.test = test;
            runs = new Runs(store, test.resources());
        }

        ChangeBuilder builder() {
            return new ChangeBuilder(TABLE, runs, 1, test.resources());
        }

        Change build(Consumer<ChangeBuilder> actions) {
            try (ChangeBuilder builder = builder()) {
                actions.accept(builder);
                return builder.finish();
            }
        }

        Change read(byte[] body) {
            return build(builder -> builder.readJsonLines(new ByteArrayInputStream(body)));
        }

        String print(Change change) {
            ActionWriter writer = new ActionWriter(TABLE);
            JsonBuffer out = new JsonBuffer(0);
            for (RunRef run : change.adds()) {
                writer.committedAdds(runs.open(run), RoaringBitmap.bitmapOfRange(0, run.rows()), out);
            }
            for (RunRef run : change.removes()) {
                writer.removes(runs.open(run), RoaringBitmap.bitmapOfRange(0, run.rows()), out);
            }
            return out.toString();
        }

        List<String> objects() {
            return store.list("", "", 1000);
        }

        void assertRefused(InputStream body, ErrorCode code, String cause) {
            List<String> before = objects();
            assertThatThrownBy(() -> build(builder -> builder.readJsonLines(body)))
                    .hasMessageContaining(cause)
                    .isInstanceOfSatisfying(
                            LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(code));
            assertThat(objects()).isEqualTo(before);
        }

        @Override
        public void close() {
            test.close();
        }
    }
}
