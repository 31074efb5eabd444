package dev.ledgerline.client.transport;

import dev.ledgerline.api.MemberList;
import dev.ledgerline.api.Sequencing;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.LongSupplier;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator as this client knows it: its idle connections, its requests in flight and its standing. Thread-safe.
 */
final class Endpoint {
    /** How long what a coordinator said of its load is believed, and how long it counts as in use. */
    private static final long LATELY_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long AVOID_AS_ASKED_NANOS = Duration.ofSeconds(1).toNanos();

    /** Longer than an overloaded coordinator keeps a small request waiting. */
    private static final long OVERLOAD_BELIEVED_NANOS = Duration.ofSeconds(2).toNanos();

    private final URI address;

    /** The id of the process that is expected here, unless the user gave this address. */
    private final @Nullable String member;

    private final LongSupplier clock;
    private final TransportSettings settings;
    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
    private final Set<Attempt> inFlight = ConcurrentHashMap.newKeySet();
    private volatile long lastHeardNanos;
    private volatile long lastUsedNanos;
    private volatile Sequencing sequencing = Sequencing.NONE;
    private volatile long avoidedUntilNanos;
    private volatile long busyUntilNanos;
    private volatile Standing standing = Standing.TRUSTED;
    private volatile boolean asksToBeAvoided;
    private volatile boolean saidOverloaded;
    private volatile boolean saidBacklog;
    private volatile @Nullable String digest;
    private volatile @Nullable String takenDigest;
    private volatile boolean closed;

    Endpoint(URI address, @Nullable String member, TransportSettings settings, LongSupplier clock) {
        this.address = address;
        this.member = member;
        this.settings = settings;
        this.clock = clock;
        lastHeardNanos = clock.getAsLong();
        lastUsedNanos = lastHeardNanos - LATELY_NANOS;
        busyUntilNanos = lastHeardNanos;
    }

    String url() {
        return address.toString();
    }

    boolean isLearned() {
        return member != null;
    }

    /** Anything may have taken such an address meanwhile, so only {@link Discovery} brings it back. */
    boolean isLost() {
        return isLearned() && standing == Standing.DOWN;
    }

    boolean leadsTo(MemberList.Member listed) {
        return url().equalsIgnoreCase(listed.url()) && (member == null || member.equals(listed.id()));
    }

    /** The digest of its list of members, once for each change. */
    @Nullable
    String takeChangedDigest() {
        String before = takenDigest;
        takenDigest = digest;
        return Objects.equals(before, takenDigest) ? null : takenDigest;
    }

    /** The most recently used idle connection, or one that is not yet connected. */
    Connection connection() {
        Connection connection = idle.pollFirst();
        return connection == null ? new Connection() : connection;
    }

    void connect(Connection connection) throws IOException {
        connection.connect(address, settings.tls());
    }

    ClassicHttpRequest head(Request request) {
        BasicClassicHttpRequest head = new BasicClassicHttpRequest(request.method(), (String) null);
        head.setPath(address.getRawPath() + request.target());
        head.addHeader("Host", address.getRawAuthority());
        if (member != null) {
            head.addHeader(MemberList.ID_HEADER, member);
        }
        if (settings.token() != null && !(isLearned() && request.equals(Request.HEALTH))) {
            head.addHeader("Authorization", "Bearer " + settings.token());
        }
        request.headers().forEach(head::addHeader);
        if (request.bodyBytes() < 0) {
            head.addHeader("Transfer-Encoding", "chunked");
        } else if (!request.method().equals("GET")) {
            head.addHeader("Content-Length", request.bodyBytes());
        }
        return head;
    }

    void keep(Connection connection) {
        connection.becomeIdle(clock.getAsLong());
        idle.addFirst(connection);
        if (closed) {
            closeIdle();
        }
    }

    void closeOldIdle() {
        for (Connection oldest = idle.peekLast(); oldest != null && isTooOld(oldest); oldest = idle.peekLast()) {
            if (idle.removeLastOccurrence(oldest)) {
                oldest.close();
            }
        }
    }

