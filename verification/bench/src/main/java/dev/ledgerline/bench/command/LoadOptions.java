package dev.ledgerline.bench.command;

import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.LoadSettings.Removals;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.command.Period;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The load. Each command starts from the defaults that suit it. */
final class LoadOptions {
    private static final String DEFAULT = " (default: ${DEFAULT-VALUE}).";

    @Option(
            names = "--warm-up",
            paramLabel = "PERIOD",
            converter = Period.class,
            description = "Load that is checked but not counted" + DEFAULT)
    private Duration warmUp;

    @Option(
            names = "--duration",
            paramLabel = "PERIOD",
            converter = Period.class,
            description = "The measured time" + DEFAULT)
    private Duration duration;

    @Option(names = "--writers", paramLabel = "N", description = "Each with its own connection" + DEFAULT)
    private int writers;

    @Option(names = "--commit-rate", paramLabel = "N", description = "Commits a second in all, or Infinity" + DEFAULT)
    private double commitRate;

    @Option(names = "--files-per-commit", paramLabel = "N", description = "Files added" + DEFAULT)
    private int filesPerCommit;

    @Option(names = "--removals", description = "none, usual (3 for every 4 added) or steady (as many)" + DEFAULT)
    private Removals removals;

    @Option(names = "--plan-rate", paramLabel = "N", description = "Small plans a second, or Infinity" + DEFAULT)
    private double smallPlanRate;

    @Option(names = "--hour-rate", paramLabel = "N", description = "Plans of the last hour, a second" + DEFAULT)
    private double hourPlanRate;

    @Option(names = "--day-rate", paramLabel = "N", description = "Plans of a whole day, a minute" + DEFAULT)
    private double dayPlansPerMinute;

    @Option(names = "--audit-rate", paramLabel = "N", description = "Small plans at older versions, a second" + DEFAULT)
    private double auditRate;

    @Option(names = "--arrow", description = "Read plans as Arrow, as the clients do, instead of JSON.")
    private boolean arrow;

    @Option(names = "--merges", paramLabel = "N", description = "Merges at once" + DEFAULT)
    private int merges;

    @Option(
            names = "--merge-files",
            paramLabel = "N",
            converter = Count.class,
            description = "Files in each (default: a thirtieth of the table).")
    private long mergeFiles;

    @Option(names = "--merge-tasks", paramLabel = "N", description = "Tasks in each, all worked on at once" + DEFAULT)
    private int mergeTasks;

    @Option(names = "--upload", description = "Hand in results as JSON instead of as runs in the store.")
    private boolean upload;

    @Option(names = "--burst", description = "Hold a merge's results back, and hand all in at once.")
    private boolean burst;

    @Option(
            names = "--overload",
            paramLabel = "TIMES",
            description =
                    "Multiply every rate for the middle third, with clients that give up after 2 s; 0 is off" + DEFAULT)
    private double overload;

    @Option(names = "--uniform-keys", description = "Ask for every identifier, time and day equally often.")
    private boolean uniformKeys;

    @Option(
            names = "--stats-share",
            paramLabel = "SHARE",
            description = "Small plans with statistics, from 0 to 1" + DEFAULT)
    private double statsShare;

    @Option(names = "--costly-clients", paramLabel = "N", description = "Clients that repeat costly plans" + DEFAULT)
    private int costlyClients;

    LoadOptions(LoadSettings defaults) {
        overload = defaults.overload();
        warmUp = defaults.warmUp();
        duration = defaults.duration();
        writers = defaults.writers();
        commitRate = defaults.commitRate();
        filesPerCommit = defaults.filesPerCommit();
        removals = defaults.removals();
        smallPlanRate = defaults.smallPlanRate();
        hourPlanRate = defaults.hourPlanRate();
        dayPlansPerMinute = defaults.dayPlanRate() * 60;
        auditRate = defaults.auditRate();
        merges = defaults.merges();
        mergeTasks = defaults.mergeTasks();
    }

    LoadSettings settings() {
        return new LoadSettings(
                warmUp,
                duration,
                writers,
                commitRate,
                filesPerCommit,
                removals,
                smallPlanRate,
                hourPlanRate,
                dayPlansPerMinute / 60,
                auditRate,
                arrow,
                merges,
                mergeFiles,
                mergeTasks,
                upload,
                burst,
                Profile.DIRECTORY,
                overload,
                new LoadSettings.Mix(uniformKeys, statsShare, costlyClients));
    }
}
