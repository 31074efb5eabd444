package dev.ledgerline.bench.rig;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.relay.Gate;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the coordinators are reached, and reach the store: directly, or through gates that can cut one off without any
 * privileges. Gated coordinators advertise host names, which each resolves to a loopback address of its own, so a gate
 * knows both ends of its connections.
 */
final class Network implements AutoCloseable {
    /**
     * One coordinator's addresses.
     *
     * @param url where clients reach it
     * @param advertisedUrl where other coordinators do
     * @param hostsFile by which it resolves names, if it is gated
     * @param store where it reaches the relay, if there is one
     */
    record Attachment(
            InetSocketAddress listen,
            String url,
            String advertisedUrl,
            @Nullable Path hostsFile,
            @Nullable InetSocketAddress store) {}

    private static final int CLIENTS = -1;
    private static final int STORE = -2;

    private final List<Gate> gates = new ArrayList<>();
    private final Set<Integer> mute = ConcurrentHashMap.newKeySet();
    private final Set<Integer> deaf = ConcurrentHashMap.newKeySet();
    private final List<Attachment> attachments;

    Network(Workspace workspace, int coordinators, boolean gated) {
        InetSocketAddress relay =
                workspace.relayedStore().map(RelayedStore::address).orElse(null);
        List<InetSocketAddress> listens = Stream.generate(Loopback::freeAddress)
                .distinct()
                .limit(coordinators)
                .toList();
        attachments = IntStream.range(0, coordinators)
                .mapToObj(index -> {
                    String url = Loopback.url(listens.get(index));
                    return gated
                            ? gate(index, listens, relay, workspace)
                            : new Attachment(listens.get(index), url, url, null, relay);
                })
                .toList();
    }

    List<Attachment> attachments() {
        return attachments;
    }

    void cutOff(int coordinator, Fault.Harm how) {
        if (how != Fault.Harm.DEAFEN) {
            mute.add(coordinator);
        }
        if (how != Fault.Harm.MUTE) {
            deaf.add(coordinator);
        }
    }

    void reconnect(int coordinator) {
        mute.remove(coordinator);
        deaf.remove(coordinator);
    }

    private boolean isCut(int from, int to) {
        return mute.contains(from) || deaf.contains(to);
    }

    private Attachment gate(
            int index, List<InetSocketAddress> listens, @Nullable InetSocketAddress relay, Workspace workspace) {
        InetSocketAddress listen = listens.get(index);
        InetSocketAddress forClients = open(CLIENTS, 0, index, listen);
        Path hosts = workspace.newFolder("network").resolve("hosts");
        for (int peer = 0; peer < listens.size(); peer++) {
            open(peer, listen.getPort(), index, listen);
        }
        Lines.toFile(hosts, out -> IntStream.range(0, listens.size())
                .forEach(peer -> out.println(hostFor(index) + " " + nameOf(peer))));
        return new Attachment(
                listen,
                Loopback.url(forClients),
                "http://" + nameOf(index) + ":" + listen.getPort(),
                hosts,
                relay == null ? null : open(index, relay.getPort(), STORE, relay));
    }

    private InetSocketAddress open(int from, int port, int to, InetSocketAddress target) {
        Gate gate = new Gate(
                new InetSocketAddress(hostFor(from), port), target, () -> isCut(from, to), () -> isCut(to, from));
        gates.add(gate);
        return new InetSocketAddress(hostFor(from), gate.port());
    }

    /** Where the gates are that this coordinator, or the clients, connect to. */
    private static String hostFor(int caller) {
        return "127.0.1." + (caller + 2);
    }

    private static String nameOf(int coordinator) {
        return "coordinator-" + coordinator;
    }

    @Override
    public void close() {
        gates.forEach(Gate::close);
    }
}
