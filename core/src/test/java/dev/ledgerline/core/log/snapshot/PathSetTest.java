package dev.ledgerline.core.log.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Look-ups and their shortcuts, against plain lists of paths. */
class PathSetTest {
    private static final Comparator<String> BY_BYTES =
            Comparator.comparing(path -> path.getBytes(UTF_8), Arrays::compareUnsigned);
    private static final int PATHS = 30_000;

    private final TestResources resources = TestResources.inline(96 << 20);
    private final FaultyStore store = new FaultyStore();
    private final Storage storage = Storage.in(store.under("_ledgerline"), resources.resources());
    private final Map<RunId, List<String>> pathsOf = new HashMap<>();
    private final Map<String, RunId> liveIn = new HashMap<>();
    private Snapshot snapshot = Snapshot.EMPTY;

    @AfterEach
    void close() {
        resources.close();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void lookUpsStayRightWhileFilesDieComeBackAndAreCompacted(long seed) {
        Random random = new Random(seed);
        Map<Resolution, Change> open = new LinkedHashMap<>();
        for (int step = 0; step < 40; step++) {
            switch (random.nextInt(4)) {
                case 0 -> remove(somePaths(random));
                case 1 -> compact(some(snapshot.runs(), random));
                default -> add(somePaths(random));
            }
            if (step % 4 == 0) {
                List<String> paths = somePaths(random);
                int cut = random.nextInt(paths.size() + 1);
                Change change = new Change(
                        runsOf(paths.subList(0, cut), random),
                        runsOf(paths.subList(cut, paths.size()), random),
                        true,
                        0);
                Resolution resolution = new Resolution(storage, change);
                Resolution elsewhere = new Resolution(storage, change);
                elsewhere.findIn(new NamedRuns(some(snapshot.refs(), random)), NamedRuns.NONE);
                resolution.assume(sent(elsewhere.findIn(new NamedRuns(some(snapshot.refs(), random)), NamedRuns.NONE)));
                open.put(resolution, change);
            }
            for (Resolution resolution : some(List.copyOf(open.keySet()), random)) {
                assertKills(resolution, open.get(resolution));
            }
        }
    }

    @ParameterizedTest(name = "{0} rows")
    @ValueSource(ints = {1, 300, 4_097, 70_000})
    void aRunThatOnlyTouchesTheRangeOfThePathsIsAsked(int rows) {
        RunRef target = write(paths(1_000, 1_000 + rows));
        int last = 1_000 + rows - 1;

        assertThat(rowsIn(target, paths(0, 1_001))).containsExactly(0);
        assertThat(rowsIn(target, paths(last, last + 1_000))).containsExactly(rows - 1);
        assertThat(rowsIn(target, paths(0, 1_000), paths(last, last + 1))).containsExactly(rows - 1);
        assertThat(rowsIn(target, paths(0, 1_000), paths(last + 1, last + 9))).isEmpty();
        assertThat(rowsIn(write(paths(last, last + 1)), paths(0, 300), pathsOf.get(target.id())))
                .containsExactly(0);
    }

    @Test
    void onlyTheRunsThatFindingsNameAreNotAskedAgain() {
        add(paths(0, 50));
        add(paths(50, 100));
        Change change = new Change(List.of(write(paths(0, 120))), List.of(), true, 0);
        Findings findings = new Resolution(storage, change)
                .findIn(new NamedRuns(snapshot.refs().subList(1, snapshot.runs().size())), NamedRuns.NONE);
        Resolution resolution = new Resolution(storage, change);
        resources.resources().cache().clear();

        resolution.assume(sent(findings));

        assertThat(resolution.probesLeft(snapshot)).isEqualTo(120 + PathSet.PROBES_TO_OPEN);
        assertKills(resolution, change);
    }

    @Test
    void commitsThatNameTheSameRunsShareOneSetOfThem() {
        add(paths(0, 50));
        Findings findings =
                new Resolution(storage, Change.EMPTY).findIn(new NamedRuns(snapshot.refs()), NamedRuns.NONE);
        RunId run = snapshot.refs().get(0).id();

        RunIds first = sent(findings).alsoAsked();

        assertThat(sent(findings).alsoAsked()).isSameAs(first);
        assertThat(List.of(
                        run,
                        new RunId(run.bornSlot() + 1, run.high(), run.low()),
                        new RunId(run.bornSlot(), run.high() + 1, run.low()),
                        new RunId(run.bornSlot(), run.high(), run.low() + (1L << 32) + 1)))
                .filteredOn(first::contains)
                .containsExactly(run);
    }

    /** The findings of a forwarded commit in release 0.4.0. */
    record ByDigest(List<RunId> q, List<Rows> a, List<Rows> r, Map<String, Object> s) {}

    @Test
    void findingsThatPassBetweenReleasesNameNoRunAndMisleadNobody() {
        add(paths(0, 100));
        Change change = new Change(List.of(write(paths(50, 120))), List.of(write(paths(0, 9))), true, 0);
        Findings findings = new Resolution(storage, change).findIn(new NamedRuns(snapshot.refs()), NamedRuns.NONE);
        ByDigest atOld = Envelope.MESSAGE.open("new", Envelope.MESSAGE.seal(findings), ByDigest.class);
        assertThat(atOld).isEqualTo(new ByDigest(List.of(), findings.adds(), findings.removes(), null));
        byte[] fromOld = Envelope.MESSAGE.seal(
                new ByDigest(List.of(), findings.adds(), List.of(), Map.of("d", "digest", "x", List.of())));
        Resolution resolution = new Resolution(storage, change);

        resolution.assume(Envelope.MESSAGE.open("old", fromOld, Findings.class));

        assertKills(resolution, change);
    }

    private static Findings sent(Findings findings) {
        return Envelope.MESSAGE.open("findings", Envelope.MESSAGE.seal(findings), Findings.class);
    }

    @Test
    void aCompactionIsNotReadIfItsInputsHeldNothing() {
        add(paths(0, 5_000));
        add(paths(5_000, 10_000));
        PathSet between = PathSet.of(
                storage,
                List.of(write(paths(0, 10_000).stream().map(path -> path + "x").toList())));
        assertThat(between.liveRowsIn(snapshot)).isEmpty();
        compact(snapshot.runs());
        compact(snapshot.runs());
        List<StoreStep> steps = store.recordSteps();

        assertThat(between.liveRowsIn(snapshot)).isEmpty();

        assertThat(steps).isEmpty();
    }

    @Test
    void aRunThatHasBeenRewrittenThousandsOfTimesCanStillBeAsked() {
        RunRef newest = write(paths(0, 5_000));
        RunId output = newest.id();
        for (int rewrites = 0; rewrites < 20_000; rewrites++) {
            RunId input = storage.newId(0);
            Lineage.note(storage, renamed(newest, output), List.of(input));
            output = input;
        }

        assertThat(rowsIn(newest, paths(4_999, 6_000))).containsExactly(4_999);
    }

    private static RunRef renamed(RunRef run, RunId id) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        run.writeTo(new DataOutputStream(bytes));
        ByteBuffer ref = ByteBuffer.wrap(bytes.toByteArray());
        ref.position(1).putLong(id.bornSlot()).putLong(id.high()).putLong(id.low());
        return RunRef.readFrom(ref.rewind());
    }

