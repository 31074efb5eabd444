package dev.ledgerline.client.transport;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MemberList;
import dev.ledgerline.api.PositionException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;

/** The attempts at one request: where each goes, how long to wait in between, and when to give up. */
final class Call<T> {
    private static final long FIRST_PAUSE_MILLIS = 25;

    /** Short, so that callers are served soon after a takeover ends. */
    private static final long LONGEST_PAUSE_MILLIS = 800;

    private static final Duration AVOID_DEAD_COORDINATOR = Duration.ofMillis(250);

    /** What a proxy would answer to every repeat as well: the request is not allowed, or is too long for it. */
    private static final Set<Integer> LASTING_STATUSES = Set.of(401, 403, 413, 414, 431);

    private final Transport transport;
    private final Endpoints endpoints;

    private final Transport.Reader<T> reader;
    private final Set<Endpoint> tried = new HashSet<>();
    private final Set<Endpoint> lackingPosition = new HashSet<>();
    private final long startNanos = System.nanoTime();
    private Request request;
    private String lastFailure = "";
    private long firstFailureNanos;
    private long retryAfterMillis;
    private int failures;
    private int pauses;
    private boolean replyLost;

    Call(Transport transport, Endpoints endpoints, Request request, Transport.Reader<T> reader) {
        this.transport = transport;
        this.endpoints = endpoints;
        this.request = request;
        this.reader = reader;
    }

    T run() {
        try {
            return attemptUntilAnswered();
        } catch (Refusal refusal) {
            throw refusal;
        } catch (Exception e) {
            // Callers take any other failure to mean that nothing was written, and delete their data files.
            if (isInDoubt()) {
                throw outcomeUnknown(e);
            }
            throw e;
        }
    }

    private T attemptUntilAnswered() {
        while (true) {
            if (isCancelled()) {
                throw LedgerlineException.busy(
                        transport.isClosed() ? "The client is closed." : "The caller was interrupted.");
            }
            Race race = transport.race(endpoints.next(tried), failures == 0 ? request : asRepeat());
            try {
                return read(race, race.run());
            } catch (Refusal refusal) {
                noteRefusal(race, refusal);
            } catch (SSLHandshakeException e) {
                refuseUntrusted(race, e);
                noteBreak(race, e);
            } catch (IOException e) {
                noteBreak(race, e);
                reader.rest(request).ifPresent(rest -> {
                    request = rest;
                    failures = 0;
                    pauses = 0;
                });
            }
            awaitNextAttempt(race.hedging());
        }
    }

