package dev.ledgerline.rows.query;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;

/**
 * What a query asks of one table at one version.
 *
 * @param condition holds for every row that can affect the result
 * @param idleTerms the terms of the query's filters on the table that can rule nothing out
 */
public record TablePlan(String table, TableInfo info, String condition, List<String> idleTerms) {
    /** Reaches the table that was described, and no later one of its name. */
    public TableClient in(LedgerlineClient client) {
        return client.table(table).withId(info.id()).withDeletionVectors();
    }

    public PlanRequest request() {
        return PlanRequest.where(condition).at(At.version(info.version()));
    }

    /** The caller may change the list. */
    List<DataFile> firstFiles(LedgerlineClient client, int count) {
        if (condition.equals(Pushdown.NONE)) {
            return new ArrayList<>();
        }
        try (Plan files = in(client).plan(request())) {
            return StreamSupport.stream(files.spliterator(), false)
                    .limit(count)
                    .collect(Collectors.toCollection(ArrayList::new));
        }
    }
}
