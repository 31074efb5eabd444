package dev.ledgerline.core.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Watches what this process syncs. */
public final class Syncs {
    private Syncs() {}

    /** The paths of the files and folders that were synced while an action ran. */
    public static List<String> during(Runnable action) throws IOException {
        Path events = Files.createTempFile("syncs", ".jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.run();
            recording.dump(events);
            return RecordingFile.readAllEvents(events).stream()
                    .map(event -> event.getString("path"))
                    .toList();
        } finally {
            Files.delete(events);
        }
    }
}