    private Request asRepeat() {
        return request.with(
                MemberList.WAITED_HEADER, Long.toString(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    }

    private T read(Race race, Response reply) throws IOException {
        replyLost |= race.wasHedged();
        try {
            if (reply.status() / 100 != 2) {
                throw refusalIn(reply);
            }
            reply.setFollowsLostReply(replyLost);
            // A write has happened by now, whatever becomes of its reply.
            replyLost |= request.isWrite();
            transport.noteContact();
            transport.noteReply(reply);
            request.noteSuccess(reply);
            return reader.read(reply);
        } catch (Throwable e) {
            reply.close();
            throw e;
        }
    }

    private LedgerlineException refusalIn(Response reply) throws IOException {
        retryAfterMillis = retryAfterMillis(reply);
        Refusal refusal = Refusal.of(reply, replyLost);
        if (refusal != null) {
            transport.noteContact();
            return refusal;
        }
        // A proxy may have passed the request on before it answered.
        replyLost = true;
        int status = reply.status();
        String answer = "it answered with status " + status + ", but not as a Ledgerline coordinator does";
        if (status >= 500 || (transport.hasHadContact() && !LASTING_STATUSES.contains(status))) {
            throw new IOException(answer);
        }
        ErrorCode code =
                switch (status) {
                    case 401 -> ErrorCode.UNAUTHORIZED;
                    case 403 -> ErrorCode.FORBIDDEN;
                    default -> ErrorCode.BAD_REQUEST;
                };
        return new LedgerlineException(code, reply.url() + ": " + answer + ". Check the URL, and any proxy.");
    }

    private static long retryAfterMillis(Response reply) {
        String seconds = reply.header("Retry-After");
        return seconds != null && seconds.matches("[0-9]{1,4}") ? Long.parseLong(seconds) * 1000 : 0;
    }

    private void noteRefusal(Race race, Refusal refusal) {
        switch (refusal.code()) {
            // For as long as those who were refused with this one may take to come back.
            case BUSY ->
                race.first().endpoint().refusedAsBusy(Duration.ofMillis(retryAfterMillis + LONGEST_PAUSE_MILLIS));
            case OUTCOME_UNKNOWN -> {
                if (refusal.position() == PositionException.Reason.STALE) {
                    // Every repeat would be told the same.
                    throw unlessInDoubt(refusal);
                }
                replyLost = true;
            }
            case CORRUPT -> {
                // One URL may lead to a copy of the store.
                lackingPosition.add(race.first().endpoint());
                if (refusal.position() == null || endpoints.alternativeTo(lackingPosition) == null) {
                    throw unlessInDoubt(refusal);
                }
            }
            case UNAUTHORIZED, FORBIDDEN -> {
                // A coordinator that the user did not name may have other tokens.
                if (!race.answerer().isLearned()) {
                    throw unlessInDoubt(refusal);
                }
                race.answerer().regardAs(Standing.DOWN);
            }
            case BAD_REQUEST, TOO_LARGE, SPILL_CAP_EXCEEDED -> throw unlessInDoubt(refusal);
            default -> throw refusal;
        }
        tried.add(race.first().endpoint());
        lastFailure = refusal.detail();
        transport.noteSetback(refusal);
    }

    /** This coordinator wrote nothing, but it may not have got far enough to recognise a repeat. */
    private LedgerlineException unlessInDoubt(Refusal refusal) {
        return isInDoubt() ? new LedgerlineException(refusal.code(), refusal.detail(), refusal) : refusal;
    }

    private boolean isInDoubt() {
        return replyLost && request.isWrite();
    }

    private void refuseUntrusted(Race race, SSLHandshakeException e) {
        if (e.getCause() instanceof CertificateException
                && !race.first().endpoint().isLearned()) {
            String url = race.first().endpoint().url();
            throw new LedgerlineException(
                    ErrorCode.UNAUTHORIZED,
                    "The certificate of " + url + " is not trusted (" + e.getMessage()
                            + "). Name its authority's PEM file in LEDGERLINE_CA_CERT.",
                    e);
        }
    }

    private void noteBreak(Race race, IOException e) {
        Attempt attempt = race.first();
        Endpoint endpoint = attempt.endpoint();
        replyLost |= attempt.mayHaveArrived() || race.wasHedged();
        lastFailure = endpoint.url() + ": " + e.getMessage() + ".";
        transport.noteSetback(new LedgerlineException(ErrorCode.BUSY, lastFailure, e));
        tried.add(endpoint);
        if (attempt.mayHaveMetAnOldConnection()) {
            endpoint.closeIdle();
        } else if (!Thread.currentThread().isInterrupted()) {
            endpoint.avoid(Standing.DOWN, AVOID_DEAD_COORDINATOR);
        }
    }

    private void awaitNextAttempt(Hedging budget) {
        if (failures++ == 0) {
            firstFailureNanos = System.nanoTime();
        }
        Duration patience = transport.patience();
        Endpoint untried = endpoints.alternativeTo(tried);
        if (untried != null && mayRepeatAt(untried, budget)) {
            return;
        }
        if (leftMillis(patience) <= 0) {
            throw LedgerlineException.busy(
                    "No coordinator served the request within " + patience.toSeconds() + " s. " + lastFailure);
        }
        do {
            pause(Math.max(0, Math.min(leftMillis(patience), nextPauseMillis())));
            if (endpoints.all().stream().allMatch(each -> each.isLost() || tried.contains(each))
                    || endpoints.alternativeTo(Set.of()) != null) {
                tried.clear();
            }
        } while (leftMillis(patience) > 0 && !isCancelled() && !mayRepeatAt(endpoints.choose(tried), budget));
    }

    /** An overloaded coordinator takes a repeat for a new request, so unlimited repeats would keep it overloaded. */
    private static boolean mayRepeatAt(Endpoint endpoint, Hedging budget) {
        return !endpoint.isOverloaded() || budget.trySpend();
    }

    private long leftMillis(Duration patience) {
        return patience.minusNanos(System.nanoTime() - firstFailureNanos).toMillis();
    }

    private boolean isCancelled() {
        return Thread.currentThread().isInterrupted() || transport.isClosed();
    }

    /** Random, so that thousands of callers that failed together do not return together. */
    private long nextPauseMillis() {
        long ceiling = Math.min(LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << Math.min(pauses++, 10));
        long pause = retryAfterMillis + ThreadLocalRandom.current().nextLong(ceiling + 1);
        retryAfterMillis = 0;
        return pause;
    }

    private static void pause(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private LedgerlineException outcomeUnknown(Exception failure) {
        String cause = failure instanceof LedgerlineException known ? known.detail() : failure + ".";
        String key = request.headers().get(Transport.IDEMPOTENCY_KEY);
        String remedy = key == null ? "" : " Repeat it with the idempotency key " + key + " to find out.";
        return new LedgerlineException(
                ErrorCode.OUTCOME_UNKNOWN, cause + " The write may have happened." + remedy, failure);
    }
}
