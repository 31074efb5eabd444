package dev.ledgerline.bench.relay;

import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/** A relay's side of TLS. */
public final class Tls {
    /** Of a key store that is made for one run, and guards nothing. */
    public static final String PASSWORD = "ledgerline-bench";

    private final SSLSocketFactory sockets;

    public Tls(Path keyStore) {
        try {
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(KeyStore.getInstance(keyStore.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), null, null);
            sockets = context.getSocketFactory();
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw LedgerlineException.badRequest(
                    keyStore + " is no key store with the password " + PASSWORD + " (" + e + ").");
        }
    }

    Socket secure(Socket accepted) throws IOException {
        return sockets.createSocket(accepted, null, true);
    }
}
