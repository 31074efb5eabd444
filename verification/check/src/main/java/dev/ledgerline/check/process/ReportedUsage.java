package dev.ledgerline.check.process;

import dev.ledgerline.check.history.Event.Reached;
import dev.ledgerline.check.history.Event.Usage;
import dev.ledgerline.check.history.Recorder;
import java.util.List;
import java.util.regex.Pattern;

/** The memory and disk of a coordinator, as its own metrics give them. Used by one thread. */
public final class ReportedUsage {
    private static final Pattern SILENT_MEMBER = Pattern.compile("(?m)^ledgerline_member_alive\\{.*} 0");

    private final String url;
    private final String token;
    private final Recorder recorder;
    private long peakMemoryBytes;
    private long peakDiskBytes;

    public ReportedUsage(String url, String token, Recorder recorder) {
        this.recorder = recorder;
        this.url = url;
        this.token = token;
    }

    public void sample() throws InterruptedException {
        String metrics = Http.get(url + "/metrics", token).orElse("");
        peakMemoryBytes = Math.max(peakMemoryBytes, gauge(metrics, "resident_peak_bytes"));
        peakDiskBytes = Math.max(peakDiskBytes, gauge(metrics, "spill_bytes") + gauge(metrics, "disk_cache_bytes"));
        if (gauge(metrics, "spill_bytes") > 0) {
            recorder.add(new Reached("spill"));
        }
        if (gauge(metrics, "borrowed_bytes_total") > 0) {
            recorder.add(new Reached("reads from another member's disk"));
        }
        if (SILENT_MEMBER.matcher(metrics).find()) {
            recorder.add(new Reached("a member left out by another"));
        }
        if (metrics.contains("\"peerSlots\"")) {
            recorder.add(new Reached("followers asking the sequencer"));
        }
    }

    /** Empty if the metrics were never read. */
    public List<Usage> usage(Limits limits) {
        return peakMemoryBytes == 0 ? List.of() : limits.usage(url, peakMemoryBytes, peakDiskBytes);
    }

    private static long gauge(String metrics, String name) {
        String prefix = "ledgerline_" + name + " ";
        return metrics.lines()
                .filter(line -> line.startsWith(prefix))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
                .sum();
    }
}
