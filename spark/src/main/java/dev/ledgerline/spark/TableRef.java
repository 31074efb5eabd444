package dev.ledgerline.spark;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import java.io.Serializable;

/**
 * One version of one table, small enough to send with every task.
 *
 * @param id tells the table from a later one of the same name
 * @param isTimeTravel whether the user named the version
 */
public record TableRef(
        Cluster cluster,
        String name,
        String id,
        String location,
        String logLocation,
        long version,
        boolean isTimeTravel)
        implements Serializable, Source {

    /** Its calls fail once this very table has been dropped. */
    public TableClient client() {
        return cluster.client().table(name).withId(id).withDeletionVectors().withCharPadding();
    }

    /** The same for all its versions. A copy of a table keeps its id, but lies elsewhere. */
    public String identity() {
        return id + " " + location;
    }

    public boolean isSameTable(TableRef other) {
        return identity().equals(other.identity());
    }

    /** Rows that are read through this are no part of a transaction on the table. */
    public TableRef asTimeTravel() {
        return new TableRef(cluster, name, id, location, logLocation, version, true);
    }

    public TableRef at(long otherVersion) {
        return new TableRef(cluster, name, id, location, logLocation, otherVersion, isTimeTravel);
    }

    /** That of a live file, with its statistics. */
    public DataFile entryOf(String path) {
        try (Plan plan = client().plan(PlanRequest.ALL.withStats(true), version, new Split(path, path + "\1"))) {
            return plan.toList().get(0);
        }
    }
}
