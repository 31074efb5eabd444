package dev.ledgerline.client.transport;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.ServerTiming;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Whom a transport talks to, and for how long.
 *
 * @param discovers whether the other coordinators of their store are used too
 * @param tls asked only when an {@code https} connection is opened, because loading a trust store is slow
 * @param retryFor how long a request is retried after its first failure
 * @param connectFor the same, while no coordinator has ever answered this client
 * @param onSetback hears of each failed attempt that is worth repeating
 * @param onReply hears how long each successful reply took to begin, and why
 */
public record TransportSettings(
        List<URI> coordinators,
        boolean discovers,
        @Nullable String token,
        Supplier<SSLSocketFactory> tls,
        Duration retryFor,
        Duration connectFor,
        Consumer<LedgerlineException> onSetback,
        @Nullable BiConsumer<Duration, ServerTiming> onReply) {

    public TransportSettings {
        if (coordinators.isEmpty()) {
            throw LedgerlineException.badRequest("Name at least one coordinator, such as http://127.0.0.1:7420.");
        }
        if (token != null) {
            token = Request.headerValue("token", token);
        }
    }

    /** Reads comma-separated URLs. One without a scheme is taken as {@code http}. */
    public static List<URI> parse(String urls) {
        return Arrays.stream(urls.split(",", -1))
                .map(String::strip)
                .filter(url -> !url.isEmpty())
                .map(TransportSettings::parseOne)
                .distinct()
                .toList();
    }

    private static URI parseOne(String url) {
        String problem = "A coordinator's URL looks like http://HOST:PORT or https://HOST:PORT";
        try {
            URI address = new URI((url.contains("://") ? url : "http://" + url).replaceFirst("/+$", ""));
            if (address.getRawUserInfo() != null) {
                throw LedgerlineException.badRequest(problem + ", with no password. Put a token in LEDGERLINE_TOKEN.");
            }
            boolean http = "http".equals(address.getScheme()) || "https".equals(address.getScheme());
            boolean plain = address.getRawQuery() == null && address.getRawFragment() == null;
            if (http && plain && address.getHost() != null && address.getPort() <= 0xFFFF) {
                return address;
            }
        } catch (URISyntaxException e) {
            throw new LedgerlineException(ErrorCode.BAD_REQUEST, problem + ", not '" + url + "'.", e);
        }
        throw LedgerlineException.badRequest(problem + ", not '" + url + "'.");
    }

    /** Leaves the token out. */
    @Override
    public String toString() {
        return coordinators.toString();
    }
}
