package dev.ledgerline.check.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Where the tables are kept.
 *
 * @param location what {@code --store} is given
 * @param folder shows each object under its name, as a file or, with MinIO, as a folder
 * @param environment what a process needs to reach the store
 */
record Store(String location, Path folder, Map<String, String> environment, List<Program> servers, int port) {
    static Store inDirectory(Path directory) throws IOException {
        Path folder = Files.createDirectories(directory.resolve("store"));
        return new Store(folder.toString(), folder, Map.of(), List.of(), 0);
    }

    /** Starts a server on loopback, with keys of its own. */
    static Store onMinio(Path program, Path directory) throws IOException {
        Path bucket = Files.createDirectories(directory.resolve("minio/check"));
        int port = Network.freePort();
        String secret = UUID.randomUUID().toString();
        ProcessBuilder minio = new ProcessBuilder(
                program.toString(),
                "server",
                directory.resolve("minio").toString(),
                "--quiet",
                "--address",
                "127.0.0.1:" + port,
                "--certs-dir",
                directory.resolve("certificates").toString());
        minio.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        "check",
                        "MINIO_ROOT_PASSWORD",
                        secret,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off"));
        Map<String, String> environment = Map.of(
                "AWS_ENDPOINT_URL_S3", "http://127.0.0.1:" + port,
                "AWS_ACCESS_KEY_ID", "check",
                "AWS_SECRET_ACCESS_KEY", secret,
                "AWS_SESSION_TOKEN", "",
                "AWS_REGION", "us-east-1",
                "AWS_EC2_METADATA_DISABLED", "true");
        Program server = new Program(minio, directory.resolve("minio.log"));
        return new Store("s3://check/store", bucket.resolve("store"), environment, List.of(server), port);
    }

    /** The same store, with the delays of a distant one. */
    Store behindRelay(Path launcher, Path directory) throws IOException {
        int relayPort = Network.freePort();
        ProcessBuilder command = new ProcessBuilder(
                launcher.toString(),
                "bench",
                "relay",
                "--profile=distant",
                "--listen=127.0.0.1:" + relayPort,
                "--to=127.0.0.1:" + port);
        Program relay = new Program(command, directory.resolve("relay.log"));
        Map<String, String> relayed = new HashMap<>(environment);
        relayed.put("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:" + relayPort);
        return new Store(location, folder, relayed, List.of(servers.get(0), relay), relayPort);
    }

    boolean isRemote() {
        return !servers.isEmpty();
    }

    void awaitHealth() throws InterruptedException {
        if (isRemote()) {
            servers.get(0).awaitAnswer("http://127.0.0.1:" + port + "/minio/health/cluster");
        }
    }
}