    private void assertKills(Resolution resolution, Change change) {
        Set<String> expected = new HashSet<>();
        change.runs()
                .flatMap(run -> pathsOf.get(run.id()).stream())
                .filter(liveIn::containsKey)
                .forEach(expected::add);
        for (Rows killed : resolution.killedIn(snapshot)) {
            for (int row : killed.rows()) {
                String path = pathsOf.get(killed.run()).get(row);
                assertThat(expected.remove(path) && liveIn.get(path).equals(killed.run()))
                        .as("%s is live there, and one of the paths", path)
                        .isTrue();
            }
        }
        assertThat(expected.size()).as("live paths that were missed").isZero();
    }

    @SafeVarargs
    private Iterable<Integer> rowsIn(RunRef target, List<String>... sources) {
        List<RunRef> runs = new ArrayList<>();
        for (List<String> source : sources) {
            runs.add(write(source));
        }
        return PathSet.of(storage, runs).rowsIn(target);
    }

    private void add(List<String> paths) {
        remove(paths);
        RunRef run = write(paths);
        snapshot = snapshot.apply(List.of(), List.of(run));
        paths.forEach(path -> liveIn.put(path, run.id()));
    }

    private void remove(List<String> paths) {
        Map<RunId, RoaringBitmap> killed = new HashMap<>();
        for (String path : paths) {
            RunId run = liveIn.remove(path);
            if (run != null) {
                killed.computeIfAbsent(run, id -> new RoaringBitmap())
                        .add(Collections.binarySearch(pathsOf.get(run), path, BY_BYTES));
            }
        }
        killed.forEach((run, rows) -> snapshot = snapshot.apply(List.of(new Rows(run, rows)), List.of()));
    }

