package dev.ledgerline.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.ErasureReport;
import dev.ledgerline.api.ErasureStep;
import dev.ledgerline.api.UncommittedFiles;
import dev.ledgerline.api.VacuumReport;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The steps of {@code ledgerline erase} that a coordinator takes, in their order. They need an admin's rights, and each may be repeated. */
public final class ErasureClient {
    private final TableRoutes routes;
    private final Duration patience;

    ErasureClient(TableRoutes routes, Duration patience) {
        this.routes = routes;
        this.patience = patience;
    }

    /** Fails if an erasure could not end, as while a tag holds a version. */
    public void prepare() {
        send("preparation", new ErasureStep(patience, null, null, null), JsonNode.class);
    }

    /** Gives up all versions but the newest, and returns that. The caller must find that it has no erased row, even behind a vector. */
    public long giveUpEarlier() {
        return send("version", new ErasureStep(patience, null, null, null), JsonNode.class)
                .path("version")
                .asLong();
    }

    /** Deletes the files that only those versions had, once nothing holds them, and returns how many. */
    public long deleteFiles() {
        return send("files", new ErasureStep(patience, null, null, null), VacuumReport.class)
                .files();
    }

    /** Shows {@code choose} the files that writers have stored and not committed, a page at a time, and deletes those that it returns. */
    public void siftUncommitted(UnaryOperator<List<String>> choose) {
        UncommittedFiles page = sift("", List.of());
        while (page.next() != null) {
            page = sift(page.next(), choose.apply(page.paths()));
        }
    }

    private UncommittedFiles sift(String after, List<String> discarded) {
        return send("uncommitted-files", new ErasureStep(patience, after, discarded, null), UncommittedFiles.class);
    }

    /** Removes all that stems from the versions which were given up, and finds that it is gone. */
    public ErasureReport complete(@Nullable String author) {
        return send("completion", new ErasureStep(patience, null, null, author), ErasureReport.class);
    }

    private <T> T send(String step, ErasureStep body, Class<T> reply) {
        return routes.change(
                routes.read("POST", "/erasure/" + step).json(body).lengthy(), false, request -> routes.transport()
                        .send(request, reply));
    }
}
