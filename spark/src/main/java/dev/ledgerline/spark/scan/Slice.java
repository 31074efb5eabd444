package dev.ledgerline.spark.scan;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.spark.TableRef;
import java.io.Serializable;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of a plan. It names the same files in the same order whenever, and at whichever coordinator, it is fetched. */
public record Slice(
        TableRef table,
        @Nullable String where,
        @Nullable String from,
        @Nullable String to,
        FileGroups groups) implements Serializable {

    /** Fetches all at once, so that the coordinator does not wait while rows are processed. */
    public List<DataFile> fetch() {
        try (Plan plan = table.client().plan(PlanRequest.where(where), table.version(), new Split(from, to))) {
            return plan.toList().stream()
                    .filter(file -> groups.holds(file.path()))
                    .sorted(Comparator.comparing(DataFile::path))
                    .toList();
        }
    }
}
