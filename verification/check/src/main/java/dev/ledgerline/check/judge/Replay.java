package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Condition;
import dev.ledgerline.check.history.DataFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The log played from its start: every entry, with the versions in which it was live. */
final class Replay {
    private final Lives lives;
    private final long[] liveFiles;
    private final Map<String, List<Life>> livesByPath = new HashMap<>();

    /** Live from version {@code born} up to, but not in, version {@code ended}. */
    static final class Life {
        final DataFile file;
        final long born;
        long ended = Long.MAX_VALUE;
        boolean removed;

        Life(DataFile file, long born) {
            this.file = file;
            this.born = born;
        }

        boolean liveAt(long version) {
            return born <= version && version < ended;
        }
    }

    Replay(Log log, Verdict verdict) {
        List<Life> all = new ArrayList<>();
        liveFiles = new long[(int) log.newest() + 1];
        for (int version = 1; version <= log.newest(); version++) {
            liveFiles[version] = liveFiles[version - 1] + log.at(version).adds().size();
            for (String path : log.at(version).removes()) {
                verdict.expect(
                        Promise.CONFLICTS,
                        end(path, version, true),
                        "version",
                        version,
                        "removed",
                        path,
                        "which was not live");
            }
            for (DataFile file : log.at(version).adds()) {
                end(file.path(), version, false);
                Life life = new Life(file, version);
                all.add(life);
                livesByPath
                        .computeIfAbsent(file.path(), path -> new ArrayList<>(1))
                        .add(life);
            }
        }
        lives = new Lives(all);
    }

    private boolean end(String path, int version, boolean removed) {
        for (Life life : livesOf(path)) {
            if (life.liveAt(version)) {
                life.ended = version;
                life.removed = removed;
                liveFiles[version]--;
                return true;
            }
        }
        return false;
    }

    /** Oldest first. */
    List<Life> livesOf(String path) {
        return livesByPath.getOrDefault(path, List.of());
    }

    boolean isLive(String path, long version) {
        return livesOf(path).stream().anyMatch(life -> life.liveAt(version));
    }

    long liveFiles(long version) {
        return liveFiles[(int) version];
    }

    List<DataFile> plan(long version, Condition condition) {
        return lives.plan(version, condition);
    }
}