    private void compact(List<LiveRun> inputs) {
        List<RunId> ids = inputs.stream().map(LiveRun::id).toList();
        List<LiveRun> outputs =
                Rewrite.merging(storage, inputs, 0, Cores.Priority.BULK).outputs();
        for (LiveRun output : outputs) {
            List<String> moved = liveIn.keySet().stream()
                    .filter(path -> ids.contains(liveIn.get(path)))
                    .sorted(BY_BYTES)
                    .toList();
            moved.forEach(path -> liveIn.put(path, output.id()));
            pathsOf.put(output.id(), moved);
            Lineage.note(storage, output.ref(), ids);
        }
        snapshot = snapshot.replace(ids, outputs);
    }

    /** Up to two runs, which are interleaved if the paths are shuffled. */
    private List<RunRef> runsOf(List<String> paths, Random random) {
        int cut = random.nextInt(paths.size() + 1);
        return Stream.of(paths.subList(0, cut), paths.subList(cut, paths.size()))
                .filter(part -> !part.isEmpty())
                .map(this::write)
                .toList();
    }

    private RunRef write(Collection<String> paths) {
        List<String> sorted = paths.stream().sorted(BY_BYTES).toList();
        RowBatch rows = new RowBatch();
        sorted.forEach(path -> rows.addEntry(path, 1, 1));
        try (RunWriter writer = storage.runs().writer(0, 0, MemoryBudget.Use.COMMIT)) {
            writer.append(rows);
            RunRef run = writer.finish();
            pathsOf.put(run.id(), sorted);
            return run;
        }
    }

    /** A stretch of paths. Stretches often share just an end, or interleave and share nothing. */
    private static List<String> somePaths(Random random) {
        int first = 500 * random.nextInt(PATHS / 500);
        int count = new int[] {1, 40, 501, 1_001, 5_001, 5_001}[random.nextInt(6)];
        int stride = 1 + random.nextInt(2);
        int offset = random.nextInt(stride);
        List<String> paths = new ArrayList<>();
        IntStream.range(0, count).forEach(i -> paths.add(path(first + offset + i * stride)));
        if (random.nextBoolean()) {
            Collections.shuffle(paths, random);
        }
        return paths;
    }

    private static <T> List<T> some(List<T> all, Random random) {
        return all.stream().filter(one -> random.nextInt(3) > 0).toList();
    }

    private static List<String> paths(int from, int to) {
        return IntStream.range(from, to).mapToObj(PathSetTest::path).toList();
    }

    /** They ascend with their numbers, if bytes are taken as unsigned. */
    private static String path(int number) {
        return (number < PATHS / 2 ? "day=" : "é=") + (1_000_000 + number);
    }
}
