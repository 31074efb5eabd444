package dev.ledgerline.bench.history;

/** The main job's targets on one store. Those for waits are for the 99th percentile. */
record Targets(
        double smallPlanMillis,
        double keyPlanMillis,
        double commitMillis,
        double olderVersionMillis,
        double mergeSeconds) {
    static final double MERGE_PLAN_AND_COMMIT_SECONDS = 2;

    static Targets of(History history) {
        return switch (history.header().load().profile()) {
            case DIRECTORY -> new Targets(20, 20, 20, 50, 5);
            case DISTANT, AMAZON -> new Targets(80, 120, 200, 250, 10);
            case NARROW -> new Targets(50, 50, 75, 250, 10);
        };
    }
}
