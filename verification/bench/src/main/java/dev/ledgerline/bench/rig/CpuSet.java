package dev.ledgerline.bench.rig;

import dev.ledgerline.api.LedgerlineException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some of the machine's cores. The empty set pins nothing. */
public record CpuSet(List<Integer> cores) {
    public static final CpuSet UNPINNED = new CpuSet(List.of());

    /** Those that this process could use when it started; none are known except on Linux. */
    public static final CpuSet ALLOWED = Programs.status(ProcessHandle.current(), "Cpus_allowed_list")
            .map(CpuSet::read)
            .orElse(UNPINNED);

    private static final int CORES_PER_COORDINATOR = 4;
    private static final int FEWEST_FOR_THE_LOAD = 2;
    private static final int PIN_ATTEMPTS = 20;

    /** Reads a user's list, such as {@code 0-3,8}. */
    public static CpuSet parse(String list) {
        CpuSet chosen = read(list);
        if (!ALLOWED.cores.containsAll(chosen.cores)) {
            throw LedgerlineException.badRequest(
                    "--cores must be among those that this process may use: " + ALLOWED.cores + ".");
        }
        return chosen;
    }

    private static CpuSet read(String list) {
        if (!list.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
            throw LedgerlineException.badRequest("'" + list + "' is not a list of cores, such as 0-3 or 0,2,4,6.");
        }
        List<Integer> cores = new ArrayList<>();
        for (String range : list.split(",", -1)) {
            String[] ends = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(cores::add);
        }
        return new CpuSet(List.copyOf(cores));
    }

    /** Four cores for each coordinator, if that leaves some for the load. */
    public static CpuSet forCoordinators(int coordinators) {
        int wanted = coordinators * CORES_PER_COORDINATOR;
        return ALLOWED.cores.size() < wanted + FEWEST_FOR_THE_LOAD
                ? UNPINNED
                : new CpuSet(ALLOWED.cores.subList(0, wanted));
    }

    /** One of {@code parts} equal shares. */
    CpuSet share(int part, int parts) {
        if (cores.size() < parts) {
            return this;
        }
        return new CpuSet(cores.subList(cores.size() * part / parts, cores.size() * (part + 1) / parts));
    }

    /** The allowed cores that are not in this set. */
    public CpuSet others() {
        return new CpuSet(
                ALLOWED.cores.stream().filter(core -> !cores.contains(core)).toList());
    }

    /** Moves all threads of this process, and those that it starts later, to these cores. */
    public void pinThisProcess() {
        if (!cores.isEmpty()) {
            pinThreads(() -> Programs.run(List.of(
                    "taskset",
                    "-a",
                    "-p",
                    "-c",
                    list(),
                    Long.toString(ProcessHandle.current().pid()))));
        }
    }

    /** {@code taskset} stops at a thread that has ended since it listed them. */
    static void pinThreads(Runnable taskset) {
        for (int attempt = 1; ; attempt++) {
            try {
                taskset.run();
                return;
            } catch (IllegalStateException failed) {
                if (attempt == PIN_ATTEMPTS) {
                    throw failed;
                }
            }
        }
    }

    /** Has {@code command} run on these cores. */
    public ProcessBuilder pin(ProcessBuilder command) {
        List<String> words = new ArrayList<>(cores.isEmpty() ? List.of() : List.of("taskset", "-c", list()));
        words.addAll(command.command());
        return command.command(words);
    }

    @Override
    public String toString() {
        return cores.isEmpty() ? "not pinned" : "on cores " + list();
    }

    private String list() {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
