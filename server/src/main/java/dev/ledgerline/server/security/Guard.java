package dev.ledgerline.server.security;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.server.http.Access;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Role;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.eclipse.jetty.util.HostPort;
import org.jspecify.annotations.Nullable;

/** Decides whether a request may proceed. Thread-safe. */
public final class Guard {
    private static final String BEARER = "Bearer ";

    /** Names are never looked up: whoever owns a name decides where it points. */
    private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[::1]");

    private final @Nullable Tokens tokens;
    private final boolean onLoopback;
    private final Set<String> ownHosts;

    /** {@code ownHosts} are the names that the operator gave this coordinator, in lower case. */
    public Guard(@Nullable Tokens tokens, boolean onLoopback, Set<String> ownHosts) {
        if (tokens == null && !onLoopback) {
            throw LedgerlineException.badRequest("A coordinator that listens beyond loopback needs tokens. Give"
                    + " --token-file a file with a line 'admin TOKEN' (`openssl rand -hex 32` makes a token), or"
                    + " listen on 127.0.0.1.");
        }
        this.tokens = tokens;
        this.onLoopback = onLoopback;
        this.ownHosts = ownHosts;
    }

    /** Throws {@code unauthorized} or {@code forbidden} unless the request may act in this role. */
    public void check(Exchange exchange, Role needed) {
        refuseWebPages(exchange, needed);
        if (tokens != null && needed != Role.ANYONE) {
            exchange.limitTo(authenticate(tokens, exchange));
            Role role = exchange.access().role();
            if (!role.includes(needed)) {
                throw forbidden("This needs a token with the role '" + needed + "', and this one has '" + role + "'.");
            }
        }
    }

    /** A browser on this machine reaches loopback on behalf of any page that it shows. */
    private void refuseWebPages(Exchange exchange, Role needed) {
        String host = exchange.header("Host");
        if (onLoopback && host != null && !isOwn(host)) {
            throw forbidden("The Host header names '" + host + "', which is not this coordinator. Call it as"
                    + " localhost, or give that name in --advertise.");
        }
        String origin = exchange.header("Origin");
        if (origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host)) {
            throw forbidden("Requests from web pages are refused, and this one has the Origin '" + origin + "'.");
        }
        // An image or a link carries no Origin. A link to the status page is harmless, and one to a plan is not.
        String site = exchange.header("Sec-Fetch-Site");
        if (site != null && !site.equals("same-origin") && !site.equals("none") && needed != Role.ANYONE) {
            throw forbidden("Requests from web pages are refused, and this one is " + site + ".");
        }
    }

    private boolean isOwn(String hostAndPort) {
        String host = new HostPort(hostAndPort).getHost().toLowerCase(Locale.ROOT);
        return ownHosts.contains(host) || LOOPBACK.matcher(host).matches();
    }

    static @Nullable String tokenOf(Exchange exchange) {
        String authorization = exchange.header("Authorization");
        return authorization != null && authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? authorization.substring(BEARER.length()).strip()
                : null;
    }

    private static Access authenticate(Tokens tokens, Exchange exchange) {
        String shown = tokenOf(exchange);
        if (shown == null) {
            throw new LedgerlineException(
                    ErrorCode.UNAUTHORIZED,
                    "A token is needed. Send 'Authorization: Bearer TOKEN', or set LEDGERLINE_TOKEN for the command line.");
        }
        DerivedToken derived = DerivedToken.shownIn(exchange);
        Access access = derived != null && derived.reaches(exchange)
                ? tokens.accessIf(derived::isSignedBy)
                : tokens.accessOf(shown);
        if (access != null) {
            return access;
        }
        // Another coordinator shows several admin tokens.
        if (Arrays.stream(shown.split(" ", Tokens.MOST_SHOWN))
                .map(tokens::accessOf)
                .anyMatch(one -> one != null && one.isFull())) {
            return Access.FULL;
        }
        throw new LedgerlineException(ErrorCode.UNAUTHORIZED, "The token is not in this coordinator's token file.");
    }

    private static LedgerlineException forbidden(String detail) {
        return new LedgerlineException(ErrorCode.FORBIDDEN, detail);
    }
}
