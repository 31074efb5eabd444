package dev.ledgerline.server.routes;

import dev.ledgerline.api.ErasureStep;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.UncommittedFiles;
import dev.ledgerline.api.VacuumReport;
import dev.ledgerline.core.upkeep.erasure.Erasure;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;

/** The steps that {@code erase} has a coordinator take, in their order. */
record ErasureRoutes(Tables tables, Admission lanes) {
    List<Route> routes() {
        return List.of(
                step("prepareErasure", "preparation", (erasure, step) -> {
                    erasure.prepare();
                    return Map.of();
                }),
                step("giveUpEarlierVersions", "version", (erasure, step) -> Map.of("version", erasure.giveUpEarlier())),
                step("deleteErasedFiles", "files", (erasure, step) -> new VacuumReport(erasure.deleteFiles(), false)),
                step("siftUncommittedFiles", "uncommitted-files", ErasureRoutes::sift),
                step("completeErasure", "completion", (erasure, step) -> erasure.complete(step.author())));
    }

    private static UncommittedFiles sift(Erasure erasure, ErasureStep step) {
        List<String> discarded = Objects.requireNonNullElse(step.discard(), List.of());
        if (discarded.stream().anyMatch(Objects::isNull)) {
            throw LedgerlineException.badRequest("\"discard\" holds a null.");
        }
        return erasure.sift(discarded, Objects.requireNonNullElse(step.after(), ""));
    }

    private Route step(String name, String path, BiFunction<Erasure, ErasureStep, Object> work) {
        return Route.of(
                name,
                "POST /v1/tables/{table}/erasure/" + path,
                Role.ADMIN,
                exchange -> exchange.runWithJson(lanes.upkeep(), ErasureStep.class, step -> {
                    Duration patience = Objects.requireNonNullElse(step.patience(), ErasureStep.DEFAULT_PATIENCE);
                    exchange.sendJson(
                            200,
                            work.apply(
                                    tables.open(exchange)
                                            .erasure(tables.ledger().caches(), patience),
                                    step));
                }));
    }
}
