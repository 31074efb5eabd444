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
     * @param jvmOptions by which it resolves names, and trusts the store
     * @param storeUrl where it reaches the relay, if there is one
     */
    record Attachment(
            InetSocketAddress listen,
            String url,
            String advertisedUrl,
            List<String> jvmOptions,
            @Nullable String storeUrl) {}

    private static final int CLIENTS = -1;
    private static final int STORE = -2;

    private final List<Gate> gates = new ArrayList<>();
    private final Set<Integer> mute = ConcurrentHashMap.newKeySet();
    private final Set<Integer> deaf = ConcurrentHashMap.newKeySet();
    private final List<Attachment> attachments;

    Network(Workspace workspace, int coordinators, boolean gated) {
        List<InetSocketAddress> listens = Stream.generate(Loopback::freeAddress)
                .distinct()
                .limit(coordinators)
                .toList();
        attachments = IntStream.range(0, coordinators)
                .mapToObj(index -> attach(index, listens, gated, workspace))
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

    private Attachment attach(int index, List<InetSocketAddress> listens, boolean gated, Workspace workspace) {
        InetSocketAddress listen = listens.get(index);
        List<String> hosts = new ArrayList<>();
        List<String> jvmOptions = new ArrayList<>();
        for (int peer = 0; gated && peer < listens.size(); peer++) {
            open(hostFor(peer), listen.getPort(), peer, index, listen);
            hosts.add(hostFor(index) + " " + nameOf(peer));
        }
        RelayedStore store = workspace.relayedStore().orElse(null);
        TlsEndpoint tls = store == null ? null : store.tls();
        String storeUrl = null;
        if (tls != null) {
            for (InetSocketAddress address : tls.addresses()) {
                String gateHost = "127.1." + index + "." + address.getAddress().getAddress()[3];
                InetSocketAddress reached = gated ? open(gateHost, tls.port(), index, STORE, address) : address;
                hosts.add(reached.getHostString() + " " + TlsEndpoint.HOST);
            }
            jvmOptions.addAll(tls.clientJvmOptions());
            storeUrl = tls.url();
        } else if (store != null) {
            InetSocketAddress relay = store.address();
            storeUrl = Loopback.url(gated ? open(hostFor(index), relay.getPort(), index, STORE, relay) : relay);
        }
        if (!hosts.isEmpty()) {
            Path file = workspace.newFolder("network").resolve("hosts");
            Lines.toFile(file, out -> hosts.forEach(out::println));
            jvmOptions.add("-Djdk.net.hosts.file=" + file);
        }
        return new Attachment(
                listen,
                Loopback.url(gated ? open(hostFor(CLIENTS), 0, CLIENTS, index, listen) : listen),
                gated ? "http://" + nameOf(index) + ":" + listen.getPort() : Loopback.url(listen),
                jvmOptions,
                storeUrl);
    }

    private InetSocketAddress open(String host, int port, int from, int to, InetSocketAddress target) {
        Gate gate = new Gate(new InetSocketAddress(host, port), target, () -> isCut(from, to), () -> isCut(to, from));
        gates.add(gate);
        return new InetSocketAddress(host, gate.port());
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