    private boolean isTooOld(Connection connection) {
        return connection.isTooOld(!connection.equals(idle.peekFirst()), clock.getAsLong());
    }

    void closeIdle() {
        for (Connection connection = idle.poll(); connection != null; connection = idle.poll()) {
            connection.close();
        }
    }

    Set<Attempt> inFlight() {
        return inFlight;
    }

    boolean hasCallers() {
        return inFlight.stream().anyMatch(attempt -> attempt.race() != null);
    }

    void noteUse() {
        lastUsedNanos = clock.getAsLong();
    }

    boolean wasUsedLately() {
        return clock.getAsLong() - lastUsedNanos < LATELY_NANOS;
    }

    void heard(Sequencing load) {
        sequencing = load;
        lastHeardNanos = clock.getAsLong();
    }

    void heard(Response reply) {
        heard(Sequencing.parse(reply.header(Sequencing.HEADER)));
        digest = reply.header(MemberList.DIGEST_HEADER);
        asksToBeAvoided = reply.header(MemberList.AVOID_HEADER) != null;
        saidOverloaded = reply.header(MemberList.OVERLOADED_HEADER) != null;
        saidBacklog = reply.header(MemberList.BACKLOG_HEADER) != null;
    }

    boolean asksToBeAvoided() {
        return asksToBeAvoided;
    }

    void refusedAsBusy(Duration believedFor) {
        busyUntilNanos = clock.getAsLong() + believedFor.toNanos();
    }

    boolean saysOverloaded() {
        return saidOverloaded && isBelieved();
    }

    /** Whether it has said why that request is late, so that neither a copy nor an early probe is of use. */
    boolean explainsDelayOf(Request request) {
        return (saidOverloaded || (saidBacklog && request.isWrite())) && isBelieved();
    }

    /** Whether its last reply, however old, told of more work than it can do. */
    boolean wasBusy() {
        return saidOverloaded || saidBacklog;
    }

    private boolean isBelieved() {
        return clock.getAsLong() - lastHeardNanos < OVERLOAD_BELIEVED_NANOS;
    }

    /** Whether it says so, or has lately refused a request and still has others of this client's. More could only add to that. */
    boolean isOverloaded() {
        return saysOverloaded() || (clock.getAsLong() - busyUntilNanos < 0 && hasCallers());
    }

    Sequencing sequencing() {
        return clock.getAsLong() - lastHeardNanos < LATELY_NANOS ? sequencing : Sequencing.NONE;
    }

    /** A sequencer with a backlog may make few commits just because it is not spared. */
    boolean deservesSparingAmong(int coordinators) {
        Sequencing load = sequencing();
        return load.deservesSparingAmong(coordinators) || (saidBacklog && load.standsOutAmong(coordinators));
    }

    long nowNanos() {
        return clock.getAsLong();
    }

    long lastHeardNanos() {
        return lastHeardNanos;
    }

    /** Sends requests elsewhere until a probe, made no sooner than {@code atLeast} from now, is answered promptly. */
    synchronized void avoid(Standing verdict, Duration atLeast) {
        avoidedUntilNanos = clock.getAsLong() + atLeast.toNanos();
        standing = verdict == Standing.DOWN || standing == Standing.TRUSTED ? verdict : standing;
    }

    Standing standing() {
        return standing;
    }

    boolean deservesAnotherChance() {
        long now = clock.getAsLong();
        return standing == Standing.TRUSTED
                ? asksToBeAvoided && now - lastHeardNanos > AVOID_AS_ASKED_NANOS
                : !isLost() && now - avoidedUntilNanos >= 0;
    }

    /** Records what a probe found. */
    synchronized void regardAs(Standing verdict) {
        standing = verdict;
    }

    void close() {
        closed = true;
        closeIdle();
        inFlight.forEach(attempt -> attempt.abort("the client was closed"));
    }
}
