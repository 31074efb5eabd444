package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.inject.Key;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Launcher;
import dev.ledgerline.command.Product;
import io.trino.execution.QueryInfo;
import io.trino.execution.QueryStats;
import io.trino.server.PluginInstaller;
import io.trino.testing.MaterializedRow;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TestingSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** A real Trino that has loaded the plugin's folder, and a coordinator behind its catalog {@code ledger}. */
final class Cluster implements AutoCloseable {
    /** Gives tests that have such a parameter the one cluster of their run. */
    static final class Shared extends TypeBasedParameterResolver<Cluster> {
        @Override
        public Cluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).getOrComputeIfAbsent(Cluster.class);
        }
    }

    final Path folder = Files.createTempDirectory("ledgerline-trino-");
    final Product product = Product.in(folder);
    final StandaloneQueryRunner trino = new StandaloneQueryRunner(
            TestingSession.testSessionBuilder()
                    .setCatalog("ledger")
                    .setSchema("default")
                    .setSystemProperty("query_max_run_time", "2m")
                    .build(),
            server -> server.setBaseDataDir(Optional.of(Path.of(System.getProperty("plugins")))));
    final LedgerlineClient client;
    final String url;
    private boolean hasFixtures;

    Cluster() throws IOException {
        url = product.coordinator(product.store()).url();
        product.environment().put("LEDGERLINE_COORDINATOR", url);
        client = LedgerlineClient.connect(url);
        trino.getCoordinator().getInstance(Key.get(PluginInstaller.class)).loadPlugins();
        trino.createCatalog("ledger", "ledgerline", Map.of("ledgerline.coordinator", url));
    }

    /** Each row as text, such as {@code [1, a]}. */
    List<String> rows(String sql) {
        return trino.execute(sql).getMaterializedRows().stream()
                .map(MaterializedRow::toString)
                .toList();
    }

    /** They are whole only a moment after the last row. */
    QueryStats statsOf(String sql) {
        CompletableFuture<QueryInfo> ended = new CompletableFuture<>();
        trino.getCoordinator()
                .addFinalQueryInfoListener(
                        trino.executeWithPlan(trino.getDefaultSession(), sql).queryId(), ended::complete);
        return ended.orTimeout(1, TimeUnit.MINUTES).join().getQueryStats();
    }

    /** Columns are like {@code "id long, day date"}. A nested type is its JSON, in single quotes and without spaces. */
    TableClient create(String name, String columns, String... partitionBy) throws IOException {
        List<Field> schema = new ArrayList<>();
        for (String column : columns.split(", ", -1)) {
            String[] words = column.split(" ", 2);
            schema.add(Field.of(
                    words[0],
                    words[1].startsWith("{")
                            ? Json.mapper().readValue(words[1].replace('\'', '"'), DataType.class)
                            : DataType.parse(words[1])));
        }
        return client.create(name, TableDefinition.of(schema, List.of(partitionBy)));
    }

    static String struct(String field, String type) {
        return "{'type':'struct','fields':[{'name':'%s','type':'%s'}]}".formatted(field, type);
    }

    void append(String table, String jsonLines) throws IOException {
        product.output(
                "append",
                table,
                Files.writeString(folder.resolve("rows.jsonl"), jsonLines).toString());
    }

    /** Commits a copy of a file unseen, as a foreign writer may. */
    static void commit(TableClient table, Path source, String path, Map<String, String> partition) throws IOException {
        Path copy = Files.copy(
                source,
                Files.createDirectories(Path.of(table.describe().location())).resolve(path));
        table.commit(
                Actions.of(List.of(DataFile.of(path, Files.size(copy)).withPartitionValues(partition)), List.of()),
                CommitOptions.NONE.withSchemaVersion(table.describe().version()));
    }

    /** Makes a table of one fixture, and returns its name. */
    String tableOf(String fixture, String schema) throws IOException {
        String name = fixture.replace('-', '_');
        commit(create(name, schema), fixture(fixture + ".parquet"), fixture + ".parquet", Map.of());
        return name;
    }

    List<Path> filesOf(String table, String where) {
        String location = client.table(table).describe().location();
        try (Plan plan = client.table(table).plan(PlanRequest.where(where))) {
            return plan.toList().stream()
                    .map(file -> Path.of(file.location(location)))
                    .toList();
        }
    }

    /** One of the things that {@code write_files.py} writes. */
    Path fixture(String name) throws IOException {
        if (!hasFixtures) {
            python(System.getenv("DELTA_RS_PYTHON"), "deltalake", "src/test/python/write_files.py", folder.toString());
            hasFixtures = true;
        }
        return folder.resolve(name);
    }

    /** Skips the test unless that Python has the module. */
    void python(@Nullable String python, String module, String... arguments) throws IOException {
        Path log = folder.resolve("python.log");
        assumeTrue(
                python != null && run(log, python, "-c", "import " + module) == 0, "There is no Python with " + module);
        assertThat(run(log, python, arguments)).as(Files.readString(log)).isZero();
    }

    private int run(Path log, String program, String... arguments) throws IOException {
        ProcessBuilder command = new ProcessBuilder(Stream.concat(Stream.of("env", program, "-B"), Stream.of(arguments))
                .toList());
        command.environment().put("PYTHONPATH", "../python/src");
        return Launcher.awaitExit(
                product.start(command.redirectErrorStream(true).redirectOutput(log.toFile())), Duration.ofMinutes(2));
    }

    @Override
    public void close() throws IOException {
        trino.close();
        client.close();
        product.close();
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
