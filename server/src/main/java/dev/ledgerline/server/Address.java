package dev.ledgerline.server;

import dev.ledgerline.api.LedgerlineException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a coordinator listens, and where others find it. */
final class Address {
    private final String host;
    private final InetSocketAddress socket;
    private final String scheme;
    private final @Nullable URI advertised;

    Address(CoordinatorConfig config) {
        String listen = config.listen();
        URI parsed = parse("tcp://" + (listen.startsWith(":") ? "127.0.0.1" : "") + listen);
        if (parsed == null || parsed.getPort() < 0 || parsed.getPort() > 65_535) {
            throw LedgerlineException.badRequest(
                    "--listen takes HOST:PORT, such as 127.0.0.1:7420 or [::1]:7420, not '" + listen + "'.");
        }
        host = parsed.getHost();
        socket = new InetSocketAddress(host, parsed.getPort());
        if (socket.isUnresolved()) {
            throw LedgerlineException.badRequest("The host '" + host + "' of --listen is unknown.");
        }
        scheme = config.tls() == null ? "http" : "https";
        advertised = config.advertisedUrl() == null ? null : parseAdvertised(config.advertisedUrl());
        requireTlsBeyondLoopback(config);
    }

    InetSocketAddress socket() {
        return socket;
    }

    boolean isLoopback() {
        return socket.getAddress().isLoopbackAddress();
    }

    private void requireTlsBeyondLoopback(CoordinatorConfig config) {
        if (config.tokenFile() != null && config.tls() == null && !isLoopback() && !config.plainHttp()) {
            throw LedgerlineException.badRequest("Tokens would cross the network in the clear. Give --tls-cert and"
                    + " --tls-key, or pass --plain-http if nobody else can read that network.");
        }
    }

    /** The names that the operator gave, in lower case. */
    Set<String> hosts() {
        return Stream.of(host, advertised == null ? host : advertised.getHost())
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    String url(int boundPort) {
        if (advertised != null) {
            return advertised.toString();
        }
        return scheme + "://" + (socket.getAddress().isAnyLocalAddress() ? machineName() : host) + ":" + boundPort;
    }

    private static String machineName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException e) {
            throw LedgerlineException.badRequest(
                    "This machine's name does not resolve. Say with --advertise where other coordinators reach it.");
        }
    }

    private static URI parseAdvertised(String url) {
        URI parsed = parse(url.endsWith("/") ? url.substring(0, url.length() - 1) : url);
        if (parsed == null || !("http".equals(parsed.getScheme()) || "https".equals(parsed.getScheme()))) {
            throw LedgerlineException.badRequest("--advertise takes a URL with no path, such as http://ledger-1:7420.");
        }
        return parsed;
    }

    /** Null unless the text is a scheme, a host and perhaps a port. */
    private static @Nullable URI parse(String text) {
        try {
            URI uri = new URI(text);
            boolean bare = text.equals(uri.getScheme() + "://" + uri.getRawAuthority()) && uri.getUserInfo() == null;
            return bare && uri.getHost() != null ? uri : null;
        } catch (URISyntaxException e) {
            return null;
        }
    }
}
