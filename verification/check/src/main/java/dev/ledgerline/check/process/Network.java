package dev.ledgerline.check.process;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Drops one coordinator's packets with nftables. All processes share the loopback address, so each coordinator runs
 * under a group id equal to its port, by which the connections that it opens are marked.
 */
final class Network {
    private static final String TABLE = "inet ledgerline_check";

    /** A port looks free until its process has started. */
    private static final Set<Integer> GIVEN_PORTS = ConcurrentHashMap.newKeySet();

    /** Which packets are lost. */
    enum Cut {
        ISOLATE,
        /** It hears requests, but no coordinator or client hears from it. It still has the store. */
        MUTE,
        DEAFEN,
        CUT_FROM_PEERS,
        CUT_FROM_STORE,
        /** Its writes land, and it never learns so. */
        LOSE_STORE_REPLIES,
        /** Done to two coordinators, which still reach each other and so can share an old view. */
        CUT_TWO_FROM_STORE;

        boolean needsStoreServer() {
            return this == CUT_FROM_STORE || this == LOSE_STORE_REPLIES || this == CUT_TWO_FROM_STORE;
        }
    }

    private final int storePort;

    Network(int storePort) throws IOException, InterruptedException {
        this.storePort = storePort;
        for (NetworkInterface device : Collections.list(NetworkInterface.getNetworkInterfaces())) {
            if (!device.isLoopback()) {
                throw new IllegalStateException(
                        "--partitions needs a network namespace of its own. verification/check/run makes one.");
            }
        }
        nft("add table " + TABLE);
        nft("add chain " + TABLE + " sent { type filter hook output priority 0; }");
        nft("add chain " + TABLE + " received { type filter hook input priority 0; }");
    }

    /** Below the range that outgoing connections use, or one of them could take the port during a restart. */
    static int freePort() throws IOException {
        while (true) {
            try (ServerSocket socket = new ServerSocket(
                    ThreadLocalRandom.current().nextInt(20_000, 32_000), 1, InetAddress.getLoopbackAddress())) {
                if (GIVEN_PORTS.add(socket.getLocalPort())) {
                    return socket.getLocalPort();
                }
            } catch (BindException taken) {
                // Draw another.
            }
        }
    }

    /** Gives the words to put before the command of the coordinator on this port. */
    List<String> enrol(int port) throws IOException, InterruptedException {
        nft("add rule %s sent ct state new meta skgid %d ct mark set %d".formatted(TABLE, port, port));
        return List.of("setpriv", "--regid=" + port, "--keep-groups");
    }

    void cut(Cut cut, int port) throws IOException, InterruptedException {
        String opened = "ct mark " + port;
        String toPeers = opened + " ct direction original tcp dport != " + storePort;
        String fromPeers = opened + " ct direction reply tcp sport != " + storePort;
        String fromStore = opened + " tcp sport " + storePort;
        String requests = "tcp dport " + port;
        String replies = "tcp sport " + port;
        List<String> lost =
                switch (cut) {
                    case ISOLATE -> List.of(opened, requests, replies);
                    case MUTE -> List.of(toPeers, replies);
                    case DEAFEN -> List.of(fromPeers, requests);
                    case CUT_FROM_PEERS ->
                        List.of(toPeers, fromPeers, "ct mark != 0 " + requests, "ct mark != 0 " + replies);
                    case CUT_FROM_STORE, CUT_TWO_FROM_STORE -> List.of(opened + " tcp dport " + storePort, fromStore);
                    case LOSE_STORE_REPLIES -> List.of(fromStore);
                };
        nft(lost.stream()
                .map(packets -> "add rule " + TABLE + " received " + packets + " drop")
                .collect(Collectors.joining("; ")));
    }

    void heal() throws IOException, InterruptedException {
        nft("flush chain " + TABLE + " received");
    }

    private static void nft(String commands) throws IOException, InterruptedException {
        if (!Program.succeeds("nft", commands)) {
            throw new IllegalStateException("nft refused: " + commands);
        }
    }
}
