package dev.ledgerline.core.simulation;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.Position;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Something that a client wants to become a version, with every attempt to get it there. */
final class Write {
    final String name;
    final long sentMillis;
    final long versionWhenSent;
    final List<Attempt> attempts = new ArrayList<>();
    final List<Long> versions = new ArrayList<>();

    /** The actions of a commit. Those of a restore or a merge are known only once it lands. */
    Edit edit = Truth.NO_ACTIONS;

    boolean storedItsFiles;

    CommitOptions options = CommitOptions.NONE;
    boolean dataChange = true;
    long leastSizeRead;
    boolean skipped;
    boolean keyed;
    boolean conflicted;
    /** What every copy states, if it has one. It then lands once however late a copy is. */
    Position position;

    Long restored;
    Merge merge;

    /** A commit's attempts are told apart in the log by their authors. Those of a merge all have the same. */
    static final class Attempt {
        final Write write;
        final String author;
        final long versionWhenSent;
        final boolean isRepeat;
        boolean refused;

        private Attempt(Write write, long versionWhenSent) {
            this.write = write;
            this.author = write.merge == null ? write.name + "." + write.attempts.size() : write.name;
            this.versionWhenSent = versionWhenSent;
            this.isRepeat = !write.versions.isEmpty();
        }
    }

    /** What has been sent for a merge. */
    static final class Merge {
        /** By task, the results that were sent before any was acknowledged. */
        final Map<Integer, List<Edit>> firstResults = new TreeMap<>();

        final Set<Integer> acknowledged = new HashSet<>();
        final Map<Integer, Map<String, Long>> tasks = new TreeMap<>();
        MergeInfo info;
        boolean abandoned;
    }

    Write(String name, long sentMillis, long versionWhenSent) {
        this.name = name;
        this.sentMillis = sentMillis;
        this.versionWhenSent = versionWhenSent;
    }

    Attempt newAttempt(long versionNow) {
        attempts.add(new Attempt(this, versionNow));
        return attempts.get(attempts.size() - 1);
    }

    String where() {
        return leastSizeRead == 0 ? null : "id >= " + leastSizeRead;
    }
}
