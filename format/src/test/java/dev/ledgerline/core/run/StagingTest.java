package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.RunFixture.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StagingTest {
    private static final int ROWS = 1000;

    @AutoClose
    private final RunFixture fixture = new RunFixture();

    static IntStream seeds() {
        return IntStream.range(0, 30);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void threadsThatReadInSmallStepsGetTheRowsAsWritten(int seed) {
        Random random = new Random(seed * 7919L);
        List<Row> rows = new RandomRows(random, 1 + random.nextInt(24)).rows(200 + random.nextInt(9000));
        Run run = UntiledRuns.write(fixture, rows, Math.min(RunFormat.BLOCK_ROWS, 150 + random.nextInt(6000)));
        int oneIn = 1 + random.nextInt(3);
        int[] chosen = IntStream.range(0, rows.size())
                .filter(row -> random.nextInt(oneIn) == 0)
                .toArray();
        int step = 1 + random.nextInt(20);

        try (Staging staging = new Staging(fixture.resources.disk())) {
            Run staged = run.through(staging);
            fixture.resources.cores().forEach(Cores.Priority.BULK, RunFormat.groups(chosen.length, step), i -> {
                int[] some = Arrays.copyOfRange(chosen, i * step, Math.min(chosen.length, (i + 1) * step));
                assertSameRows(IntStream.of(some).mapToObj(rows::get).toList(), Row.read(staged, some));
            });
        }

        assertThat(fixture.resources.disk().cacheBytes()).isZero();
    }

    @Test
    void aStagedBlockIsNotDecodedFromTheStoreAgain() {
        List<Row> rows = someRows();
        Run run = UntiledRuns.write(fixture, rows, ROWS);
        try (Staging staging = new Staging(fixture.resources.disk())) {
            assertSteps(rows, run.through(staging), 0, 20);
            damageABlock(run);

            assertSteps(rows, run.through(staging), 20, ROWS);
            assertThatThrownBy(() -> Row.readAll(run)).isInstanceOf(CorruptException.class);
        }
    }

    @Test
    void scatteredRowsAndLargeStepsAreNotStaged() {
        Run run = UntiledRuns.write(fixture, someRows(), ROWS);
        try (Staging staging = new Staging(fixture.resources.disk())) {
            Row.read(run.through(staging), new int[] {0});
            for (int from = 100; from < ROWS; from += 100) {
                Row.read(run.through(staging), IntStream.range(from, from + 100).toArray());
            }

            assertThat(fixture.resources.disk().cacheBytes()).isZero();
        }
    }

    @Test
    void aDamagedOrFullLocalDiskChangesNoAnswer(@TempDir Path folder) throws IOException {
        List<Row> rows = someRows();
        Run run = UntiledRuns.write(fixture, rows, ROWS);
        try (LocalDisk disk = LocalDisk.open(folder.resolve("damaged"), 1 << 30);
                Staging staging = new Staging(disk)) {
            assertSteps(rows, run.through(staging), 0, 20);
            assertThat(disk.cacheBytes()).isPositive();
            overwriteFiles(folder);
            assertSteps(rows, run.through(staging), 20, ROWS);
        }
        try (LocalDisk disk = LocalDisk.open(folder.resolve("full"), 1000);
                Staging staging = new Staging(disk)) {
            assertSteps(rows, run.through(staging), 0, ROWS);
        }
    }

    private static List<Row> someRows() {
        return IntStream.range(0, ROWS)
                .mapToObj(row -> new Row(
                        "f" + (ROWS + row),
                        row,
                        0,
                        0,
                        "",
                        Map.of(StreamId.NUM_RECORDS, 31L * row * row, StreamId.min(0, Kind.BYTES), "text " + row)))
                .toList();
    }

    private static void assertSteps(List<Row> rows, Run run, int from, int to) {
        for (int row = from; row < to; row += 4) {
            assertSameRows(
                    rows.subList(row, row + 4),
                    Row.read(run, IntStream.range(row, row + 4).toArray()));
        }
    }

    private void damageABlock(Run run) {
        Part part = run.part(0);
        part.visitBlock(
                StreamId.NUM_RECORDS,
                0,
                (offset, length) -> fixture.store.damage(part.object.name(), bytes -> {
                    byte[] damaged = bytes.clone();
                    damaged[(int) offset + 20] ^= 1;
                    return damaged;
                }));
    }

    private static void overwriteFiles(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.write(file, new byte[(int) Files.size(file)]);
            }
        }
    }
}
