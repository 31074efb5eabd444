package dev.ledgerline.bench.rig;

import dev.ledgerline.bench.relay.Tls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Where coordinators reach a relay as they would Amazon: a name with several loopback addresses, and a certificate for it. */
record TlsEndpoint(int port, Path keyStore) {
    /** Only a process's own hosts file resolves it. */
    static final String HOST = "s3.bench.test";

    private static final int ADDRESSES = 4;

    static TlsEndpoint create(Workspace workspace) {
        Path keyStore = workspace.newFolder("tls").resolve("keys.p12");
        Programs.run(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "RSA",
                "-keysize",
                "2048",
                "-dname",
                "CN=" + HOST,
                "-ext",
                "SAN=dns:" + HOST,
                "-keystore",
                keyStore.toString(),
                "-storepass",
                Tls.PASSWORD));
        return new TlsEndpoint(Loopback.freeAddress().getPort(), keyStore);
    }

    List<InetSocketAddress> addresses() {
        return IntStream.rangeClosed(1, ADDRESSES)
                .mapToObj(last -> new InetSocketAddress("127.0.2." + last, port))
                .toList();
    }

    String url() {
        return "https://" + HOST + ":" + port;
    }

    List<String> relayOptions() {
        return List.of(
                "--key-store=" + keyStore,
                "--listen-tls="
                        + addresses().stream().map(Loopback::hostAndPort).collect(Collectors.joining(",")));
    }

    List<String> clientJvmOptions() {
        return List.of("-Djavax.net.ssl.trustStore=" + keyStore, "-Djavax.net.ssl.trustStorePassword=" + Tls.PASSWORD);
    }
}
