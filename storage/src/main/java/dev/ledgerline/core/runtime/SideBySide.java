package dev.ledgerline.core.runtime;

import java.util.List;

/** Runs a few requests that a caller is waiting for at once. Those that find no thread, the caller makes itself. */
public final class SideBySide {
    private SideBySide() {}

    /** Throws the first failure, once all that have begun have ended. */
    public static void run(Platform platform, List<Runnable> requests) {
        if (requests.isEmpty()) {
            return;
        }
        Loop loop = new Loop(requests.size(), i -> requests.get(i).run());
        for (int helper = 1; helper < requests.size(); helper++) {
            platform.start(Trace.carry(loop::runRemaining));
        }
        loop.complete(platform);
    }
}
