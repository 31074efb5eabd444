package dev.ledgerline.core.verify;

import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The part of a verification that reads the stored indexes of the live runs. One that is absent is no problem. */
public final class IndexCheck {
    private IndexCheck() {}

    /** Returns {@code report} with what was found. Damaged indexes are deleted, so that they are built again. */
    public static VerifyReport addTo(VerifyReport report, TableLog table, Indexes indexes) {
        TableState state = table.head().peek();
        List<FacetStreams> columns = table.head().isStopped() ? List.of() : IndexedColumn.streamsOf(state);
        Queue<String> problems = new ConcurrentLinkedQueue<>(report.problems());
        AtomicLong objects = new AtomicLong(report.objects());
        new Readers(table.storage().resources())
                .forEach(
                        state.files().refs().stream().filter(Indexes::areStored).toList(), ref -> {
                            Run run = table.storage().runs().open(ref);
                            for (FacetStreams column : columns) {
                                CorruptException damage = indexes.check(run, column);
                                if (damage != null) {
                                    problems.add(
                                            "The index object " + damage.objectName()
                                                    + " was damaged or missing. No answer depends on it, and it will be built again.");
                                }
                                ColumnIndex sound = indexes.find(run, column);
                                objects.addAndGet(
                                        sound == null ? 0 : sound.objectNames().size());
                            }
                        });
        return new VerifyReport(report.version(), report.files(), objects.get(), List.copyOf(problems));
    }
}
