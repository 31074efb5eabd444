package dev.ledgerline.check.process;

import dev.ledgerline.check.history.Event.Reached;
import dev.ledgerline.check.history.Recorder;
import java.io.File;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** Notes each bitmap of dead rows that appears in a table's store. Used by one thread. */
public final class SavedBitmaps {
    private final File logs;
    private final Recorder recorder;
    private final Set<String> seen = new HashSet<>();

    public SavedBitmaps(Path tableFolder, Recorder recorder) {
        this.logs = tableFolder.resolve("_ledgerline").toFile();
        this.recorder = recorder;
    }

    public void sample() {
        for (File log : Objects.requireNonNullElse(logs.listFiles(), new File[0])) {
            sample(new File(log, "runs"));
        }
    }

    private void sample(File runs) {
        for (File folder : Objects.requireNonNullElse(runs.listFiles(), new File[0])) {
            for (String name : Objects.requireNonNullElse(folder.list(), new String[0])) {
                if (name.endsWith(".dead") && seen.add(name)) {
                    recorder.add(new Reached("saved dead rows"));
                }
            }
        }
    }
}
