package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Event.FileRead;
import dev.ledgerline.check.history.Event.Job;
import dev.ledgerline.check.history.Event.Offer;
import dev.ledgerline.check.history.Event.Run;
import dev.ledgerline.check.history.History;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.judge.Holders.Holder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The promises about what a recovered table holds, and where its versions begin. */
record RecoveryRules(History history, Holders holders, Contents contents, Verdict verdict) {
    /** Also checks the rules about the name's replies and commands. */
    static void checkAll(History history, Verdict verdict) {
        Holders holders = new Holders(history);
        Contents contents = new Contents(history, holders, verdict);
        new HolderRules(history, holders, contents, verdict).check();
        new RunRules(history, holders, contents, verdict).check();
        new RecoveryRules(history, holders, contents, verdict).check();
    }

    private void check() {
        for (Holder holder : holders.all()) {
            if (!holder.wasCreated && !contents.statesOf(holder).isEmpty()) {
                checkVersions(holder);
                checkEntries(holder);
            }
        }
        checkFiles();
    }

    private void checkVersions(Holder holder) {
        long first = contents.statesOf(holder).firstKey();
        holders.confirmedRecoveryOf(holder)
                .ifPresent(run -> verdict.expect(
                        Promise.RECOVERED_VERSIONS,
                        run.copied() < run.version() && run.version() <= first,
                        holder,
                        "served version",
                        first,
                        "after",
                        run));
        // The versions of a folder that is gone cannot be found.
        holders.predecessorOf(holder)
                .filter(earlier -> !holders.mayBeRemovedBy(earlier, holder.arrivedBy))
                .ifPresent(earlier -> verdict.expect(
                        Promise.RECOVERED_VERSIONS,
                        first > earlier.knownBefore(Long.MAX_VALUE),
                        holder,
                        "served version",
                        first,
                        "after version",
                        earlier.knownBefore(Long.MAX_VALUE),
                        "of",
                        earlier));
    }

    private void checkEntries(Holder holder) {
        Map.Entry<Long, Set<Long>> first = contents.statesOf(holder).firstEntry();
        List<Run> recoveries = holders.recoveriesOf(holder);
        List<Set<Long>> sources = recoveries.stream().flatMap(this::sourcesOf).toList();
        // A commit that nobody saw land may be the last of the source, or the first of this table.
        boolean mayDiffer = first.getValue().stream()
                .anyMatch(serial -> contents.offer(serial).isPresent()
                        && contents.landingOf(serial)
                                .map(landed -> landed.table().equals(holder.id))
                                .orElse(true));
        boolean isExact = sources.contains(first.getValue());
        if (isExact || !mayDiffer) {
            verdict.expect(
                    Promise.RECOVERED_ENTRIES,
                    isExact,
                    holder,
                    "began with",
                    first,
                    "and not with any of",
                    sources.size(),
                    "such as",
                    sources.stream().limit(2).toList(),
                    "after",
                    recoveries);
        } else {
            verdict.note("The source of " + holder + " is not known exactly.");
        }
    }

    /** What the run may have recovered. */
    private Stream<Set<Long>> sourcesOf(Run recovery) {
        if (!recovery.subject().isEmpty()) {
            Holder dropped = holders.get(recovery.subject());
            return statesFrom(dropped, dropped.knownBefore(Long.MAX_VALUE), recovery);
        }
        List<Run> backups = history.all(Run.class).stream()
                .filter(run -> run.job() == Job.BACKUP && Holders.mayHaveWritten(run))
                .toList();
        long superseding = backups.stream()
                .filter(backup -> backup.status() == 0 && backup.end() < recovery.start())
                .mapToLong(Run::start)
                .reduce(0, Math::max);
        return backups.stream()
                .filter(backup -> backup.end() >= superseding && backup.start() <= recovery.end())
                .flatMap(backup -> holders.during(backup.start(), backup.end()).stream()
                        .flatMap(source -> statesFrom(source, source.knownBefore(backup.start()), backup, recovery)));
    }

    /** Leaves out the versions other than one that a run has stated. */
    private Stream<Set<Long>> statesFrom(Holder source, long leastVersion, Run... runs) {
        NavigableMap<Long, Set<Long>> states = contents.statesOf(source).tailMap(leastVersion, true);
        return states.entrySet().stream()
                .filter(state -> Stream.of(runs)
                        .allMatch(run -> run.copied() == Question.NONE || run.copied() == state.getKey()))
                .map(Map.Entry::getValue);
    }

    private void checkFiles() {
        Map<String, Long> removalTimes = history.all(Offer.class).stream()
                .collect(Collectors.toMap(offer -> offer.table() + "/" + offer.removes(), Offer::time, Math::min));
        Map<Long, Long> checksums = new HashMap<>();
        history.all(Offer.class).stream()
                .filter(offer -> offer.checksum() != Question.NONE)
                .forEach(offer -> checksums.put(offer.serial(), offer.checksum()));
        for (FileRead read : history.all(FileRead.class)) {
            if (read.checksum() != Question.NONE) {
                // A file that a command wrote must stay as it was first read.
                long written = checksums.computeIfAbsent(read.serial(), serial -> read.checksum());
                verdict.expect(Promise.RECOVERED_FILES, written == read.checksum(), "other bytes:", read);
            } else {
                Long removed = removalTimes.get(read.table() + "/" + read.serial());
                boolean expired = removed != null && removed + Offer.RETENTION.toMillis() * 1000 <= read.time();
                boolean byHand = holders.mayBeRemovedBy(holders.get(read.table()), read.time());
                verdict.expect(Promise.RECOVERED_FILES, expired || byHand, "missing:", read);
            }
        }
    }
}
