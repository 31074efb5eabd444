package dev.ledgerline.server.http;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.server.admission.Caller;

/** A request that waits for a place although its write may have happened. A lane's refusal would deny that, so it goes on without one. */
record BegunWrite(Exchange exchange, Runnable finish) implements Caller {
    @Override
    public void refuse(LedgerlineException reason) {
        exchange.resume(finish);
    }

    @Override
    public String table() {
        return exchange.table();
    }

    @Override
    public String client() {
        return exchange.client();
    }

    @Override
    public String kind() {
        return exchange.kind();
    }

    @Override
    public long stalledNanos() {
        return exchange.stalledNanos();
    }

    @Override
    public void cutOff() {
        exchange.cutOff();
    }
}
