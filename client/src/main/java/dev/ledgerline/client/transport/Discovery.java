package dev.ledgerline.client.transport;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MemberList;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Learns the store's other coordinators from those that the client has.
 *
 * <p>A list is believed only if it gives its sender the very URL by which this client reached it. Otherwise a proxy or
 * another network lies between, which the client must not go around. A listed address gets neither a token nor a request
 * until it has named itself as that member, and each request then names the member too.
 */
final class Discovery {
    /** A brief command ends before it would gain anything. */
    private static final long LOOKS_APART_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long RETRY_NANOS = Duration.ofSeconds(30).toNanos();
    private static final Executor AFTER_PATIENCE =
            CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Runnable::run);

    private final Endpoints endpoints;
    private volatile boolean isLooking;
    private volatile long lookedNanos;
    private volatile @Nullable String digest;
    private volatile boolean lacksSome;

    Discovery(Endpoints endpoints) {
        this.endpoints = endpoints;
        this.lookedNanos = endpoints.nowNanos();
    }

    /** One thread at a time. Does not wait. */
    void lookIfDue(Executor helpers) {
        long sinceNanos = endpoints.nowNanos() - lookedNanos;
        if (isLooking || sinceNanos < LOOKS_APART_NANOS) {
            return;
        }
        lacksSome |= endpoints.forgetLost();
        boolean retries = lacksSome && sinceNanos > RETRY_NANOS;
        for (Endpoint source : endpoints.all()) {
            if (source.standing() != Standing.DOWN && (hasNews(source) || (retries && source.wasUsedLately()))) {
                isLooking = true;
                lookedNanos = endpoints.nowNanos();
                helpers.execute(() -> learnFrom(source));
                return;
            }
        }
    }

    private boolean hasNews(Endpoint source) {
        String changed = source.takeChangedDigest();
        return changed != null && !changed.equals(digest);
    }

    private void learnFrom(Endpoint source) {
        try (Response reply = ask(source, Request.read("GET", "/v1/members"))) {
            lacksSome = reply.status() != 200 || !adopt(reply.json(MemberList.class), source);
            digest = reply.header(MemberList.DIGEST_HEADER);
        } catch (IOException | LedgerlineException e) {
            lacksSome = true;
        } finally {
            isLooking = false;
        }
    }

    /** Returns false if some member is worth another try. */
    private boolean adopt(MemberList list, Endpoint source) {
        List<MemberList.Member> members = list.members();
        if (members.stream().noneMatch(member -> member.id().equals(list.self()) && source.leadsTo(member))) {
            return true;
        }
        endpoints.all().stream()
                .filter(known -> known.isLearned() && members.stream().noneMatch(known::leadsTo))
                .forEach(gone -> gone.regardAs(Standing.DOWN));
        boolean hasAll = true;
        for (MemberList.Member member : members) {
            if (endpoints.all().stream().noneMatch(known -> known.leadsTo(member) && !known.isLost())) {
                hasAll &= addressOf(member, source)
                        .map(address -> admit(address, member.id()))
                        .orElse(true);
            }
        }
        return hasAll;
    }

    /** Never of another scheme, which could send the token in the clear. */
    private static Optional<URI> addressOf(MemberList.Member member, Endpoint source) {
        return TransportSettings.parse(member.url()).stream()
                .filter(address -> source.url().startsWith(address.getScheme() + "://"))
                .findFirst();
    }

    private boolean admit(URI address, String id) {
        Endpoint candidate = endpoints.candidate(address, id);
        boolean isMember;
        try (Response reply = ask(candidate, Request.HEALTH)) {
            isMember = reply.status() == 200 && Objects.equals(id, reply.header(MemberList.ID_HEADER));
        } catch (IOException e) {
            isMember = false;
        }
        if (isMember) {
            endpoints.add(candidate);
        } else {
            candidate.close();
        }
        return isMember;
    }

    private static Response ask(Endpoint endpoint, Request request) throws IOException {
        Attempt attempt = new Attempt(endpoint, request, null);
        AFTER_PATIENCE.execute(() -> attempt.abort("it did not answer"));
        return attempt.run();
    }
}
