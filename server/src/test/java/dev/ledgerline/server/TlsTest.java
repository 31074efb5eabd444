package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.server.CoordinatorConfig.Tls;
import dev.ledgerline.server.peer.HttpPeers;
import dev.ledgerline.server.security.PemFiles;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsTest {
    @TempDir
    Path folder;

    @ParameterizedTest(name = "{0}, PKCS #8: {1}")
    @CsvSource({"RSA, true", "RSA, false", "EC, true"})
    void clientsAndCoordinatorsTalkOverTls(String algorithm, boolean pkcs8) throws Exception {
        Tls tls = selfSigned(algorithm, pkcs8, "127.0.0.1");
        HttpClient client = HttpClient.newBuilder()
                .sslContext(PemFiles.toContext(tls.certificate(), tls.key()))
                .build();
        try (Served first = new Served(folder, config -> config.withTls(tls));
                Served second = new Served(folder, config -> config.withTls(tls))) {
            assertThat(first.url()).startsWith("https://");
            send(client, "PUT", first.url() + "/v1/tables/t", Served.DEFINITION);
            assertThat(send(client, "POST", second.url() + "/v1/tables/t/commits", Served.adds(0, 30_000)))
                    .isEqualTo("{\"version\":1}");
            assertThat(send(client, "GET", second.url() + "/v1/tables/t", "")).contains(first.url());
            assertThat(send(client, "GET", first.url() + "/v1/tables/t/files", ""))
                    .endsWith("\"files\":30000}}\n");
            // A wait looks into its connection, which must go on working.
            for (int wait = 0; wait < 2; wait++) {
                assertThat(send(client, "GET", first.url() + "/v1/tables/t/changes?from=1&wait=1", ""))
                        .isEqualTo("{\"end\":{\"version\":1}}\n");
            }
        }
    }

    @Test
    void aPeerIsNotTrustedWithAnUnknownCertificateOrOneForAnotherHost() throws Exception {
        Tls right = selfSigned("EC", true, "127.0.0.1");
        Tls elsewhere = selfSigned("EC", true, "127.0.0.2");
        assertThat(isTrusted(right, right)).isTrue();
        assertThat(isTrusted(right, elsewhere)).isFalse();
        assertThat(isTrusted(elsewhere, elsewhere)).isFalse();
    }

    @Test
    void filesThatCannotWorkAreRefusedAtStartUp() throws Exception {
        Tls one = selfSigned("EC", true, "127.0.0.1");
        Tls other = selfSigned("EC", true, "127.0.0.1");
        assertThatThrownBy(() -> new Served(folder, config -> config.withTls(new Tls(one.certificate(), other.key()))))
                .hasMessageContaining("does not belong");
        assertThatThrownBy(() -> new Served(folder, config -> config.withTls(new Tls(one.key(), one.certificate()))))
                .hasMessageContaining("--tls-cert");
    }

    private boolean isTrusted(Tls shown, Tls callers) {
        try (Served served = new Served(folder, config -> config.withTls(shown));
                HttpPeers peers =
                        new HttpPeers("", null, PemFiles.toContext(callers.certificate(), callers.key()), 1)) {
            // A cold handshake on a busy machine can outlast a ping.
            return IntStream.range(0, 3).anyMatch(attempt -> peers.isAlive(served.url()));
        }
    }

    private static String send(HttpClient client, String method, String url, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                .method(method, BodyPublishers.ofString(body))
                .build();
        return client.send(request, BodyHandlers.ofString()).body();
    }

    private Tls selfSigned(String algorithm, boolean pkcs8, String address) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance(algorithm).generateKeyPair();
        X500Name name = new X500Name("CN=test");
        Instant now = Instant.now();
        Duration day = Duration.ofDays(1);
        Object certificate = new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(now.minus(day)),
                        Date.from(now.plus(day)),
                        name,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.iPAddress, address)))
                .build(new JcaContentSignerBuilder(algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA")
                        .build(keys.getPrivate()));
        return new Tls(
                pem(certificate), pem(pkcs8 ? new JcaPKCS8Generator(keys.getPrivate(), null) : keys.getPrivate()));
    }

    private Path pem(Object content) throws Exception {
        Path file = Files.createTempFile(folder, "tls", ".pem");
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(content);
        }
        return file;
    }
}
