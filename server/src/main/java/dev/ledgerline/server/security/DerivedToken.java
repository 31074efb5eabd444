package dev.ledgerline.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.server.http.Exchange;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A bearer token that carries a note, for a client that returns nothing else. Under one path, it allows what the token
 * that signed it allows, for as long as that is in the token file. It does not reveal that token.
 */
public record DerivedToken(String path, String note, String signature) {
    private static final String PREFIX = "ledgerline-derived~";
    private static final String HEX_BYTES = "((?:\\p{XDigit}{2})++)";
    private static final Pattern TEXT = Pattern.compile(PREFIX + HEX_BYTES + "~" + HEX_BYTES + "~" + HEX_BYTES);
    private static final String ALGORITHM = "HmacSHA256";
    private static final HexFormat HEX = HexFormat.of();

    /** A new one for this request's path, or null if it shows no token to sign it with. */
    public static @Nullable DerivedToken issue(Exchange exchange, String note) {
        String shown = Guard.tokenOf(exchange);
        String path = exchange.wholePath();
        return shown == null || TEXT.matcher(shown).matches() || !shown.matches("\\S+")
                ? null
                : new DerivedToken(path, note, sign(path, note, shown.getBytes(UTF_8)));
    }

    public static @Nullable DerivedToken shownIn(Exchange exchange) {
        Matcher parts = TEXT.matcher(String.valueOf(Guard.tokenOf(exchange)));
        return parts.matches()
                ? new DerivedToken(decode(parts.group(1)), decode(parts.group(2)), parts.group(3))
                : null;
    }

    public String text() {
        return unsigned(path, note) + signature;
    }

    boolean reaches(Exchange exchange) {
        return (exchange.wholePath() + "/").startsWith(path + "/");
    }

    boolean isSignedBy(byte[] token) {
        return MessageDigest.isEqual(sign(path, note, token).getBytes(UTF_8), signature.getBytes(UTF_8));
    }

    /** Without the secret. */
    @Override
    public String toString() {
        return "a token for " + path;
    }

    private static String sign(String path, String note, byte[] token) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(token, ALGORITHM));
            return HEX.formatHex(mac.doFinal(unsigned(path, note).getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String unsigned(String path, String note) {
        return PREFIX + HEX.formatHex(path.getBytes(UTF_8)) + "~" + HEX.formatHex(note.getBytes(UTF_8)) + "~";
    }

    private static String decode(String hex) {
        return new String(HEX.parseHex(hex), UTF_8);
    }
}
