package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PythonTest {
    @Test
    void pyIcebergAndPolarsReadThroughTheCatalog(@TempDir Path folder) throws Exception {
        try (Served served = new Served(folder)) {
            ProcessBuilder tests =
                    Programs.python("pyarrow, pyiceberg, polars", served, "src/test/python/test_pyiceberg.py");

            assertThat(Programs.run(tests)).containsPattern("Ran [1-9]");
        }
    }
}
