package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.Survey;
import dev.ledgerline.check.history.Event.Vacuumed;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The promise about data files, held against both what vacuum said and what was left in the store. */
record VacuumRules(Case run) {
    void check() {
        List<Vacuumed> vacuums = run.history().all(Vacuumed.class);
        vacuums.forEach(vacuum -> vacuum.paths().forEach(path -> checkDeletion(path, vacuum.start(), vacuum.end())));
        for (Survey survey : run.history().all(Survey.class)) {
            survey.missing().forEach(path -> checkDeletion(path, survey.time(), survey.time()));
            Set<String> missing = new HashSet<>(survey.missing());
            vacuums.stream()
                    .flatMap(vacuum -> vacuum.paths().stream())
                    .filter(DataFile::hasDataFile)
                    .forEach(path -> run.expect(
                            Promise.VACUUM, missing.contains(path), path, "was listed as deleted, and is still there"));
        }
    }

    private void checkDeletion(String path, long start, long end) {
        long known = run.knowledge().before(start);
        List<Replay.Life> lives = run.replay().livesOf(path);
        boolean allowed = false;
        for (int i = 0; i < lives.size(); i++) {
            boolean mayBeLatest = i + 1 == lives.size() || lives.get(i + 1).born > known;
            allowed |= mayBeLatest && lives.get(i).removed && run.mayHaveExpiredItsPast(lives.get(i).ended, end);
        }
        run.expect(
                Promise.VACUUM,
                allowed,
                path,
                "was deleted by",
                end,
                "and its entries ended in versions",
                lives.stream().map(life -> life.ended).toList());
    }
}
