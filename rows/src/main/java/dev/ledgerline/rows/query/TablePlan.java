package dev.ledgerline.rows.query;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;

/**
 * What a query asks of one table at one version.
 *
 * @param condition holds for every row that can affect the result
 */
public record TablePlan(String table, TableInfo info, String condition) {
    /** Reaches the table that was described, and no later one of its name. */
    public TableClient in(LedgerlineClient client) {
        return client.table(table).withId(info.id()).withDeletionVectors();
    }

    public PlanRequest request() {
        return PlanRequest.where(condition).at(At.version(info.version()));
    }
}
