package dev.ledgerline.spark.transaction;

import dev.ledgerline.client.Pin;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.TableRef;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps packing from a table while a statement may remove its files. Spark loads a target long before it runs
 * the statement, and says nothing if it never does, so a hold belongs to the thread and is watched. Thread-safe.
 */
public final class Holds {
    /** Spark analyses a statement in less. One that has not begun by then was only explained, or was refused. */
    private static final Duration BEGINS_WITHIN = Duration.ofSeconds(25);

    private static final Executor IN_A_SECOND = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    private static final Map<Owner, Hold> HOLDS = new ConcurrentHashMap<>();

    private record Owner(Thread thread, String table) {
        static Owner of(TableRef table) {
            return new Owner(Thread.currentThread(), table.identity());
        }
    }

    private record Hold(Pin pin, BooleanSupplier isNeeded) {}

    private Holds() {}

    /** Takes a hold unless this thread has one. Returns the oldest version, from the table's on, that packing has not followed. */
    public static long take(LedgerlineTable table) {
        TableRef ref = table.ref();
        if (!table.definition().packsInTurns()) {
            return ref.version();
        }
        Hold hold = keep(ref);
        if (hold == null) {
            hold = new Hold(ref.client().hold(), need());
            HOLDS.put(Owner.of(ref), hold);
            watch(Owner.of(ref), hold.pin);
        }
        return Math.max(ref.version(), hold.pin.info().version());
    }

    /** Has this thread's hold, if any, last as long as the running statement. */
    public static void keepForStatement(TableRef table) {
        keep(table);
    }

    public static void release(TableRef table) {
        Hold hold = HOLDS.remove(Owner.of(table));
        if (hold != null) {
            hold.pin.close();
        }
    }

    private static @Nullable Hold keep(TableRef table) {
        return HOLDS.computeIfPresent(Owner.of(table), (owner, hold) -> new Hold(hold.pin, need()));
    }

    private static BooleanSupplier need() {
        long deadlineNanos = System.nanoTime() + BEGINS_WITHIN.toNanos();
        return RunningStatement.lifetime().orElse(() -> System.nanoTime() - deadlineNanos < 0);
    }

    private static void watch(Owner owner, Pin pin) {
        IN_A_SECOND.execute(() -> {
            Hold hold = HOLDS.get(owner);
            if (hold == null || !hold.pin.equals(pin)) {
                return;
            } else if (!hold.isNeeded.getAsBoolean() && HOLDS.remove(owner, hold)) {
                pin.close();
            } else {
                watch(owner, pin);
            }
        });
    }
}
