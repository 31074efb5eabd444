package dev.ledgerline.core.upkeep.compaction;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A merge of runs that a sequencer has another coordinator do. That one only stores new objects, and the sequencer
 * decides whether the log names them. So an errand may be lost, late or done twice.
 *
 * @param shelf null for a merge of {@code files}, and otherwise the kind of the {@code records}
 */
public record Errand(List<LiveRun> files, @Nullable RecordKind shelf, List<DatedRun> records, long bornSlot) {
    /** The coordinators that take errands. */
    public interface Runners {
        Runners NONE = new Runners() {
            @Override
            public int count() {
                return 0;
            }

            @Override
            public @Nullable RunRef run(Errand errand) {
                return null;
            }
        };

        int count();

        /** Waits for the output. Null if nobody has done it, for whatever reason. */
        @Nullable
        RunRef run(Errand errand);
    }

    static Errand ofFiles(List<LiveRun> inputs, long bornSlot) {
        return new Errand(inputs, null, List.of(), bornSlot);
    }

    static Errand ofRecords(RecordKind shelf, List<DatedRun> inputs, long bornSlot) {
        return new Errand(List.of(), shelf, inputs, bornSlot);
    }

    public RunId firstInput() {
        return shelf == null ? files.get(0).id() : records.get(0).id();
    }

    /** About what it costs, in rows. */
    long weight() {
        return files.stream().mapToLong(LiveRun::liveWeight).sum()
                + records.stream().mapToLong(run -> run.ref().rows()).sum();
    }
}
