package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PythonTest {
    @Test
    void theExampleCommitsFilesAndFindsARowThroughAnArrowPlan(@TempDir Path folder) throws Exception {
        try (Served served = new Served(folder)) {
            ProcessBuilder example = Programs.python("pyarrow", served, "../examples/python/shipments.py");

            assertThat(Programs.run(example))
                    .contains("Committed version 1", "Planned files: 1", "[{'shipment_id': 142, 'port': 'Gdańsk'}]");
            assertThat(Programs.run(example)).contains("Committed version 2", "Planned files: 2");
        }
    }

    @ParameterizedTest
    @CsvSource({"test_example.py, pyarrow", "test_pyiceberg.py, 'pyarrow, pyiceberg, polars'"})
    void theTestsThatAreWrittenInPythonPass(String file, String modules, @TempDir Path folder) throws Exception {
        try (Served served = new Served(folder)) {
            assertThat(Programs.run(Programs.python(modules, served, "src/test/python/" + file)))
                    .containsPattern("Ran [1-9]");
        }
    }
}
