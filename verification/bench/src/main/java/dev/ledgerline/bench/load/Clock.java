package dev.ledgerline.bench.load;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Threads;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** One clock for all the shards of a run. It answers each byte with its time, as nanoseconds since 1970. */
public record Clock(InetSocketAddress address) {
    /** The common clock is {@code offsetNanos} ahead of {@link System#nanoTime}, give or take {@code errorNanos}. */
    record Reading(long offsetNanos, long errorNanos) {
        static Reading ofThisMachine() {
            return new Reading(sinceEpoch(Instant.now()) - System.nanoTime(), 0);
        }

        long nanoTimeAt(Instant moment) {
            return sinceEpoch(moment) - offsetNanos;
        }

        /** The most by which this reading was wrong until the later one, if the clocks drifted only one way. */
        long errorUntil(Reading later) {
            return Math.max(errorNanos, Math.abs(later.offsetNanos - offsetNanos) + later.errorNanos);
        }

        private static long sinceEpoch(Instant moment) {
            return ChronoUnit.NANOS.between(Instant.EPOCH, moment);
        }
    }

    private static final int EXCHANGES = 40;
    private static final int TIMEOUT_MILLIS = 20_000;

    /** Serves until {@code listener} is closed. Setting this machine's clock meanwhile changes nothing. */
    public static void serve(ServerSocket listener) throws IOException {
        long offsetNanos = Reading.ofThisMachine().offsetNanos();
        try (Threads threads = new Threads("clock")) {
            while (true) {
                Socket shard = listener.accept();
                var unused = threads.submit(() -> {
                    try (shard) {
                        shard.setTcpNoDelay(true);
                        shard.setSoTimeout(TIMEOUT_MILLIS);
                        while (shard.getInputStream().read() >= 0) {
                            shard.getOutputStream()
                                    .write(ByteBuffer.allocate(Long.BYTES)
                                            .putLong(System.nanoTime() + offsetNanos)
                                            .array());
                        }
                        return null;
                    }
                });
            }
        }
    }

    /** The time was told within an exchange, so the quickest one gives the closest bound. */
    Reading read() {
        try (Socket socket = new Socket()) {
            socket.connect(address, TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            DataInputStream times = new DataInputStream(socket.getInputStream());
            Reading best = new Reading(0, Long.MAX_VALUE);
            for (int exchange = 0; exchange < EXCHANGES; exchange++) {
                long asked = System.nanoTime();
                socket.getOutputStream().write(0);
                long told = times.readLong();
                long half = (System.nanoTime() - asked + 1) / 2;
                if (half < best.errorNanos()) {
                    best = new Reading(told - asked - half, half);
                }
            }
            return best;
        } catch (IOException e) {
            throw LedgerlineException.busy(
                    "Cannot read the clock at " + address + " (" + e + "). Start `bench clock` there.");
        }
    }
}
