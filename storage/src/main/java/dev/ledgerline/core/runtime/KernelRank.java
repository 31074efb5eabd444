package dev.ledgerline.core.runtime;

import com.sun.jna.Native;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** An experiment: ways to tell Linux which threads do bulk work. All but "slice" need root to be undone. */
public final class KernelRank {
    static final String MODE = System.getProperty("ledgerline.rank", "none");
    private static final boolean ON = !MODE.equals("none");
    private static final ThreadLocal<Boolean> LOW = ThreadLocal.withInitial(() -> false);

    private static final class C {
        static {
            Native.register(C.class, "c");
        }

        static native long syscall(long number, long tid, byte[] attributes, long flags);
    }

    static {
        if (ON) {
            try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
                for (Path task : tasks.toList()) {
                    String name = Files.readString(task.resolve("comm"));
                    if (name.contains("Compiler") || name.startsWith("G1 Conc")) {
                        apply(Long.parseLong(task.getFileName().toString()), true, 0);
                    }
                }
            } catch (IOException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private KernelRank() {}

    public static boolean isLow() {
        return ON && LOW.get();
    }

    public static void set(boolean low) {
        if (ON && LOW.get() != low) {
            LOW.set(low);
            apply(0, low, 1);
        }
    }

    private static void apply(long tid, boolean low, long flags) {
        ByteBuffer a = ByteBuffer.allocate(48).order(ByteOrder.nativeOrder());
        a.putInt(48).putInt(!low ? 0 : MODE.equals("idle") ? 5 : MODE.startsWith("slice") ? 3 : 0).putLong(flags);
        a.putInt(low && MODE.endsWith("nice") ? 10 : 0).putInt(0).putLong(low && MODE.startsWith("slice") ? 10_000_000 : 0);
        if (C.syscall(314, tid, a.array(), 0) != 0) {
            System.err.println("sched_setattr failed");
        }
    }
}
