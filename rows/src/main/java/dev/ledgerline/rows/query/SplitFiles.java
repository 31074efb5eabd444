package dev.ledgerline.rows.query;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** The files of a plan of any size. It holds one split of them, and no connection while they are read. */
final class SplitFiles implements Iterator<DataFile> {
    private final TableClient table;
    private final PlanRequest request;
    private final long version;
    private final Iterator<Split> splits;
    private Iterator<DataFile> files = Collections.emptyIterator();

    SplitFiles(TableClient table, PlanRequest request, SplitPlan plan) {
        this.table = table;
        this.request = request;
        this.version = plan.version();
        this.splits = plan.splits().iterator();
    }

    @Override
    public boolean hasNext() {
        while (!files.hasNext() && splits.hasNext()) {
            try (Plan split = table.plan(request, version, splits.next())) {
                files = split.toList().iterator();
            }
        }
        return files.hasNext();
    }

    @Override
    public DataFile next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return files.next();
    }
}
