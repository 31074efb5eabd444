package dev.ledgerline.bench.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.bench.model.Hashes;
import dev.ledgerline.core.store.Names;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Base64;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes one store of several single-node MinIO servers with the same keys and buckets. The objects of runs are spread by
 * name over all but the first, which has everything else, so the log never waits behind a transfer.
 */
record Shards(List<InetSocketAddress> servers) {
    private static final Pattern PREFIX = Pattern.compile("[?&]prefix=([^&]*)");
    private static final Pattern MAX_KEYS = Pattern.compile("[?&]max-keys=(\\d{1,9})");
    private static final Pattern HOLDS_NO_RUN = Pattern.compile("_catalog/|\\.ledgerline|_ledgerline/[^/]+/(?!runs/).");
    private static final Pattern OBJECT =
            Pattern.compile("<Contents>.*?<Key>(.*?)</Key>.*?</Contents>", Pattern.DOTALL);
    private static final int DEFAULT_KEYS = 1_000;

    /** The servers that must see a request with this path and query. */
    List<InetSocketAddress> serversFor(String target) {
        String path = target.split("\\?", 2)[0];
        if (servers.size() > 1 && path.contains("/runs/")) {
            return List.of(servers.get(1 + Math.floorMod(Hashes.of(0, path.hashCode()), servers.size() - 1)));
        }
        return target.contains("?delete") || (isListing(target) && mayListRuns(target))
                ? servers
                : servers.subList(0, 1);
    }

    static boolean isListing(String target) {
        return target.contains("list-type=");
    }

    private static boolean mayListRuns(String target) {
        Matcher prefix = PREFIX.matcher(target);
        return !target.contains("delimiter=")
                && !(prefix.find()
                        && HOLDS_NO_RUN
                                .matcher(URLDecoder.decode(prefix.group(1), UTF_8))
                                .find());
    }

    /** One page from each server's. It ends no later than any that was cut short. MinIO's token is a key in Base64. */
    static String joinListings(String target, List<String> pages) {
        NavigableMap<String, String> objects = new TreeMap<>(Names.ORDER);
        String end = null;
        for (String page : pages) {
            String last = null;
            for (Matcher object = OBJECT.matcher(page); object.find(); ) {
                last = URLDecoder.decode(object.group(1), UTF_8);
                objects.put(last, object.group());
            }
            if (last != null
                    && page.contains("<IsTruncated>true")
                    && (end == null || Names.ORDER.compare(last, end) < 0)) {
                end = last;
            }
        }
        Matcher maxKeys = MAX_KEYS.matcher(target);
        List<String> keys = (end == null ? objects : objects.headMap(end, true))
                .keySet().stream()
                        .limit(maxKeys.find() ? Integer.parseInt(maxKeys.group(1)) : DEFAULT_KEYS)
                        .toList();
        boolean isCut = end != null || keys.size() < objects.size();
        StringBuilder xml = new StringBuilder("<ListBucketResult><EncodingType>url</EncodingType>");
        xml.append("<IsTruncated>").append(isCut).append("</IsTruncated>");
        if (isCut) {
            xml.append("<NextContinuationToken>")
                    .append(Base64.getEncoder()
                            .encodeToString(keys.get(keys.size() - 1).getBytes(UTF_8)))
                    .append("</NextContinuationToken>");
        }
        keys.forEach(key -> xml.append(objects.get(key)));
        return xml.append("</ListBucketResult>").toString();
    }
}
