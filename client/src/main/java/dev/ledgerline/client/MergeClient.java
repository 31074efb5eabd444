package dev.ledgerline.client;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.Position;
import dev.ledgerline.client.transport.Refusal;
import dev.ledgerline.client.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One merge. Thread-safe, and any process may work on any of its tasks. */
public final class MergeClient {
    private final TableRoutes routes;
    private final String id;
    private final String route;

    MergeClient(TableRoutes routes, String id) {
        this.routes = routes;
        this.id = id;
        this.route = "/merges/" + Request.encode(id);
    }

    public String id() {
        return id;
    }

    public MergeInfo describe() {
        return routes.transport().send(routes.read("GET", route), MergeInfo.class);
    }

    /** Streams the files of a task, and resumes wherever a connection breaks. The caller closes the plan. */
    public Plan task(int task, boolean stats) {
        return task(task, "stats", stats ? "true" : null);
    }

    /** The same, with {@code numRecords} and the statistics of these columns alone. */
    public Plan task(int task, List<String> statsColumns) {
        return task(
                task, "statsColumns", Json.mapper().valueToTree(statsColumns).toString());
    }

    private Plan task(int task, String parameter, @Nullable String value) {
        return Plan.ofPinned(() -> PlanReply.open(
                routes,
                routes.read("GET", route + "/tasks/" + task).query(parameter, value),
                false,
                PlanFormat.COMPACT_ARROW));
    }

    /** Hands in a task's result. The first whole one counts, however many are sent. */
    public void putResult(int task, Actions actions) {
        putResult(task, actions, null);
    }

    /** The same for actions and files that were written by the columns of that version. */
    public void putResult(int task, Actions actions, @Nullable Long schemaVersion) {
        routes.transport()
                .send(actions.attachTo(routes.write("PUT", route + "/tasks/" + task + "/result")
                        .query("schemaVersion", schemaVersion)));
    }

    void renewLease(int task) {
        routes.transport().send(routes.read("POST", route + "/tasks/" + task + "/lease"));
    }

    /** Commits all results as one version, and returns it. A repeat returns the same one while keys are kept. */
    public long commit() {
        return commit(null);
    }

    /** The same, stating a {@linkplain TableClient#position position} from before any result's files were stored */
    public long commit(@Nullable Position storedAfter) {
        return commit(storedAfter, false);
    }

    /** The same, stating {@link dev.ledgerline.api.CommitOptions#byRow}. */
    public long commit(@Nullable Position storedAfter, boolean byRow) {
        try {
            return routes.version(TableRoutes.keyed(routes.write("POST", route + "/commit"), null)
                    .query("storedAfter", storedAfter)
                    .query("byRow", byRow ? true : null)
                    .lengthy());
        } catch (Refusal refusal) {
            if (refusal.code() != ErrorCode.NOT_FOUND || !refusal.followsLostReply()) {
                throw refusal;
            }
            // A committed merge is forgotten with its key, or with its table.
            throw new LedgerlineException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The commit of merge " + id + " went unanswered, and the coordinators no longer know that merge."
                            + " The write may have happened.",
                    refusal);
        }
    }

    public void abandon() {
        try {
            routes.transport().send(routes.write("DELETE", route));
        } catch (Refusal refusal) {
            // The repeat of an abandonment finds no merge.
            if (refusal.code() != ErrorCode.NOT_FOUND || !refusal.followsLostReply()) {
                throw refusal;
            }
        }
    }
}
