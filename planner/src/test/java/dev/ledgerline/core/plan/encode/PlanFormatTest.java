package dev.ledgerline.core.plan.encode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.PlannerFixture;
import dev.ledgerline.core.plan.Scan;
import dev.ledgerline.core.store.CorruptException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanFormatTest {
    private static final int FILES = 20_000;

    private final PlannerFixture fixture =
            new PlannerFixture(PlannerFixture.table(List.of("region", "day"), "id long", "region string", "day date")
                    .withRoot("/imported"));

    @BeforeEach
    void addFiles() {
        fixture.add(IntStream.range(0, FILES - 5).mapToObj(PlanFormatTest::action));
        fixture.add(IntStream.range(FILES - 5, FILES).mapToObj(PlanFormatTest::action));
    }

    @AfterEach
    void close() {
        fixture.close();
    }

    private static String action(int number) {
        return """
                {"add":{"path":"é \\"%d\\".parquet","size":%d,"modificationTime":%d,"partitionValues":{"region":%s,"day":"2026-12-01"}%s}}
                """.formatted(
                        number,
                        number,
                        number + 1,
                        number % 7 == 0 ? null : "\"Ü\\\\" + number % 300 + "\"",
                        number % 5 == 0 ? "" : ",\"stats\":{\"numRecords\":3,\"minValues\":{\"id\":" + number + "}}");
    }

    private static Set<JsonNode> committedAdds() throws IOException {
        Set<JsonNode> adds = new HashSet<>();
        for (int number = 0; number < FILES; number++) {
            adds.add(Json.mapper().readTree(action(number)).get("add"));
        }
        return adds;
    }

    @Test
    void jsonLinesHoldEachFileOnceAsCommittedAndThenTheEnd() throws IOException {
        List<byte[]> chunks = fixture.chunks(null, PlanFormat.jsonLines(fixture.table, 7, true));
        List<String> lines =
                new String(PlannerFixture.joined(chunks), UTF_8).lines().toList();

        assertThat(lines.size()).isEqualTo(FILES + 1);
        assertThat(lines.get(FILES)).isEqualTo("{\"end\":{\"version\":7,\"files\":20000}}");
        Set<JsonNode> missing = committedAdds();
        for (String line : lines.subList(0, FILES)) {
            assertThat(missing.remove(Json.mapper().readTree(line).get("add")))
                    .as(line)
                    .isTrue();
        }
    }

    @Test
    void arrowsOwnReaderFindsTheSameFiles() throws IOException {
        List<JsonNode> rows = readArrow(fixture.chunks(null, PlanFormat.arrow(fixture.table, 7, true)));

        assertThat(rows.size()).isEqualTo(FILES);
        Set<JsonNode> missing = committedAdds();
        rows.forEach(row -> assertThat(missing.remove(row)).as("%s", row).isTrue());
    }

    @Test
    void soItDoesInACompactPlan() throws IOException {
        List<JsonNode> rows = readArrow(fixture.chunks(null, compact(StatsColumns.ALL)));

        assertThat(rows.size()).isEqualTo(FILES);
        assertThat(new HashSet<>(rows).equals(committedAdds())).isTrue();
    }

    @Test
    void aCompactPlanOfUuidsTakesUnder36BytesAFile() {
        Random random = new Random(1);
        fixture.add(IntStream.range(0, 20_000).mapToObj(number -> """
                {"add":{"path":"day=2026-12-02/part-%s.parquet","size":9,"modificationTime":%d,"partitionValues":{"region":"a","day":"2026-12-02"}}}
                """.formatted(
                new UUID(random.nextLong(), random.nextLong()), 1_796_083_200_000L + random.nextInt(86_400_000))));

        byte[] reply = PlannerFixture.joined(fixture.chunks("day = '2026-12-02'", compact(StatsColumns.NONE)));

        assertThat(reply.length).isBetween(34 * 20_000, 36 * 20_000);
    }

    private PlanFormat compact(StatsColumns stats) {
        return PlanFormat.compactArrow(fixture.table, 7, stats, ImportedFiles.asCommitted(fixture.table));
    }

    @ParameterizedTest(name = "compact: {0}")
    @ValueSource(booleans = {false, true})
    void onlyAFileThatHasLeftTheRootIsPlannedUnderTheSpareRoot(boolean isCompact, @TempDir Path folder)
            throws IOException {
        Path spares = Files.createDirectories(folder.resolve(SpareRoot.folderFor("/imported")));
        Files.createFile(spares.resolve("f1"));
        fixture.add(IntStream.range(0, 3).mapToObj(number -> """
                {"add":{"path":"f%d","size":0,"root":"/imported","partitionValues":{"region":"a","day":"2026-12-02"}}}
                """.formatted(number)));
        ImportedFiles imported = ImportedFiles.of(fixture.table, folder.toString(), false);
        PlanFormat format = isCompact
                ? PlanFormat.compactArrow(fixture.table, 7, StatsColumns.NONE, imported)
                : PlanFormat.arrow(fixture.table, 7, StatsColumns.NONE, imported);

        assertThat(readArrow(fixture.chunks("day = '2026-12-02'", format)))
                .map(add -> add.get("root").asText() + "/" + add.get("path").asText())
                .containsExactlyInAnyOrder("/imported/f0", spares + "/f1", "/imported/f2");
    }

    @Test
    void anEmptyPlanIsStillWhole() throws IOException {
        assertThat(readArrow(fixture.chunks("FALSE", compact(StatsColumns.NONE))))
                .isEmpty();
        assertThat(readArrow(fixture.chunks("FALSE", PlanFormat.arrow(fixture.table, 7, false))))
                .isEmpty();
        assertThat(PlannerFixture.joined(fixture.chunks("FALSE", PlanFormat.jsonLines(fixture.table, 7, false))))
                .asString(UTF_8)
                .isEqualTo("{\"end\":{\"version\":7,\"files\":0}}\n");
    }

    @ParameterizedTest(name = "compact: {0}")
    @ValueSource(booleans = {false, true})
    void anArrowReplyThatStopsAfterAnyChunkIsAnErrorToTheReader(boolean isCompact) {
        List<byte[]> chunks = fixture.chunks(
                null, isCompact ? compact(StatsColumns.NONE) : PlanFormat.arrow(fixture.table, 7, false));

        assertThat(chunks).hasSizeGreaterThan(3);
        for (int sent = 0; sent < chunks.size(); sent++) {
            List<byte[]> cutOff = chunks.subList(0, sent);
            assertThatThrownBy(() -> readArrow(cutOff)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void stalledReadersLeaveMemoryForOtherPlans() {
        PlanFormat format = PlanFormat.jsonLines(fixture.table, 7, false);
        List<Scan> stalled = new ArrayList<>();
        for (int reader = 0; reader < 16; reader++) {
            stalled.add(fixture.planner.scan(fixture.files, fixture.where(null), KeyRange.ALL, format));
            assertThat(stalled.get(reader).next()).isNotNull();
        }

        MemoryBudget budget = fixture.resources.memory();
        assertThat(budget.usedBytes(Use.PLAN)).isLessThan(budget.shareBytes(Use.PLAN) * 3 / 4);
        stalled.forEach(Scan::close);
    }

    @Test
    void aScanThatMetDamageNeverGoesOnToAnEndLine() {
        fixture.store.names().forEach(name -> fixture.store.flipBit(name, 100));
        PlanFormat format = PlanFormat.jsonLines(fixture.table, 7, false);

        try (Scan scan = fixture.planner.scan(fixture.files, fixture.where(null), KeyRange.ALL, format)) {
            assertThatThrownBy(scan::next).isInstanceOf(CorruptException.class);
            assertThatThrownBy(scan::next).isInstanceOf(IllegalStateException.class);
        }
    }

    private static List<JsonNode> readArrow(List<byte[]> chunks) throws IOException {
        List<JsonNode> rows = new ArrayList<>();
        // The reader leaks the buffer of a message that is cut off, so the allocator's leak check cannot be used.
        RootAllocator allocator = new RootAllocator();
        try (ArrowStreamReader reader =
                new ArrowStreamReader(new ByteArrayInputStream(PlannerFixture.joined(chunks)), allocator)) {
            VectorSchemaRoot batch = reader.getVectorSchemaRoot();
            assertThat(batch.getSchema().getCustomMetadata()).containsEntry("version", "7");
            while (reader.loadNextBatch()) {
                for (int row = 0; row < batch.getRowCount(); row++) {
                    rows.add(asAdd(reader, row));
                }
            }
        }
        return rows;
    }

    private static ObjectNode fromTemplate(ArrowStreamReader reader, int row) throws IOException {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        short id = (Short) batch.getVector("template").getObject(row);
        ObjectNode add = (ObjectNode) Json.mapper()
                .readTree(reader.lookup(0).getVector().getObject(id).toString());
        byte[] rest = (byte[]) batch.getVector("rest").getObject(row);
        StringBuilder path = new StringBuilder();
        int used = 0;
        for (JsonNode piece : add.get("path")) {
            path.append(
                    piece.isInt()
                            ? HexFormat.of().formatHex(rest).substring(used, used + piece.intValue())
                            : piece.asText(new String(rest, UTF_8)));
            used += piece.intValue();
        }
        return add.put("path", path.toString())
                .put("size", ((Long) batch.getVector("size").getObject(row)).intValue())
                .put(
                        "modificationTime",
                        add.get("modificationTime").intValue()
                                + (Integer) batch.getVector("timeOffset").getObject(row));
    }

    private static ObjectNode fromColumns(VectorSchemaRoot batch, int row) {
        ObjectNode add = Json.mapper()
                .createObjectNode()
                .put("path", batch.getVector("path").getObject(row).toString());
        for (String number : List.of("size", "modificationTime")) {
            add.put(number, ((Long) batch.getVector(number).getObject(row)).intValue());
        }
        ObjectNode partition = add.putObject("partitionValues");
        for (Object entry : (List<?>) batch.getVector("partitionValues").getObject(row)) {
            Object value = ((Map<?, ?>) entry).get("value");
            partition.put(((Map<?, ?>) entry).get("key").toString(), value == null ? null : value.toString());
        }
        Object root = batch.getVector("root").getObject(row);
        return root == null ? add : add.put("root", root.toString());
    }

    private static JsonNode asAdd(ArrowStreamReader reader, int row) throws IOException {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        ObjectNode add = batch.getVector("template") == null ? fromColumns(batch, row) : fromTemplate(reader, row);
        if (batch.getVector("stats") != null && !batch.getVector("stats").isNull(row)) {
            add.set(
                    "stats",
                    Json.mapper()
                            .readTree(batch.getVector("stats").getObject(row).toString()));
        }
        return add;
    }
}
