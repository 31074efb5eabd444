package dev.ledgerline.core.compaction;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.snapshot.Snapshot;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compaction as a function from objects to objects, so that any process that can reach the store can do it. */
public final class CompactionTask {
    private final Storage storage;
    private final RunId id;

    public CompactionTask(Storage storage, RunId id) {
        this.storage = storage;
        this.id = id;
    }

    /** What a worker does with the lease of this task. */
    public void carryOut() {
        Snapshot inputs = Envelope.COMPACTION.read(storage.store(), id.objectName("job"), Snapshot.class);
        if (inputs == null) {
            throw LedgerlineException.notFound(
                    "There is no compaction " + id + " in " + storage.store().location() + ".");
        }
        RunRef output = storage.merge(storage.open(inputs), id.bornSlot(), Cores.Priority.BULK);
        Change result = new Change(Stream.ofNullable(output).toList(), List.of(), false, 0);
        Envelope.TASK_RESULT.create(storage.store(), resultName(), result);
    }

    void publish(List<LiveRun> inputs) {
        Envelope.COMPACTION.create(storage.store(), id.objectName("job"), new Snapshot(inputs));
    }

    @Nullable
    RunRef output() {
        Change result = Envelope.TASK_RESULT.read(storage.store(), resultName(), Change.class);
        return result == null || result.adds().size() != 1
                ? null
                : result.adds().get(0);
    }

    private String resultName() {
        return id.objectName("result-0");
    }
}
