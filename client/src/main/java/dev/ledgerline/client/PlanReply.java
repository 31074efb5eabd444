package dev.ledgerline.client;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Response;
import java.io.InputStream;

/** A plan whose head has arrived, and whose version has been checked. */
record PlanReply(Response response, long version) {

    static PlanReply open(TableRoutes routes, Request request, boolean newest, PlanFormat format) {
        VersionFloor.Check check = routes.floor().before(newest);
        return routes.transport().open(request.header("Accept", format.mediaType()), reply -> {
            String version = reply.header("Ledgerline-Version");
            if (version == null || !version.matches("[0-9]{1,18}")) {
                throw new LedgerlineException(ErrorCode.INTERNAL, reply.url() + " sent a plan without its version.");
            }
            PlanReply plan = new PlanReply(reply, Long.parseLong(version));
            check.accept(reply, plan.version());
            return plan;
        });
    }

    String tableId() {
        return VersionFloor.tableId(response);
    }

    InputStream bytes(PlanFormat format) {
        return new WholePlanStream(response.body(), format);
    }
}
