package dev.ledgerline.core.platform;

/** Makes the threads that do not keep a process alive. */
public final class Daemons {
    private Daemons() {}

    /** The thread is not yet started. */
    public static Thread named(String name, Runnable job) {
        Thread thread = new Thread(job, "ledgerline-" + name);
        thread.setDaemon(true);
        return thread;
    }
}
