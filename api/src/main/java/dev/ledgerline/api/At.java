package dev.ledgerline.api;

import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Which version of a table to read: the newest, a numbered or tagged one, or the one that was newest at some time. */
public record At(
        @Nullable Long version,
        @Nullable Instant timestamp,
        @Nullable String tag) {
    private static final Pattern TAG = Pattern.compile("[A-Za-z][A-Za-z0-9_.-]{0,63}");
    private static final At NEWEST = new At(null, null, null);

    public At {
        if (version != null && timestamp != null) {
            throw new LedgerlineException(ErrorCode.BAD_REQUEST, "Give a version or a timestamp, not both.");
        } else if (tag != null && (version != null || timestamp != null)) {
            throw LedgerlineException.badRequest("A tag names a version, so give no version or timestamp with it.");
        } else if (tag != null) {
            requireTag(tag);
        }
    }

    public At(@Nullable Long version, @Nullable Instant timestamp) {
        this(version, timestamp, null);
    }

    public static At newest() {
        return NEWEST;
    }

    public static At version(long version) {
        return new At(version, null, null);
    }

    public static At timestamp(Instant timestamp) {
        return new At(null, timestamp, null);
    }

    public static At tag(String name) {
        return new At(null, null, name);
    }

    public static boolean isTag(String name) {
        return TAG.matcher(name).matches();
    }

    static void requireTag(String name) {
        if (!isTag(name)) {
            throw LedgerlineException.badRequest(
                    "A tag has up to 64 letters, digits, '_', '.' and '-', and starts with a letter.");
        }
    }

    public boolean isNewest() {
        return version == null && timestamp == null && tag == null;
    }
}
