package dev.ledgerline.bench.rig;

import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** One of a cluster's coordinators, for a benchmark that deals with each by itself. */
public record ClusterMember(Cluster cluster, int index, URI url) {
    public static List<ClusterMember> allOf(Cluster cluster) {
        String[] urls = cluster.urls().split(",", -1);
        return IntStream.range(0, urls.length)
                .mapToObj(index -> new ClusterMember(cluster, index, URI.create(urls[index])))
                .toList();
    }

    public static Duration cpuTimeOfAll(Cluster cluster) {
        return cluster.cpuTime();
    }

    public String advertisedUrl() {
        return cluster.advertisedUrls().get(index);
    }

    public String get(String path) {
        return Loopback.send("GET", new InetSocketAddress(url.getHost(), url.getPort()), path);
    }

    /** The value of each series. */
    public DoubleStream metric(String name) {
        return get("/metrics")
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
    }

    public void harm(Fault.Harm harm) {
        cluster.harm(index, harm);
    }
}
