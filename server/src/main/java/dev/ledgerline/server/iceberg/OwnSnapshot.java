package dev.ledgerline.server.iceberg;

import dev.ledgerline.server.http.Exchange;
import java.util.HexFormat;
import org.eclipse.jetty.http.HttpCookie;
import org.jspecify.annotations.Nullable;

/**
 * The id that a writer gave its last append, and the version that holds it. Iceberg for Java looks for that id once it
 * has committed, so the reply shows it, and by a cookie the writer's later loads do too.
 */
record OwnSnapshot(long id, long version) {
    private static final String COOKIE = "ledgerline-own-snapshot";

    static @Nullable OwnSnapshot of(Exchange exchange) {
        return exchange.cookies().stream()
                .filter(cookie -> cookie.getName().equals(COOKIE))
                .map(HttpCookie::getValue)
                .filter(text -> text.matches("[0-9a-f]{32}"))
                .map(text -> new OwnSnapshot(
                        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32)))
                .findFirst()
                .orElse(null);
    }

    void remember(Exchange exchange, String path) {
        String text = HexFormat.of().toHexDigits(id) + HexFormat.of().toHexDigits(version);
        exchange.addCookie(HttpCookie.build(COOKIE, text).path(path).build());
    }

    /** Whether it can be shown among the versions up to {@code newest}, whose ids are their numbers. */
    boolean fitsUnder(long newest) {
        return version >= 0 && version <= newest && id > newest;
    }
}
