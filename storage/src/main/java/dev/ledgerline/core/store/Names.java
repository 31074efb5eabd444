package dev.ledgerline.core.store;

import dev.ledgerline.api.LedgerlineException;
import java.util.Comparator;

/** What every store accepts as a name, and how names are ordered. */
public final class Names {
    /** UTF-8 byte order, which is code point order. {@code String.compareTo} differs above U+FFFF. */
    public static final Comparator<String> ORDER = Names::compare;

    /** Starts the name of a file that is still being written, so no object may use it. */
    public static final String TEMPORARY = ".ledgerline-tmp-";

    private Names() {}

    /** Whether {@code name} is relative, and no step could lead out of the store's root. */
    public static boolean isValid(String name) {
        for (String step : name.split("/", -1)) {
            if (step.isEmpty()
                    || step.equals(".")
                    || step.equals("..")
                    || step.indexOf('\0') >= 0
                    || step.startsWith(TEMPORARY)) {
                return false;
            }
        }
        return true;
    }

    /** Returns {@code name} if it {@linkplain #isValid is valid}. */
    public static String checked(String name) {
        if (!isValid(name)) {
            throw LedgerlineException.badRequest(
                    "'%s' cannot name a stored object. Use a relative name without an empty, '.', '..' or '%s' step."
                            .formatted(name, TEMPORARY));
        }
        return name;
    }

    /** Returns {@code prefix} if its whole steps are valid. The part after the last slash may be anything. */
    public static String checkedPrefix(String prefix) {
        int slash = prefix.lastIndexOf('/');
        if (slash >= 0) {
            checked(prefix.substring(0, slash));
        }
        return prefix;
    }

    /** A folder, given with or without its closing slash, as a prefix. The root's is empty. */
    public static String folderPrefix(String folder) {
        return checkedPrefix(folder.isEmpty() || folder.endsWith("/") ? folder : folder + "/");
    }

    private static int compare(String left, String right) {
        int shared = Math.min(left.length(), right.length());
        for (int i = 0; i < shared; i++) {
            if (left.charAt(i) != right.charAt(i)) {
                return Integer.compare(left.codePointAt(i), right.codePointAt(i));
            }
        }
        return Integer.compare(left.length(), right.length());
    }
}
