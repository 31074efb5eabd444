package dev.ledgerline.bench.rig;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.bench.Lines;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URLConnection;
import java.util.List;

/** Reports what each coordinator holds, and where it got that, as the first one that answers knows it. */
final class MemberDisks {
    private static final int PATIENCE_MILLIS = 2_000;

    private MemberDisks() {}

    static void print(List<String> urls, PrintWriter out) {
        for (String url : urls) {
            try {
                URLConnection status = URI.create(url + "/status").toURL().openConnection();
                status.setConnectTimeout(PATIENCE_MILLIS);
                status.setReadTimeout(PATIENCE_MILLIS);
                print(Json.mapper().readTree(status.getInputStream()).path("members"), out);
                return;
            } catch (IOException harmed) {
                // The next one knows as much.
            }
        }
    }

    private static void print(JsonNode members, PrintWriter out) {
        Lines.print(
                out,
                "%-26s %9s %9s %9s %11s %11s",
                "member, in MiB",
                "share",
                "held",
                "disk",
                "from store",
                "from peers");
        for (JsonNode member : members) {
            JsonNode disk = member.path("disk");
            Lines.print(
                    out,
                    "%-26s %,9d %,9d %,9d %,11d %,11d",
                    member.path("url").asText(),
                    disk.path("shareBytes").asLong() >> 20,
                    disk.path("heldBytes").asLong() >> 20,
                    disk.path("usedBytes").asLong() >> 20,
                    disk.path("fetchedBytes").asLong() >> 20,
                    disk.path("borrowedBytes").asLong() >> 20);
        }
    }
}
