package dev.ledgerline.trino;

import com.google.inject.Key;
import dev.ledgerline.api.Json;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.server.PluginInstaller;
import io.trino.spi.Plugin;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TestingSession;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Optional;

/**
 * One Trino node for the programs under {@code verification/}. Its arguments are the folder of plugins, and the classes
 * of further ones. It answers each line {@code ["query", SQL]} with the first value, and ends with its input.
 * A failure ends it too, unless the line says {@code "try"}.
 */
public final class Shell {
    private Shell() {}

    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        // Trino replaces it with its log.
        PrintStream out = System.out;
        try (StandaloneQueryRunner trino = new StandaloneQueryRunner(
                TestingSession.testSessionBuilder().build(),
                server -> server.setBaseDataDir(Optional.of(Path.of(arguments[0]))))) {
            trino.getCoordinator().getInstance(Key.get(PluginInstaller.class)).loadPlugins();
            trino.installPlugin(new IcebergPlugin());
            for (int i = 1; i < arguments.length; i++) {
                trino.installPlugin(Class.forName(arguments[i])
                        .asSubclass(Plugin.class)
                        .getConstructor()
                        .newInstance());
            }
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                String[] request = Json.mapper().readValue(line, String[].class);
                try {
                    out.println("answer: "
                            + trino.execute(request[1]).getMaterializedRows().stream()
                                    .findFirst()
                                    .map(row -> row.getField(0))
                                    .orElse(""));
                } catch (RuntimeException e) {
                    if (!request[0].equals("try")) {
                        throw e;
                    }
                    out.println("failure: " + e.toString().replace('\n', ' '));
                }
            }
        }
        System.exit(0);
    }
}
