package dev.ledgerline.spark;

import dev.ledgerline.command.ModelRun;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class EveryReaderTest {
    @Test
    void allButTrinoAgreeWithAModelOfRandomChanges(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        List<String> shell = List.of(Shell.class.getName(), folder.toString());
        ModelRun.assertFindsNothing(
                folder, "spark", shell, "--seed=3", "--steps=28", "--every=7", "--filters=2", "--probes=1");
    }
}
