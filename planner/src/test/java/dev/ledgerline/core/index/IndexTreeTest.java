package dev.ledgerline.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.FailingDisk;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Filter;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Names;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

/** Builds and searches indexes, against a list of the files that is searched one by one. */
class IndexTreeTest {
    private static final long IDS = 1_000_000_000;
    private static final int DAYS = 7;

    private record Entry(String path, long size, long time, int flags, String partition) {}

    /** An open end is the least or the greatest {@code long}, and a null day is negative. */
    private record File(Entry entry, long low, long high, int day) {}

    enum Paths {
        DATED,
        MIXED_WRITERS,
        ANY_LENGTH,
        VERY_LONG;

        String next(Random random) {
            String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
            return switch (this) {
                case DATED -> "day=2027-01-1" + random.nextInt(DAYS) + "/part-" + uuid + ".parquet";
                case MIXED_WRITERS ->
                    switch (random.nextInt(3)) {
                        case 0 -> "part-" + random.nextInt(2000) + "-" + uuid + "-c000.snappy.parquet";
                        case 1 -> "città=" + "ü".repeat(random.nextInt(9)) + "/" + uuid.toUpperCase(Locale.ROOT);
                        default -> Long.toString(random.nextLong(), 36);
                    };
                case ANY_LENGTH -> letters(random, random.nextInt(400)) + random.nextInt();
                case VERY_LONG -> letters(random, 4000 + random.nextInt(97));
            };
        }
    }

    /** Each spells ids in their order. */
    enum Keys {
        LONG("long"),
        DOUBLE("double"),
        WIDE_DECIMAL("decimal(38,0)"),
        SHORT_TEXT("string"),
        SEVERAL_PREFIXES("string"),
        LONG_TAILS("string");

        final String type;

        Keys(String type) {
            this.type = type;
        }

        String text(long id) {
            String digits = Long.toString(IDS + id);
            return switch (this) {
                case SEVERAL_PREFIXES -> id * 9 / IDS + "/depot/parcels/" + digits;
                case LONG_TAILS -> digits + "-" + Long.toHexString(id * 0x9E3779B97F4A7C15L);
                default -> digits;
            };
        }

        String literal(long id) {
            return type.equals("string") ? "'" + text(id) + "'" : Long.toString(id - IDS / 2);
        }

        void set(RowBatch batch, StreamId.Role role, int row, long id) {
            long signed = id - IDS / 2;
            switch (this) {
                case LONG -> batch.longs(new StreamId(role, 0, Kind.LONG)).set(row, signed);
                case DOUBLE -> batch.doubles(new StreamId(role, 0, Kind.DOUBLE)).set(row, (double) signed);
                case WIDE_DECIMAL ->
                    batch.int128s(new StreamId(role, 0, Kind.INT128)).set(row, signed >> 63, signed);
                default -> batch.bytes(new StreamId(role, 0, Kind.BYTES)).set(row, text(id).getBytes(UTF_8));
            }
        }
    }

    private record Room(AtomicInteger bytesToHold) implements Matches.Room {
        @Override
        public boolean tryList(int bytes) {
            return true;
        }

        @Override
        public boolean tryHold(int bytes) {
            return bytesToHold.addAndGet(-bytes) >= 0;
        }
    }

    private final TestResources owner = TestResources.inline(256L << 20);
    private final Resources resources = owner.resources();
    private final Runs runs = new Runs(new MemoryStore(), resources);
    private final MemoryStore home = new MemoryStore();
    private final IndexReader reader = new IndexReader();
    private final Random random = new Random(1);
    private final List<File> files = new ArrayList<>();
    private Keys keys = Keys.LONG;
    private Run run;

    @AfterEach
    void close() {
        owner.close();
    }

    @ParameterizedTest
    @EnumSource
    void keysOfEveryKindAreFoundInAFewLeavesThoughTheBuilderSpills(Keys kind) {
        keys = kind;
        write(60_000, Paths.DATED, this::narrow);

        ColumnIndex index = build();

        checkRandomSearches(index);
        int leaves = IntStream.range(0, 100)
                .map(i -> leaves(index, "k = " + keys.literal(random.nextLong(IDS)))
                        .count())
                .sum();
        assertThat(leaves).as("for 100 values, of 470").isLessThan(700);
        assertThat(index.storedBytes() / files.size()).isLessThan(kind == Keys.LONG_TAILS ? 70 : 46);
    }

