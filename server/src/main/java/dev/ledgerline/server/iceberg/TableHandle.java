package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.At;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.security.DerivedToken;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpCookie;
import org.jspecify.annotations.Nullable;

/**
 * One table object of a Java client that uses tokens. A load gives it a token of its own, which it shows with its plans,
 * refreshes and commits. That token never changes, so a cookie tells the version to which the handle has moved since.
 */
record TableHandle(String id, long loadedVersion, String tableId) {
    private static final int MOST_COOKIES = 32;

    /** Stands for the handles whose cookies have given way, with the highest of their versions. */
    private static final String FORGOTTEN = "forgotten";

    private static final String PREFIX = "ledgerline-handle-";
    private static final Pattern COOKIE = Pattern.compile(PREFIX + "(\\w+)-(\\d{1,18})");
    private static final Pattern NOTE = Pattern.compile("(\\w+) (\\d{1,18}) (.+)");

    /** The version is in the cookie's name, so the later of two moves counts whichever reply comes last. */
    private record Move(String handle, long version, String tableId) {
        HttpCookie.Builder cookie(String path) {
            return HttpCookie.build(PREFIX + handle + "-" + version, tableId).path(path);
        }
    }

    /** The token for the handle that this load makes. Null if the client would not show it. */
    static @Nullable String issue(Exchange exchange, TableInfo loaded) {
        if (!Reader.isIcebergForJava(exchange)) {
            return null;
        }
        String id = HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
        DerivedToken token = DerivedToken.issue(exchange, id + " " + loaded.version() + " " + loaded.id());
        return token == null ? null : token.text();
    }

    static Optional<TableHandle> of(Exchange exchange) {
        return Optional.ofNullable(DerivedToken.shownIn(exchange))
                .map(token -> NOTE.matcher(token.note()))
                .filter(Matcher::matches)
                .map(note -> new TableHandle(note.group(1), Long.parseLong(note.group(2)), note.group(3)));
    }

    /** Empty if its cookie may have given way. */
    Optional<At> version(Exchange exchange) {
        List<Move> sent = sent(exchange);
        long version = latest(sent, id).map(Move::version).orElse(loadedVersion);
        boolean isSure =
                latest(sent, FORGOTTEN).filter(move -> move.version > version).isEmpty();
        return isSure ? Optional.of(At.version(version)) : Optional.empty();
    }

    /** A client takes in a reply's cookies one by one, so the new ones come before those that they replace go. */
    void moveTo(Exchange exchange, String path, TableInfo shown) {
        if (!shown.id().equals(tableId) || shown.version() == loadedVersion) {
            return;
        }
        Move made = new Move(id, shown.version(), tableId);
        exchange.addCookie(made.cookie(path).build());
        List<Move> sent = sent(exchange);
        List<Move> others = sent.stream()
                .filter(move -> !move.handle.equals(id) && !move.handle.equals(FORGOTTEN))
                .filter(move -> latest(sent, move.handle).equals(Optional.of(move)))
                .toList();
        List<Move> kept = others.stream().limit(MOST_COOKIES - 1).toList();
        long before = latest(sent, FORGOTTEN).map(Move::version).orElse(-1L);
        long givesWay = others.size() > kept.size() ? others.get(kept.size()).version : -1;
        Move forgotten = new Move(FORGOTTEN, Math.max(before, givesWay), tableId);
        if (givesWay > before) {
            exchange.addCookie(forgotten.cookie(path).build());
        }
        sent.stream()
                .filter(move -> !move.equals(made) && !move.equals(forgotten) && !kept.contains(move))
                // The head of a reply is limited too.
                .limit(MOST_COOKIES / 2)
                .forEach(move -> exchange.addCookie(move.cookie(path).maxAge(0).build()));
    }

    private Optional<Move> latest(List<Move> sent, String handle) {
        return sent.stream()
                .filter(move -> move.handle.equals(handle) && move.tableId.equals(tableId))
                .findFirst();
    }

    /** The highest version comes first. */
    private static List<Move> sent(Exchange exchange) {
        return exchange.cookies().stream()
                .<Move>mapMulti((cookie, moves) -> {
                    Matcher name = COOKIE.matcher(cookie.getName());
                    if (name.matches()) {
                        moves.accept(new Move(name.group(1), Long.parseLong(name.group(2)), cookie.getValue()));
                    }
                })
                .sorted(Comparator.comparingLong(Move::version).reversed())
                .toList();
    }
}
