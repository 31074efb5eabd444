package dev.ledgerline.client;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.ServerTiming;
import dev.ledgerline.client.transport.Transport;
import dev.ledgerline.client.transport.TransportSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Settings for a {@link LedgerlineClient}. Not thread-safe. */
public final class ClientBuilder {
    private final List<URI> coordinators;
    private @Nullable String token = environment("LEDGERLINE_TOKEN");
    private @Nullable Path authority;
    private boolean discovers = true;
    private Duration retryFor = Duration.ofSeconds(60);
    private @Nullable Duration connectFor;
    private Consumer<LedgerlineException> onSetback = setback -> {};
    private @Nullable BiConsumer<Duration, ServerTiming> onReply;

    ClientBuilder(String coordinators) {
        this.coordinators = TransportSettings.parse(coordinators);
        String authorityFile = environment("LEDGERLINE_CA_CERT");
        this.authority = authorityFile == null ? null : Path.of(authorityFile);
    }

    private static @Nullable String environment(String name) {
        String value = System.getenv(name);
        return value == null || value.isBlank() ? null : value.strip();
    }

    /** The bearer token. The default is {@code LEDGERLINE_TOKEN}. */
    public ClientBuilder token(@Nullable String token) {
        this.token = token;
        return this;
    }

    /** Trusts only the certificates in a PEM file. The default is {@code LEDGERLINE_CA_CERT}, or the JVM's own. */
    public ClientBuilder trust(Path pemFile) {
        this.authority = pemFile;
        return this;
    }

    /** Whether the client learns of the store's other coordinators, and uses them too. It does by default. */
    public ClientBuilder discover(boolean discovers) {
        this.discovers = discovers;
        return this;
    }

    /** How long a request is retried after its first failure; 60 s by default. Zero tries each coordinator once. */
    public ClientBuilder retryFor(Duration retryFor) {
        this.retryFor = retryFor;
        return this;
    }

    /** Replaces {@link #retryFor} until a coordinator has answered once, so that a wrong URL fails early. */
    public ClientBuilder connectFor(Duration connectFor) {
        this.connectFor = connectFor;
        return this;
    }

    /**
     * Hears, on the caller's thread, of each attempt that is worth repeating: a coordinator's {@code busy} or
     * {@code outcome_unknown}, or a broken connection, which comes as {@code busy} caused by an {@code IOException}.
     */
    public ClientBuilder onSetback(Consumer<LedgerlineException> listener) {
        this.onSetback = listener;
        return this;
    }

    /**
     * Hears, on the caller's thread, when a successful reply begins: how long after its attempt was sent, and where the
     * coordinator's part of that time went.
     */
    public ClientBuilder onReply(BiConsumer<Duration, ServerTiming> listener) {
        this.onReply = listener;
        return this;
    }

    public LedgerlineClient connect() {
        return new LedgerlineClient(new Transport(new TransportSettings(
                coordinators,
                discovers,
                token,
                tls(),
                retryFor,
                connectFor == null ? retryFor : connectFor,
                onSetback,
                onReply)));
    }

    private Supplier<SSLSocketFactory> tls() {
        if (authority == null) {
            return () -> (SSLSocketFactory) SSLSocketFactory.getDefault();
        }
        SSLSocketFactory factory = trusting(authority);
        return () -> factory;
    }

    private static SSLSocketFactory trusting(Path pemFile) {
        try (InputStream in = Files.newInputStream(pemFile)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
            }
            TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            managers.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, managers.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (IOException | GeneralSecurityException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST, "Cannot read PEM certificates from " + pemFile + ": " + e, e);
        }
    }
}