    @ParameterizedTest
    @CsvSource({"MIXED_WRITERS,30000,45", "ANY_LENGTH,9000,280", "VERY_LONG,1500,4300", "DATED,20,100"})
    void entriesComeBackWhateverTheirPaths(Paths paths, int count, int mostBytesEach) {
        write(count, paths, this::narrow);

        ColumnIndex index = build();

        assertThat(entries(index, "k > -1e12", null)).isEqualTo(expected(0, IDS, -1));
        checkRandomSearches(index);
        assertThat(index.storedBytes() / count).isLessThan(mostBytesEach);
    }

    @Test
    void recordsThatOneRoundOfBucketsCannotHoldAreDealtAgainAndFillSeveralPieces() {
        write(9_000, Paths.VERY_LONG, () -> random.nextInt(3) == 0 ? new long[] {5, 5} : narrow());

        ColumnIndex index = build();

        assertThat(index.objectNames()).hasSizeGreaterThan(2).hasSameElementsAs(home.list("", "", 100));
        assertThat(entries(index, "k = " + keys.literal(5), null)).isEqualTo(expected(5, 5, -1));
        checkRandomSearches(index);
    }

    @ParameterizedTest
    @EnumSource(names = {"DOUBLE", "SHORT_TEXT"})
    void whereNearlyAllFilesOverlapOnlyTheOthersAndTheTailsAreHeld(Keys kind) {
        keys = kind;
        write(
                40_000,
                Paths.DATED,
                () -> random.nextInt(50) == 0
                        ? narrow()
                        : new long[] {IDS / 4 - random.nextLong(IDS / 8), IDS / 2 + random.nextLong(IDS / 8)});

        ColumnIndex index = build();

        assertThat(index.storedBytes() / files.size()).isLessThan(5);
        assertThat(index.canAnswer(filter("k = " + keys.literal(IDS / 3)).sieve()))
                .isFalse();
        long high = IDS / 2 + IDS / 8 - IDS / 4000;
        long low = IDS / 8 + IDS / 4000;
        assertThat(entries(index, "k >= " + keys.literal(high), null)).isEqualTo(expected(high, IDS, -1));
        assertThat(entries(index, "k <= " + keys.literal(low), null)).isEqualTo(expected(0, low, -1));
    }

    @Test
    void filesWithoutBoundsThatTheHeadCannotHoldLieInTheTree() {
        write(20_000, Paths.DATED, () -> random.nextBoolean() ? new long[] {Long.MIN_VALUE, Long.MAX_VALUE} : narrow());

        ColumnIndex index = build();

        assertThat(index.retainedBytes()).isLessThan(128 << 10);
        assertThat(entries(index, "k = 0", null)).isEqualTo(expected(IDS / 2, IDS / 2, -1));
    }

