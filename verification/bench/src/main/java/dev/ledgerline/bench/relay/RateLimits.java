package dev.ledgerline.bench.relay;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Amazon's rates for each prefix. A prefix is taken to be a key's first two steps: a store, and a folder in it. Thread-safe. */
final class RateLimits {
    private static final double READS_PER_SECOND = 5_500;
    private static final double WRITES_PER_SECOND = 3_500;
    private static final double THROTTLED_READS_PER_SECOND = 200;
    private static final double THROTTLED_WRITES_PER_SECOND = 50;

    /** How much of an unused rate is saved up. */
    private static final long BURST_NANOS = 500_000_000;

    private static final Pattern KEY = Pattern.compile("^/[^/?]+/([^?]+)|[?&]prefix=([^&]*)");
    private static final Pattern PREFIX = Pattern.compile("([^/]*/){0,2}");

    private record Allowance(String prefix, boolean isRead) {}

    private final Map<Allowance, Long> paidUpNanos = new HashMap<>();
    private boolean isThrottled;

    /** The key that a request's path and query name, or the start of those that it lists. */
    static String keyOf(String target) {
        Matcher key = KEY.matcher(target);
        return key.find() ? URLDecoder.decode(key.group(key.group(1) == null ? 2 : 1), StandardCharsets.UTF_8) : "";
    }

    /** While it is throttled, the whole store has one small allowance, as if others were using the rest. */
    synchronized void setThrottled(boolean throttled) {
        isThrottled = throttled;
        paidUpNanos.clear();
    }

    /** @param count more than one for a batch of deletes */
    synchronized boolean admits(String key, boolean isRead, int count, long nowNanos) {
        Matcher prefix = PREFIX.matcher(key);
        Allowance allowance = new Allowance(!isThrottled && prefix.lookingAt() ? prefix.group() : "", isRead);
        long dueNanos = Math.max(-BURST_NANOS, paidUpNanos.getOrDefault(allowance, nowNanos - BURST_NANOS) - nowNanos);
        if (dueNanos < 0) {
            paidUpNanos.put(allowance, nowNanos + dueNanos + (long) Math.ceil(count * 1e9 / perSecond(isRead)));
        }
        return dueNanos < 0;
    }

    private double perSecond(boolean isRead) {
        if (isThrottled) {
            return isRead ? THROTTLED_READS_PER_SECOND : THROTTLED_WRITES_PER_SECOND;
        }
        return isRead ? READS_PER_SECOND : WRITES_PER_SECOND;
    }
}
