package dev.ledgerline.cli;

import dev.ledgerline.command.TemporaryFolders;
import dev.ledgerline.server.Coordinator;
import dev.ledgerline.server.CoordinatorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs common commands against a throwaway coordinator on loopback. The launcher has the JVM record the classes that
 * this loads, and maps them into later processes, which then need not parse and verify them.
 */
public final class Rehearsal {
    private static final String ADD = """
            {"add":{"path":"a.parquet","size":1,"partitionValues":{"day":"2026-12-01"},"stats":{"numRecords":1,"minValues":{"id":1},"maxValues":{"id":2}}}}
            """;

    private static final String REMOVE = """
            {"remove":{"path":"a.parquet"}}
            """;

    private Rehearsal() {}

    public static void main(String[] arguments) throws IOException {
        Path folder = Files.createTempDirectory("ledgerline-rehearsal-");
        String actions = Files.writeString(folder.resolve("actions"), ADD).toString();
        CoordinatorConfig config = CoordinatorConfig.of(folder.resolve("store").toString(), folder.resolve("local"));
        try (Coordinator coordinator = Coordinator.start(config)) {
            String at = "--coordinator=" + coordinator.url();
            Main.run("create", "t", at, "--schema", "day date, id long", "--partition-by", "day");
            Main.run("commit", "t", at, actions);
            Main.run("files", "t", at, "--where", "id = 1 AND day > '2026-01-01'");
            Main.run("files", "t", at, "--format", "paths");
            Main.run("describe", "t", at);
            Main.run("describe", "missing", at);
            Main.run("history", "t", at);
            Main.run("changes", "t", at, "--from", "0");
            Main.run("coordinator", "--help");
            Main.run("--help");
            Main.run("checkpoint", "t", at);
            handOver(coordinator, CoordinatorConfig.of(config.store(), folder.resolve("heir")), folder);
            if (List.of(arguments).contains("s3")) {
                S3Rehearsal.run(folder.resolve("s3"));
            }
        } finally {
            TemporaryFolders.delete(folder);
        }
        System.exit(0);
    }

    /** Has another coordinator load the table from its checkpoint, follow it, and take it over. */
    private static void handOver(Coordinator first, CoordinatorConfig config, Path folder) throws IOException {
        String actions = Files.writeString(folder.resolve("removal"), REMOVE).toString();
        try (Coordinator heir = Coordinator.start(config)) {
            String at = "--coordinator=" + heir.url();
            Main.run("files", "t", at, "--where", "id IN (1, 2)");
            Main.run("commit", "t", at, actions);
            first.close();
            Main.run("checkpoint", "t", at, "--full");
        }
    }
}