    @Test
    void damageAnywhereIsNoticedAndChangesNoEntry() {
        write(17_000, Paths.DATED, this::narrow);
        List<String> names = build().objectNames();
        for (String name : names) {
            byte[] sound = home.read(name);
            for (int at = sound.length - 1; at >= 0; at -= 1 + (sound.length - at) / 4) {
                byte[] flipped = sound.clone();
                flipped[at] ^= 0x10;
                for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
                    replace(name, damaged);
                    assertThatThrownBy(() -> open().verify()).isInstanceOf(CorruptException.class);
                    if (!name.equals(names.get(0))) {
                        ColumnIndex index = open();
                        assertThat(search(index, "k > -1e12", List.of(), 0)).isNull();
                        assertThat(index.isDamaged()).isTrue();
                    }
                }
            }
            replace(name, sound);
        }
        open().verify();
    }

    @Test
    void aFailingLocalDiskIsNotBlamedOnTheIndex() {
        write(17_000, Paths.DATED, this::narrow);
        build();
        try (FailingDisk disk = new FailingDisk()) {
            ColumnIndex index = ColumnIndex.open(run.ref(), column(), disk.inFrontOf(home));

            Matches matches = search(index, "k > -1e12", List.of(), 0);

            assertThat(index.isDamaged()).isFalse();
            assertThat(read(matches)).isEqualTo(expected(0, IDS, -1));
        }
    }

    @Test
    void theRunSuppliesTheEntriesOfLeavesThatAreLostAfterTheSearch() {
        write(17_000, Paths.DATED, this::narrow);
        ColumnIndex index = build();
        Matches matches = search(index, "k > -1e12", List.of(), 10_000);

        String piece = index.objectNames().get(1);
        replace(piece, Arrays.copyOf(home.read(piece), 200_000));

        assertThat(read(matches)).isEqualTo(expected(0, IDS, -1));
        assertThat(index.isDamaged()).isTrue();
    }

    @Test
    void theHeadOfAnotherRunOrColumnAndThePagesOfAnotherBuildAreRefused() {
        write(2_000, Paths.DATED, this::narrow);
        ColumnIndex first = build();
        byte[] head = home.read(first.objectNames().get(0));
        byte[] pages = home.read(first.objectNames().get(1));
        first.delete();
        assertThat(open()).isNull();

        replace(build().objectNames().get(1), pages);
        assertThatThrownBy(() -> open().verify()).isInstanceOf(CorruptException.class);

        FacetStreams other = filter("other = 1").streams();
        replace(ColumnIndex.headName(run.ref().id(), other), head);
        assertThatThrownBy(() -> ColumnIndex.open(run.ref(), other, home))
                .hasMessageContaining("another run or column");

        write(2_000, Paths.DATED, this::narrow);
        replace(ColumnIndex.headName(run.ref().id(), column()), head);
        assertThatThrownBy(this::open).hasMessageContaining("another run or column");
    }

    @Test
    void ofTwoBuildersTheSlowerTakesTheOthersIndexAndLeavesNothing() {
        write(5_000, Paths.DATED, this::narrow);
        List<ColumnIndex> faster = new ArrayList<>();

        ColumnIndex slower = build(() -> faster.add(faster.isEmpty() ? build() : faster.get(0)));

        assertThat(slower.objectNames())
                .isEqualTo(faster.get(0).objectNames())
                .hasSameElementsAs(home.list("", "", 100));
        checkRandomSearches(slower);
    }

    @Test
    void aBuildThatIsEndedLeavesNothing() {
        write(6_000, Paths.VERY_LONG, this::narrow);

        assertThatThrownBy(() -> build(() -> {
                    if (!home.list("", "", 1).isEmpty()) {
                        throw new IllegalStateException("closing");
                    }
                }))
                .hasMessage("closing");

        assertThat(home.list("", "", 1)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "LONG,DATED,40000",
        "DOUBLE,MIXED_WRITERS,17000",
        "WIDE_DECIMAL,ANY_LENGTH,9000",
        "SHORT_TEXT,VERY_LONG,1500",
        "SEVERAL_PREFIXES,DATED,20000",
        "LONG_TAILS,DATED,20000"
    })
    void aRunThatDropsItsDeadRowsDerivesItsIndexAgainAndAgain(Keys kind, Paths paths, int count) {
        keys = kind;
        write(count, paths, () -> random.nextInt(9) == 0 ? new long[] {Long.MIN_VALUE, Long.MAX_VALUE} : narrow());
        build();

        for (int round = 0; round < 2; round++) {
            ColumnIndex derived = derive(dropRows());
            assertThat(entries(derived, "k >= " + keys.literal(0), null)).isEqualTo(expected(0, IDS, -1));
            checkRandomSearches(open());
        }
    }

    @Test
    void aDerivedIndexHasFullLeavesAndStillKnowsWhatItLeavesOut() {
        write(60_000, Paths.DATED, this::narrow);
        build();
        assertThat(leaves(derive(dropRows()), "k > -1e12").count()).isLessThan(files.size() / 120);

        write(20_000, Paths.DATED, () -> new long[] {random.nextLong(IDS / 8), IDS / 2 + random.nextLong(IDS / 8)});
        build();
        assertThat(derive(dropRows())
                        .canAnswer(filter("k = " + keys.literal(IDS / 3)).sieve()))
                .isFalse();
    }

    @Test
    void nothingIsDerivedFromAMissingOrDamagedIndex() {
        write(40_000, Paths.DATED, this::narrow);
        assertThat(derive(dropRows())).isNull();

        List<String> names = build().objectNames();
        byte[] piece = home.read(names.get(1));
        piece[piece.length * 7 / 8] ^= 1;
        replace(names.get(1), piece);

        assertThat(derive(dropRows())).isNull();
        assertThat(home.list("", "", 100)).hasSameElementsAs(names);
    }

    @Test
    void aBuildWhoseSpillIsDamagedFails() {
        write(9_000, Paths.VERY_LONG, this::narrow);
        AtomicBoolean isDamaged = new AtomicBoolean();

        assertThatThrownBy(() -> build(() -> isDamaged.set(isDamaged.get() || owner.damageSpills(1_000))))
                .hasMessageContaining("not as it was written");
    }

    /** Rewrites the run without a stretch of its rows and a third of the others, and returns what it was. */
    private MaskedRun dropRows() {
        RoaringBitmap dead = RoaringBitmap.bitmapOfRange(100, 300);
        IntStream.range(0, files.size()).filter(row -> random.nextInt(3) == 0).forEach(dead::add);
        List<File> live = IntStream.range(0, files.size())
                .filter(row -> !dead.contains(row))
                .mapToObj(files::get)
                .toList();
        files.clear();
        files.addAll(live);
        MaskedRun origin = new MaskedRun(run, RowMask.of(dead));
        run = runs.open(
                RunMerger.merge(List.of(origin), runs, 2, 0, Duplicates.REFUSE, Use.MAINTENANCE, Cores.Priority.BULK));
        return origin;
    }

    private ColumnIndex derive(MaskedRun origin) {
        try (Reservation memory = resources.memory().reserve(Use.MAINTENANCE, "a test", 3 << 20)) {
            return IndexBuilder.derive(run, origin, column(), home, memory, resources, () -> {});
        }
    }

    private void checkRandomSearches(ColumnIndex index) {
        for (int i = 0; i < 60; i++) {
            long from = nearABound();
            long to = Math.min(IDS - 1, from + (i % 2 == 0 ? 0 : random.nextLong(IDS >> random.nextInt(4, 30))));
            int day = i % 3 == 0 ? random.nextInt(DAYS) : -1;
            String sql = "k BETWEEN " + keys.literal(from) + " AND " + keys.literal(to);
            assertThat(entries(index, sql, day < 0 ? null : "day = " + day))
                    .as(sql)
                    .isEqualTo(expected(from, to, day));
        }
        long[] list = LongStream.generate(this::nearABound).limit(300).toArray();
        Map<Integer, Entry> inList = new HashMap<>();
        LongStream.of(list).forEach(id -> inList.putAll(expected(id, id, -1)));
        String sql = LongStream.of(list).mapToObj(keys::literal).collect(Collectors.joining(",", "k IN (", ")"));
        assertThat(entries(index, sql, null)).isEqualTo(inList);
    }

    private long nearABound() {
        File file = files.get(random.nextInt(files.size()));
        return Math.max(1, Math.min(IDS - 2, random.nextBoolean() ? file.low : file.high)) + random.nextInt(-1, 2);
    }

    /** Most are narrow. A few are wide, or lack a bound or both. */
    private long[] narrow() {
        long low = random.nextLong(IDS);
        long high = Math.min(IDS - 1, low + random.nextLong(random.nextInt(1000) == 0 ? IDS / 10 : 200));
        int odd = random.nextInt(3000);
        return new long[] {odd <= 1 ? Long.MIN_VALUE : low, odd == 1 || odd == 2 ? Long.MAX_VALUE : high};
    }

    private static String letters(Random random, int count) {
        StringBuilder text = new StringBuilder();
        random.ints(count, '0', 'z').forEach(text::appendCodePoint);
        return text.toString();
    }

    private void write(int count, Paths paths, Supplier<long[]> bounds) {
        files.clear();
        for (String path : Stream.generate(() -> paths.next(random))
                .limit(count)
                .sorted(Names.ORDER)
                .toList()) {
            int day = files.isEmpty() ? 0 : random.nextInt(-1, DAYS);
            String partition = "{\"day\":" + (day < 0 ? "null" : "\"" + day + "\"") + "}";
            Entry entry = new Entry(path, random.nextInt(1 << 20), random.nextInt(), random.nextInt(4), partition);
            long[] ends = bounds.get();
            files.add(new File(entry, ends[0], ends[1], day));
        }
        try (RunWriter writer = runs.writer(1, 0, Use.MAINTENANCE)) {
            int step = paths == Paths.VERY_LONG ? 500 : 10_000;
            for (int from = 0; from < count; from += step) {
                RowBatch batch = new RowBatch();
                files.subList(from, Math.min(count, from + step)).forEach(file -> add(file, batch));
                writer.append(batch);
            }
            run = runs.open(writer.finish());
        }
    }

    private void add(File file, RowBatch batch) {
        byte[] path = file.entry.path.getBytes(UTF_8);
        int row = batch.addEntry(path, 0, path.length, file.entry.size, file.entry.time, file.entry.flags);
        batch.setPartitionValues(row, file.entry.partition.getBytes(UTF_8), 0, file.entry.partition.length());
        if (file.day >= 0) {
            batch.longs(StreamId.partition(0, Kind.LONG)).set(row, file.day);
        }
        if (file.low != Long.MIN_VALUE) {
            keys.set(batch, StreamId.Role.MIN, row, file.low);
        }
        if (file.high != Long.MAX_VALUE) {
            keys.set(batch, StreamId.Role.MAX, row, file.high);
        }
    }

    private Filter filter(String sql) {
        List<Field> fields = List.of(
                Field.of("k", DataType.parse(keys.type)),
                Field.of("other", DataType.parse("long")),
                Field.of("day", DataType.parse("long")));
        return Filter.of((Rule.Term)
                Condition.parse(sql, TableDefinition.of(fields, List.of("day"))).rule());
    }

    private FacetStreams column() {
        return filter("k = " + keys.literal(0)).streams();
    }

    private ColumnIndex build() {
        return build(() -> {});
    }

    private ColumnIndex build(Runnable betweenSlices) {
        try (Reservation memory =
                resources.memory().reserve(Use.MAINTENANCE, "a test", IndexBuilder.leastBytes(run.rows()))) {
            return IndexBuilder.build(run, column(), home, memory, resources, betweenSlices);
        }
    }

    private ColumnIndex open() {
        return ColumnIndex.open(run.ref(), column(), home);
    }

    private void replace(String name, byte[] content) {
        home.delete(List.of(name));
        home.create(name, ByteBuffer.wrap(content));
    }

    private WantedPages leaves(ColumnIndex index, String sql) {
        assertThat(index.canAnswer(filter(sql).sieve())).isTrue();
        return reader.findLeaves(index, reader.searchRoot(index, filter(sql).sieve()), Long.MAX_VALUE);
    }

    private Matches search(ColumnIndex index, String sql, List<PartitionTest> tests, int bytesToHold) {
        WantedPages leaves = leaves(index, sql);
        return leaves == null
                ? null
                : reader.search(index, leaves, tests, new Room(new AtomicInteger(bytesToHold)), () -> {});
    }

    private Map<Integer, Entry> entries(ColumnIndex index, String sql, String partitionSql) {
        List<PartitionTest> tests = partitionSql == null ? List.of() : List.of(index.testFor(filter(partitionSql)));
        Map<Integer, Entry> found = read(search(index, sql, tests, 1 << random.nextInt(24)));
        assertThat(index.isDamaged()).isFalse();
        return found;
    }

    /** By row. It reads in pieces that end anywhere. */
    private Map<Integer, Entry> read(Matches matches) {
        EntryBatch batch = new EntryBatch();
        while (batch.count() < matches.count()) {
            matches.read(
                    run,
                    batch.count(),
                    Math.min(matches.count(), batch.count() + 1 + random.nextInt(700)),
                    reader,
                    batch);
        }
        Map<Integer, Entry> found = new HashMap<>();
        int[] offsets = batch.pathOffsets();
        for (int i = 0; i < batch.count(); i++) {
            String path = new String(batch.pathBytes(), offsets[i], offsets[i + 1] - offsets[i], UTF_8);
            String partition = batch.partitionValues().text(batch.partitionId(i));
            found.put(
                    batch.row(i), new Entry(path, batch.size(i), batch.modificationTime(i), batch.flags(i), partition));
        }
        assertThat(found).hasSize(batch.count());
        return found;
    }

    private Map<Integer, Entry> expected(long from, long to, int day) {
        Map<Integer, Entry> expected = new HashMap<>();
        for (int row = 0; row < files.size(); row++) {
            File file = files.get(row);
            if (file.low <= to && file.high >= from && (day < 0 || file.day == day)) {
                expected.put(row, file.entry);
            }
        }
        return expected;
    }
}
