package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.command.Product;
import dev.ledgerline.command.Product.Result;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code backup} and {@code recover} as users run them. */
@Timeout(300)
class BackupCommandsTest {
    private static final String ROWS = "id,city\n1,Oslo\n2,Bergen\n";

    @TempDir
    Path folder;

    private Product product;

    @BeforeEach
    void prepare() {
        product = Product.in(folder);
        product.environment().putAll(S3Server.shared().environment());
    }

    @AfterEach
    void stopAll() {
        product.close();
    }

    @ParameterizedTest(name = "table on S3: {0}")
    @ValueSource(booleans = {false, true})
    void aTableComesBackFromTheOtherKindOfStore(boolean isOnS3) throws IOException {
        String bucket = S3Server.shared().newLocation();
        String backups = isOnS3 ? folder.resolve("backups").toString() : bucket;
        serveRows(isOnS3 ? bucket : product.store());

        assertThat(product.output("backup", "t", "--to", backups)).contains("Version 1 of t", "2 files; 2 copied");
        product.output("append", "t", write("later.csv", "id,city\n3,Oslo\n"));
        assertThat(product.run("recover", "t", "--from", backups).err()).contains("--replace");
        assertThat(product.output("recover", "t", "--from", backups, "--replace"))
                .contains("Version 4 of t holds version 1");

        assertThat(product.output("query", "--format", "csv", "SELECT id, city FROM t ORDER BY id"))
                .isEqualTo(ROWS);
        assertThat(product.run("files", "t", "--version", "3").err()).contains("version_expired");
        assertThat(product.output("backup", "t", "--to", backups)).contains("2 files; 0 copied");
    }

    @Test
    void aDamagedOrLostDataFileFailsTheBackup() throws IOException {
        serveRows(product.store());
        List<Path> files;
        try (Stream<Path> all = Files.walk(Path.of(product.store()))) {
            files = all.filter(path -> path.toString().endsWith(".parquet")).toList();
        }
        byte[] bytes = Files.readAllBytes(files.get(0));
        bytes[10] ^= 1;
        Files.write(files.get(0), bytes);
        String backups = folder.resolve("backups").toString();

        Result damaged = product.run("backup", "t", "--to", backups);
        assertThat(damaged.status()).isNotZero();
        assertThat(damaged.err()).contains(files.get(0) + " is damaged");

        Files.delete(files.get(0));
        assertThat(product.run("backup", "t", "--to", backups).err()).contains("is missing", "--allow-missing");
    }

    @Test
    void soDoesASoundFileInAnothersPlace() throws IOException {
        serveRows(product.store());
        product.output("create", "u", "--schema", "id long");
        product.output("append", "u", write("one.csv", "id\n1\n"));
        product.output("append", "u", write("two.csv", "id\n2\n"));
        List<Path> files;
        try (Stream<Path> all = Files.list(Path.of(product.store(), "u"))) {
            files = all.filter(path -> path.toString().endsWith(".parquet")).toList();
        }
        byte[] other = Files.readAllBytes(files.get(1));
        assertThat(files.get(0)).hasSize(other.length);
        Path registered = Files.copy(files.get(0), files.get(0).resolveSibling("registered.parquet"));
        product.output("append", "u", "--register", registered.toString());
        String backups = folder.resolve("backups").toString();

        for (Path file : List.of(files.get(0), registered)) {
            byte[] own = Files.readAllBytes(file);
            Files.write(file, other);
            Result swapped = product.run("backup", "u", "--to", backups + file.getFileName());
            assertThat(swapped.status()).isNotZero();
            assertThat(swapped.err()).contains(file + " is damaged");
            Files.write(file, own);
        }

        product.output("backup", "u", "--to", backups);
        product.output("recover", "u", "--from", backups, "--replace");
        assertThat(product.output("files", "u", "--format", "json")).containsOnlyOnce("crc32c");
    }

    @Test
    void filesBehindLinksAreNotTakenForMissing() throws IOException {
        serveRows(product.store());
        for (String partition : List.of("city=Oslo", "city=Bergen")) {
            Path linked = Path.of(product.store(), "t", partition);
            Files.createSymbolicLink(linked, Files.move(linked, folder.resolve(partition)));
        }
        String backups = folder.resolve("backups").toString();

        assertThat(List.of(
                        product.run("backup", "t", "--to", backups),
                        product.run("backup", "t", "--to", backups, "--allow-missing")))
                .allMatch(refused -> refused.status() != 0 && refused.err().contains("link"));
    }

    @Test
    void aRecoveryEndsTheFeedAndNoCommandLeavesATablesFolderInDoubt() throws IOException {
        serveRows(product.store());

        assertThat(product.run("recover", "t", "--from", product.store(), "--replace")
                        .err())
                .contains(product.store() + "/t,")
                .doesNotContain("removed");
        assertThat(product.run("changes", "t", "--from", "2").err()).contains("version_expired");
        assertThat(product.run("changes", "t", "--from", "3").status()).isZero();
        assertThat(product.run("drop", "t").err()).contains(product.store() + "/t~");
    }

    private void serveRows(String store) throws IOException {
        product.environment()
                .put("LEDGERLINE_COORDINATOR", product.coordinator(store).url());
        product.output("create", "t", "--schema", "id long, city string", "--partition-by", "city");
        product.output("append", "t", write("rows.csv", ROWS));
    }

    private String write(String name, String content) throws IOException {
        return Files.writeString(folder.resolve(name), content).toString();
    }
}
