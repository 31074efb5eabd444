package dev.ledgerline.bench.history;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.relay.Profile;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.DoubleStream;

/**
 * The load of a whole run, over all its load generators. Rates are per second, and may be zero.
 *
 * @param commitRate if infinite, each writer commits again as soon as it is answered
 * @param smallPlanRate if infinite, as many analysts as writers each ask again as soon as they are answered
 * @param arrow whether plans are read as Arrow instead of JSON
 * @param mergeFiles 0 is the main job's share of the table
 * @param upload whether merge results are sent as JSON instead of written to the store as runs
 * @param burst whether workers hold their results back until all are ready, as if each had a machine of its own
 * @param profile the store, which decides the targets
 * @param overload 0, or the multiple of every rate in the middle third of the measured time; clients then give up
 */
public record LoadSettings(
        Duration warmUp,
        Duration duration,
        int writers,
        double commitRate,
        int filesPerCommit,
        Removals removals,
        double smallPlanRate,
        double hourPlanRate,
        double dayPlanRate,
        double auditRate,
        boolean arrow,
        int merges,
        long mergeFiles,
        int mergeTasks,
        boolean upload,
        boolean burst,
        Profile profile,
        double overload,
        Mix mix) {
    /**
     * What the analysts ask.
     *
     * @param uniformKeys whether every identifier, time and day is as likely as any other
     * @param statsShare of the small plans, those that ask for statistics
     * @param costlyClients how many more clients each repeat costly plans without pause
     */
    public record Mix(boolean uniformKeys, double statsShare, int costlyClients) {
        public static final Mix USUAL = new Mix(false, 0, 0);

        public Mix {
            if (!(statsShare >= 0 && statsShare <= 1) || costlyClients < 0) {
                throw LedgerlineException.badRequest(
                        "--stats-share must be from 0 to 1, and --costly-clients must not be negative.");
            }
        }
    }

    /** What commits remove. */
    public enum Removals {
        NONE,
        /** Three old files for every four added. */
        USUAL,
        /** As many as they add, so that the table keeps its size. */
        STEADY
    }

    /** How long clients wait in a run with an overload. */
    public static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final int WORKERS = 300;
    private static final int MOST_OVERLOAD = 1_000;

    public LoadSettings {
        boolean ratesAreSound = commitRate >= 0
                && smallPlanRate >= 0
                && (smallPlanRate <= 1e6 || Double.isInfinite(smallPlanRate))
                && DoubleStream.of(hourPlanRate, dayPlanRate, auditRate).allMatch(rate -> rate >= 0 && rate <= 1e6);
        if (!ratesAreSound || warmUp.isNegative() || duration.isNegative() || merges < 0 || mergeFiles < 0) {
            throw LedgerlineException.badRequest(
                    "Times, rates and counts must not be negative, and only --commit-rate and --plan-rate may be infinite.");
        }
        if (writers < 1 || filesPerCommit < 1 || mergeTasks < 1) {
            throw LedgerlineException.badRequest("--writers, --files-per-commit and --merge-tasks must be 1 or more.");
        }
        if (overload != 0
                && !(overload >= 1 && overload <= MOST_OVERLOAD && Double.isFinite(commitRate + smallPlanRate))) {
            throw LedgerlineException.badRequest(
                    "--overload must be from 1 to " + MOST_OVERLOAD + ", and needs finite rates.");
        }
        profile = Objects.requireNonNullElse(profile, Profile.DIRECTORY); // Older histories name none.
        mix = Objects.requireNonNullElse(mix, Mix.USUAL);
    }

    /** On a directory, with no overload. */
    public LoadSettings(
            Duration warmUp,
            Duration duration,
            int writers,
            double commitRate,
            int filesPerCommit,
            Removals removals,
            double smallPlanRate,
            double hourPlanRate,
            double dayPlanRate,
            double auditRate,
            boolean arrow,
            int merges,
            long mergeFiles,
            int mergeTasks,
            boolean upload) {
        this(
                warmUp,
                duration,
                writers,
                commitRate,
                filesPerCommit,
                removals,
                smallPlanRate,
                hourPlanRate,
                dayPlanRate,
                auditRate,
                arrow,
                merges,
                mergeFiles,
                mergeTasks,
                upload,
                false,
                Profile.DIRECTORY,
                0,
                Mix.USUAL);
    }

    public static LoadSettings mainJob(Duration warmUp, Duration duration) {
        return new LoadSettings(
                warmUp, duration, WORKERS, 50, 10, Removals.USUAL, 50, 1, 2.0 / 60, 1, false, 1, 0, WORKERS, false);
    }

    /** Half a million commits in an hour, on a table that keeps its size. */
    public static LoadSettings soak() {
        return new LoadSettings(
                Duration.ofMinutes(1),
                Duration.ofHours(1),
                WORKERS,
                150,
                10,
                Removals.STEADY,
                50,
                1,
                0,
                1,
                false,
                0,
                0,
                WORKERS,
                false);
    }

    public static LoadSettings commitsOnly(Duration warmUp, Duration duration, Removals removals) {
        return new LoadSettings(
                warmUp,
                duration,
                WORKERS,
                Double.POSITIVE_INFINITY,
                10,
                removals,
                0,
                0,
                0,
                0,
                false,
                0,
                0,
                WORKERS,
                false);
    }

    public static LoadSettings mergeOnly(long files, boolean upload) {
        return new LoadSettings(
                Duration.ZERO, Duration.ZERO, 1, 0, 1, Removals.NONE, 0, 0, 0, 0, false, 1, files, WORKERS, upload);
    }

    /** Describes commits that only add, and that a benchmark sends by itself instead of on a schedule. */
    public static LoadSettings appends(int filesPerCommit) {
        return new LoadSettings(
                Duration.ZERO, Duration.ZERO, 1, 0, filesPerCommit, Removals.NONE, 0, 0, 0, 0, false, 0, 0, 1, false);
    }

    /** The main job without its merge, and at three times its rates for a while. */
    public static LoadSettings overloaded() {
        return mainJob(Duration.ofSeconds(30), Duration.ofSeconds(45)).with(0, WORKERS, Profile.DIRECTORY, 3);
    }

    public LoadSettings withMergeTasks(int tasks) {
        return with(merges, tasks, profile, overload);
    }

    public LoadSettings on(Profile store) {
        return with(merges, mergeTasks, store, overload);
    }

    private LoadSettings with(int merges, int mergeTasks, Profile profile, double overload) {
        return new LoadSettings(
                warmUp,
                duration,
                writers,
                commitRate,
                filesPerCommit,
                removals,
                smallPlanRate,
                hourPlanRate,
                dayPlanRate,
                auditRate,
                arrow,
                merges,
                mergeFiles,
                mergeTasks,
                upload,
                burst,
                profile,
                overload,
                mix);
    }

    public Duration total() {
        return warmUp.plus(duration);
    }

    /** The moment when so many thirds of the measured time have passed. */
    public Duration afterThirds(int thirds) {
        return warmUp.plus(duration.multipliedBy(thirds).dividedBy(3));
    }

    public boolean hasOverload() {
        return overload > 0;
    }

    /** How long all the run's requests would take to fall due at the plain rates. */
    public double plainSeconds() {
        return total().toMillis() / 1e3 + (Math.max(1, overload) - 1) * duration.toMillis() / 3e3;
    }

    /** When a request is due that would be due at {@code plainSecond} if there were no overload. */
    public long dueMicros(double plainSecond) {
        double multiple = Math.max(1, overload);
        double intoOverload = Math.max(0, plainSecond - afterThirds(1).toMillis() / 1e3) / multiple;
        return (long) ((plainSecond - (multiple - 1) * Math.min(intoOverload, duration.toMillis() / 3e3)) * 1e6);
    }

    public long mergeFilesIn(TableSpec table) {
        return mergeFiles == 0 ? Math.max(1, table.files() / 30) : mergeFiles;
    }
}
