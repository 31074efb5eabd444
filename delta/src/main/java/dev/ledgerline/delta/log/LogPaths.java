package dev.ledgerline.delta.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.net.URLDecoder;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A Delta log names files by URI, where Ledgerline uses their literal names. */
public final class LogPaths {
    private static final Pattern ABSOLUTE = Pattern.compile("/|[A-Za-z][A-Za-z0-9+.-]*:/");

    private static final String UNESCAPED = "/-._~!$&'()+,;=@";

    private LogPaths() {}

    /** The literal name of a file under {@code folder}, or null if the URI leads elsewhere. */
    public static @Nullable String nameUnder(String folder, String uri) {
        if (!ABSOLUTE.matcher(uri).lookingAt()) {
            return decode(uri);
        }
        String location = decode(uri).replaceFirst("^file:/+", "/").replaceFirst("^s3[an]://", "s3://");
        return location.startsWith(folder + "/") ? location.substring(folder.length() + 1) : null;
    }

    /** The URI by which a log in {@code folder} names the file at {@code location}. */
    public static String uriOf(String folder, String location) {
        if (location.startsWith(folder + "/")) {
            return encode(location.substring(folder.length() + 1));
        }
        return location.startsWith("s3://")
                ? "s3://" + encode(location.substring("s3://".length()))
                : "file://" + encode(location);
    }

    static String decode(String uri) {
        try {
            // In a path, unlike in a form, a plus sign is itself.
            return URLDecoder.decode(uri.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST, "The Delta log names the file '" + uri + "', which is not a URI.", e);
        }
    }

    /** Whether delta-rs would spell this URI otherwise in a remove, and so leave its file live beside the rewritten one. */
    public static boolean isRespelledByDeltaRs(String uri) {
        return uri.contains("%20") || uri.contains("%3A");
    }

    /** Like delta-rs, which matches removes with adds by their text, wherever that gives a valid relative URI. */
    private static String encode(String name) {
        StringBuilder uri = new StringBuilder();
        for (byte each : name.getBytes(UTF_8)) {
            if (each > 0 && (Character.isLetterOrDigit(each) || UNESCAPED.indexOf(each) >= 0)) {
                uri.append((char) each);
            } else {
                uri.append('%').append(HexFormat.of().withUpperCase().toHexDigits(each));
            }
        }
        return uri.toString();
    }
}
