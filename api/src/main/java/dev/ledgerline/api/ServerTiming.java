package dev.ledgerline.api;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a request's time went until its reply began, as in {@code Server-Timing: queue;dur=0.042, proof;dur=31.250}.
 *
 * @param micros by the name of the phase
 */
public record ServerTiming(Map<String, Long> micros) {
    public static final String HEADER = "Server-Timing";

    private static final Pattern METRIC = Pattern.compile("([a-z]+);dur=([0-9]{1,12})\\.([0-9]{3})\\b");

    /** Reads the metrics that a coordinator wrote, and passes over any others. */
    public static ServerTiming parse(@Nullable String header) {
        Map<String, Long> micros = new LinkedHashMap<>();
        Matcher metric = METRIC.matcher(header == null ? "" : header);
        while (metric.find()) {
            micros.put(metric.group(1), Long.parseLong(metric.group(2) + metric.group(3)));
        }
        return new ServerTiming(micros);
    }

    public String toHeader() {
        StringBuilder text = new StringBuilder();
        micros.forEach((phase, time) -> text.append(text.isEmpty() ? "" : ", ")
                .append(phase)
                .append(";dur=")
                .append(time / 1_000)
                .append('.')
                .append(Long.toString(1_000 + time % 1_000), 1, 4));
        return text.toString();
    }
}
