package dev.ledgerline.peers;

import dev.ledgerline.bench.rig.CpuSet;
import dev.ledgerline.bench.rig.Loopback;
import dev.ledgerline.bench.rig.Programs;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** A PostgreSQL server on loopback, from the programs on the {@code PATH}. They refuse to run as root. */
final class PostgresServer implements AutoCloseable {
    /** A coordinator's memory, and a planner that knows the files to be cached. Commits are synced, as by default. */
    private static final String SETTINGS = "-c listen_addresses=127.0.0.1 -c unix_socket_directories="
            + " -c shared_buffers=768MB -c effective_cache_size=100GB -c random_page_cost=1 -c jit=off"
            + " -c max_parallel_workers_per_gather=0 -c io_method=sync -c maintenance_work_mem=2GB"
            + " -c wal_level=minimal -c max_wal_senders=0 -c max_wal_size=4GB";

    private final String data;
    private final int port = Loopback.freeAddress().getPort();

    PostgresServer(Path data, CpuSet cores) {
        this.data = data.toString();
        ProcessBuilder start = new ProcessBuilder(
                "pg_ctl", "start", "-D", this.data, "-l", data + ".log", "-o", SETTINGS + " -p " + port);
        Programs.run(cores.pin(start).command());
    }

    static void initialize(Path data) {
        Programs.run(List.of("initdb", "-D", data.toString(), "-U", "postgres", "--auth=trust", "--locale=C"));
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres&sslmode=disable");
    }

    @Override
    public void close() {
        Programs.run(List.of("pg_ctl", "stop", "-D", data));
    }
}
