package dev.ledgerline.core.cluster;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.RequestContext;

/**
 * For whom a call to a peer is made, so that it waits there as it would have here. Its time limit travels in the message.
 *
 * @param account as in {@link RequestContext#account}. Empty for the calling process's own work, and for a batch
 */
public record CallOrigin(IoClass ioClass, String account) {
    /** The commits of a batch have had their turns where they arrived. */
    static final CallOrigin BATCH = new CallOrigin(IoClass.FOREGROUND, "");

    static CallOrigin of(RequestContext context) {
        return new CallOrigin(IoClass.current(), context.account());
    }
}
