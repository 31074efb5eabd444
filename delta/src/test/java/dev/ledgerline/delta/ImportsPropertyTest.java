package dev.ledgerline.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.delta.parquet.JsonRows;
import dev.ledgerline.delta.parquet.ParquetInput;
import dev.ledgerline.s3.S3Server;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After any import that succeeds, first or repeated, the table has its source's rows, and no earlier version has changed. The
 * source changes between imports and during them, and imports are killed and overtaken. More seeds: -Dimports.seeds=200.
 */
class ImportsPropertyTest {
    private static final int IMPORTS = 8;
    private static final String AFTER_A_COPY = "Copied";
    private static final List<String> MOMENTS = List.of("Reading", "Securing", AFTER_A_COPY);

    private final Map<Long, List<String>> rowsByVersion = new TreeMap<>();
    private final List<String> story = new ArrayList<>();

    @TempDir
    Path folder;

    private Random random;
    private ChangingSource source;
    private Store store;
    private int tables;

    private static final class Killed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    static Stream<Arguments> cases() {
        return IntStream.range(0, Integer.getInteger("imports.seeds", 3))
                .boxed()
                .flatMap(seed -> Stream.of(false, true).map(isIceberg -> Arguments.of(seed, isIceberg, seed % 3 == 2)));
    }

    @ParameterizedTest(name = "seed {0}, Iceberg: {1}, on S3: {2}")
    @MethodSource("cases")
    @Timeout(600)
    void everyVersionHasTheRowsThatItsSourceHad(int seed, boolean isIceberg, boolean onS3) {
        random = new Random(new Random(seed).nextLong());
        store = placeFor("store", onS3);
        source = isIceberg
                ? new ChangingIceberg(folder.resolve("lake"))
                : new ChangingFolder(placeFor("lake", onS3), folder.resolve("scratch"));
        for (int i = 0; i < IMPORTS; i++) {
            String moment = MOMENTS.get(random.nextInt(MOMENTS.size()));
            switch (random.nextInt(3)) {
                case 0 -> importKilledAt(moment);
                case 1 -> importOvertakenAt(moment);
                default -> importUndisturbed(onS3);
            }
            changeSource();
        }
        importUndisturbed(onS3);
        source.retire();
        requireVersionsUnchanged();
    }

    @ParameterizedTest(name = "on S3: {0}")
    @ValueSource(booleans = {false, true})
    void anOvertakenImportReplacesNoFileOfTheOthersVersion(boolean onS3) {
        store = placeFor("store", onS3);
        ChangingFolder lake = new ChangingFolder(placeFor("lake", onS3), folder.resolve("scratch"));
        source = lake;
        importUndisturbed(onS3);
        lake.write("p=1/today.parquet", false, false);

        runDisturbed("Reading", () -> {
            importUndisturbed(onS3);
            lake.write("p=1/today.parquet", false, false);
        });

        assertThat(rowsByVersion).containsOnlyKeys(1L, 2L);
        requireVersionsUnchanged();
    }

    @Test
    void aFirstImportWhoseTableAnotherHasReplacedIsToldSo() {
        store = placeFor("store", true);
        ChangingFolder lake = new ChangingFolder(placeFor("lake", true), folder.resolve("scratch"));
        source = lake;

        runDisturbed(AFTER_A_COPY, () -> {
            lake.write("p=1/today.parquet", true, false);
            importUndisturbed(true);
        });

        assertThat(story).last().asString().contains("dropped meanwhile");
        requireVersionsUnchanged();
    }

