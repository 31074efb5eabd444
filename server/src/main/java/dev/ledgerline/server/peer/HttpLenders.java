package dev.ledgerline.server.peer;

import dev.ledgerline.core.cache.Owners;
import dev.ledgerline.core.cluster.members.Shares;
import dev.ledgerline.server.http.MediaTypes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.client.BytesRequestContent;
import org.eclipse.jetty.client.CompletableResponseListener;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.http.HttpMethod;

/** Asks other coordinators for bytes from their disks. Thread-safe. */
public final class HttpLenders implements Shares.Line {
    private final HttpPeers peers;

    public HttpLenders(HttpPeers peers) {
        this.peers = peers;
    }

    @Override
    public CompletableFuture<byte[]> borrow(String address, long asked, long asker, byte[] message, boolean isUrgent) {
        Request request = peers.authorized(
                        address + MemberRoutes.RANGES + "?asked=" + asked + "&asker=" + asker + "&urgent=" + isUrgent)
                .tag(MemberRoutes.RANGES)
                .method(HttpMethod.POST)
                .timeout(Owners.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .body(new BytesRequestContent(MediaTypes.BYTES, message));
        return new CompletableResponseListener(request)
                .send()
                .thenApply(reply -> reply.getStatus() == 200 ? reply.getContent() : new byte[0]);
    }
}
