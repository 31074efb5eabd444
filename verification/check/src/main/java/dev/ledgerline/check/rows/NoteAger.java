package dev.ledgerline.check.rows;

import dev.ledgerline.check.history.Event.Backdated;
import dev.ledgerline.check.history.Event.Reached;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.process.Http;
import dev.ledgerline.check.process.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Vacuum deletes the uncommitted files in a writer's note once the note is a day old, and the manual says that no promise
 * rests on that day. This backdates notes as they appear and vacuums at once, so that vacuum races with living writers.
 */
record NoteAger(LocalCluster cluster, Recorder recorder, Random random) {
    private static final Pattern NOTE = Pattern.compile("write-(\\d+)(-.+)");
    private static final long AGE_MILLIS = Duration.ofDays(2).toMillis();

    void step() throws InterruptedException {
        Path notes = cluster.folderOf(RowTable.NAME).resolve("_staging");
        for (String name : Objects.requireNonNullElse(notes.toFile().list(), new String[0])) {
            Matcher note = NOTE.matcher(name);
            // Three writers in four are left alone, or few would ever commit.
            long start = recorder.now();
            if (note.matches() && note.group(2).hashCode() % 4 == 0 && isFresh(note) && backdate(notes, note)) {
                recorder.add(new Backdated(start, recorder.now()));
                vacuum();
            }
        }
    }

    private static boolean isFresh(Matcher note) {
        return Long.parseLong(note.group(1)) > System.currentTimeMillis() - AGE_MILLIS / 2;
    }

    private static boolean backdate(Path notes, Matcher note) {
        String older = ("write-%0" + note.group(1).length() + "d%s")
                .formatted(Long.parseLong(note.group(1)) - AGE_MILLIS, note.group(2));
        return notes.resolve(note.group())
                .toFile()
                .renameTo(notes.resolve(older).toFile());
    }

    private void vacuum() throws InterruptedException {
        Target target = cluster.target(RowTable.NAME);
        String url = target.coordinator(random.nextInt(target.coordinators().size()));
        if (Http.post(
                        url + "/v1/tables/" + RowTable.NAME + "/vacuum",
                        target.tokens().admin())
                .isPresent()) {
            recorder.add(new Reached("vacuum of a writer's note"));
        }
    }
}