    @Test
    void aKilledImportsCopyIsNotUsedOnceItsNewColumnIsRenamed() {
        store = placeFor("store", false);
        ChangingIceberg table = new ChangingIceberg(folder.resolve("lake"));
        source = table;
        importUndisturbed(false);
        table.addColumn(folder.resolve("lake/data/wide.parquet"));

        importKilledAt(AFTER_A_COPY);
        importUndisturbed(false);

        assertThat(story).contains("killed");
        assertThat(rowsByVersion).containsOnlyKeys(1L, 3L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rates", "0c1f6a52-7d1e-4b7a-9c55-3f2a9e8d1b04"})
    void anIcebergFileThatComesBackUnderItsNameIsTakenAnew(String name) {
        store = placeFor("store", false);
        ChangingIceberg table = new ChangingIceberg(folder.resolve("lake"));
        source = table;
        DataFile first = table.append(folder.resolve("lake/data/" + name + ".parquet"));
        importUndisturbed(false);

        assertThat(table.replace(first).fileSizeInBytes()).isEqualTo(first.fileSizeInBytes());
        importUndisturbed(false);

        requireVersionsUnchanged();
    }

    /** It may be refused only after a rename. Then the story goes on with a new table. */
    private void importUndisturbed(boolean onS3) {
        story.add("import");
        try {
            run(moment -> {});
        } catch (LedgerlineException refusal) {
            assertThat(refusal).as("%s", story).hasMessageContaining("renamed or dropped");
            requireVersionsUnchanged();
            rowsByVersion.clear();
            store = placeFor("store-" + ++tables, onS3);
            run(moment -> {});
        }
    }

    private void importKilledAt(String moment) {
        story.add("import, killed at " + moment);
        runDisturbed(moment, () -> {
            if (source instanceof ChangingIceberg table && moment.equals(AFTER_A_COPY)) {
                table.renameNewest();
            }
            throw new Killed();
        });
    }

    private void importOvertakenAt(String moment) {
        story.add("import, overtaken at " + moment);
        runDisturbed(moment, () -> {
            changeSource();
            runDisturbed("never", () -> {});
            changeSource();
        });
    }

    private void runDisturbed(String moment, Runnable disturbance) {
        AtomicBoolean hasCome = new AtomicBoolean();
        try {
            run(now -> {
                synchronized (hasCome) {
                    if (now.startsWith(moment) && !hasCome.getAndSet(true)) {
                        disturbance.run();
                    }
                }
            });
        } catch (Killed expected) {
            story.add("killed");
        } catch (LedgerlineException refusal) {
            story.add("refused: " + refusal.detail());
            assertThat(refusal.code())
                    .as("%s", story)
                    .isIn(ErrorCode.CONFLICT, ErrorCode.BAD_REQUEST, ErrorCode.NOT_FOUND);
        }
    }

    /** An import takes an Iceberg table as its metadata file has it, and a folder as it is once the reading begins. */
    private void run(Consumer<String> atMoment) {
        List<List<String>> expected = new ArrayList<>(List.of(source.rows()));
        try (Workspace workspace = new Workspace(folder, telling(() -> atMoment.accept(AFTER_A_COPY)))) {
            long version = workspace
                    .importFrom(source.open(workspace), phase -> {
                        atMoment.accept(phase);
                        if (phase.startsWith("Reading") && source instanceof ChangingFolder) {
                            expected.set(0, source.rows());
                        }
                    })
                    .version();
            List<String> found = workspace.withLedger(ledger -> rowsAt(ledger.table(Workspace.TABLE), version));
            // An Iceberg table's own reader, too, gives the rows of a file that has taken another's name meanwhile.
            if (!(source instanceof ChangingIceberg) || expected.get(0).equals(source.rows())) {
                assertThat(found).as("version %d after %s", version, story).isEqualTo(expected.get(0));
            }
            assertThat(rowsByVersion.computeIfAbsent(version, first -> found)).isEqualTo(found);
        }
    }

    private void requireVersionsUnchanged() {
        try (Workspace workspace = new Workspace(folder, store)) {
            workspace.withLedger(ledger -> {
                rowsByVersion.forEach((version, rows) -> assertThat(rowsAt(ledger.table(Workspace.TABLE), version))
                        .as("version %d at the end of %s", version, story)
                        .isEqualTo(rows));
                return ledger;
            });
        }
    }

    private void changeSource() {
        for (int i = random.nextInt(2); i >= 0; i--) {
            story.add(source.change(random));
        }
    }

    /** Reads each file where the plan says, by the columns' stored names. A copy must state its checksum. */
    private static List<String> rowsAt(Table table, long version) {
        View view = table.read(At.version(version));
        List<String> rows = new ArrayList<>();
        Workspace.filesIn(view).forEach((path, entry) -> {
            Store place = entry.has("root") ? Stores.open(entry.path("root").asText()) : table.folder();
            if (!entry.has("root")) {
                CRC32C sum = new CRC32C();
                sum.update(place.read(path));
                assertThat(entry.path("crc32c").asLong(-1))
                        .as("the checksum of %s", path)
                        .isEqualTo(sum.getValue());
            }
            place.distrust(path);
            ParquetInput file = new ParquetInput(place, path);
            file.read(0, file.schema(), new JsonRows(file.schema()), stored -> {
                Map<String, String> row = new HashMap<>();
                for (Field column : view.definition().schema()) {
                    JsonNode value = (view.definition().partitionBy().contains(column.name())
                                    ? entry.path("partitionValues")
                                    : stored)
                            .path(column.physicalName());
                    row.put(column.name(), value.isMissingNode() || value.isNull() ? null : value.asText());
                }
                rows.add(ChangingSource.textOf(row));
            });
        });
        return rows.stream().sorted().toList();
    }

    private Store placeFor(String name, boolean onS3) {
        return Stores.open(
                onS3 ? S3Server.shared().newLocation() : folder.resolve(name).toString());
    }

    /** The store, which tells of each data file that it has taken. */
    private Store telling(Runnable afterCopy) {
        return new ForwardingStore(store) {
            @Override
            public Copy copyFrom(String from, Dated original, String name, boolean mayExist) {
                Copy copy = super.copyFrom(from, original, name, mayExist);
                afterCopy.run();
                return copy;
            }

            @Override
            public Upload upload(String name) {
                Upload upload = super.upload(name);
                return new Upload() {
                    @Override
                    public void write(ByteBuffer bytes) {
                        upload.write(bytes);
                    }

                    @Override
                    public void finish() {
                        upload.finish();
                        if (name.endsWith(".parquet")) {
                            afterCopy.run();
                        }
                    }

                    @Override
                    public void close() {
                        upload.close();
                    }
                };
            }
        };
    }
}
