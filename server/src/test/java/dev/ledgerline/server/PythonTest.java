package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PythonTest {
    @ParameterizedTest
    @ValueSource(strings = {"test_pyiceberg.py", "test_manifests.py"})
    void pyIcebergAndPolarsReadThroughTheCatalog(String file, @TempDir Path folder) throws Exception {
        try (Served served = new Served(folder)) {
            ProcessBuilder tests = Programs.python("pyarrow, pyiceberg, polars", served, "src/test/python/" + file);

            assertThat(Programs.run(tests)).containsPattern("Ran [1-9]");
        }
    }
}
