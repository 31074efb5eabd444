package dev.ledgerline.trino;

import dev.ledgerline.command.ModelRun;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ModelIT {
    @Test
    @Timeout(780)
    void trinoAgreesWithAModelOfRandomChanges(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        List<String> shell = List.of(Shell.class.getName(), System.getProperty("plugins"));
        ModelRun.assertFindsNothing(
                folder, "trino", shell, "--seed=2", "--steps=28", "--probes=1", "--only", "trino", "stock-trino");
    }
}
