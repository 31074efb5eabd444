package dev.ledgerline.bench.rig;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * What some cores have done since the machine started, in Linux's ticks.
 *
 * @param kernel in system calls, which includes copying to and from sockets and the page cache
 * @param network in interrupts, which is where packets are delivered
 * @param disk idle while a thread waited for a disk
 * @param stolen taken by the host of a virtual machine
 */
record CoreTimes(long computing, long kernel, long network, long disk, long stolen, long idle) {
    static final CoreTimes NONE = new CoreTimes(0, 0, 0, 0, 0, 0);

    static List<String> readAll() {
        return Programs.linesIfPresent(Path.of("/proc/stat"));
    }

    /** Adds up the lines of {@link #readAll} for these cores. */
    static CoreTimes of(CpuSet cores, List<String> lines) {
        long[] sum = new long[8];
        for (String line : lines) {
            String[] fields = line.split(" +", -1);
            if (fields[0].matches("cpu\\d+") && cores.cores().contains(Integer.valueOf(fields[0].substring(3)))) {
                Arrays.setAll(sum, i -> sum[i] + Long.parseLong(fields[i + 1]));
            }
        }
        return new CoreTimes(sum[0] + sum[1], sum[2], sum[5] + sum[6], sum[4], sum[7], sum[3]);
    }

    /** Each part's percentage of the time since {@code earlier}, in the order of the fields. */
    double[] percentSince(CoreTimes earlier) {
        long[] ticks = {
            computing - earlier.computing,
            kernel - earlier.kernel,
            network - earlier.network,
            disk - earlier.disk,
            stolen - earlier.stolen,
            idle - earlier.idle
        };
        long all = Math.max(1, Arrays.stream(ticks).sum());
        return Arrays.stream(ticks).mapToDouble(part -> 100.0 * part / all).toArray();
    }
}
