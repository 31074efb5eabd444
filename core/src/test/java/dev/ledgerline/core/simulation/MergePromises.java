package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.table.Model.Edit;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a merge, or a commit that states its read, may rely on. */
final class MergePromises {
    private MergePromises() {}

    record NothingLandsOnAnOutdatedRead(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            assertThat(isOutdated(truth, version.write(), version.edit()))
                    .as("version %d rests on an outdated read", version.number())
                    .isFalse();
        }
    }

    record TheFirstResultOfEachTaskCounts(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            Write.Merge merge = version.write().merge;
            if (merge == null) {
                return;
            }
            Edit expected = new Edit(new TreeMap<>(), new TreeSet<>());
            assertThat(merge.firstResults).hasSize(merge.info.tasks());
            // Every result adds a path of its own, by which the one that counted is known.
            for (List<Edit> results : merge.firstResults.values()) {
                Edit counted = results.stream()
                        .filter(result -> version.edit()
                                .adds()
                                .keySet()
                                .containsAll(result.adds().keySet()))
                        .findFirst()
                        .orElseThrow(() -> new AssertionError("A late result is in version " + version.number()));
                expected.adds().putAll(counted.adds());
                expected.removes().addAll(counted.removes());
            }
            assertThat(version.edit()).isEqualTo(expected);
        }
    }

    record AnAbandonedMergeNeverCommits(Truth truth) implements Promise {
        @Override
        public void landed(Truth.Version version) {
            Write.Merge merge = version.write().merge;
            assertThat(merge != null && merge.abandoned)
                    .as("version %d", version.number())
                    .isFalse();
        }
    }

    static Map<String, Long> planned(Truth truth, Write write) {
        Map<String, Long> files = new TreeMap<>(truth.model.at(write.options.readVersion()));
        files.values().removeIf(size -> size < write.leastSizeRead);
        return files;
    }

    /** The table of conflicts in the manual, over the versions so far. */
    static boolean isOutdated(Truth truth, Write write, Edit edit) {
        Long readVersion = write.options.readVersion();
        if (readVersion == null) {
            return false;
        }
        Set<String> planned = new HashSet<>(planned(truth, write).keySet());
        (write.merge == null ? pathsOf(edit) : edit.adds().keySet())
                .stream().filter(truth.model.at(readVersion)::containsKey).forEach(planned::add);
        for (Truth.Version later : truth.versionsAfter(readVersion)) {
            Set<String> ended = pathsOf(later.edit());
            ended.retainAll(planned);
            boolean endsAFile = !Collections.disjoint(
                    pathsOf(later.edit()), truth.model.at(later.number() - 1).keySet());
            boolean onlyTakesRows = !later.edit().removes().isEmpty()
                    && truth.model
                            .at(later.number() - 1)
                            .entrySet()
                            .containsAll(later.edit().adds().entrySet());
            if (later.write().dataChange || !endsAFile || onlyTakesRows) {
                boolean guarded = later.write().options.readVersion() != null || later.write().restored != null;
                boolean matches = later.edit().adds().values().stream().anyMatch(size -> size >= write.leastSizeRead);
                if (!ended.isEmpty() || (matches && (guarded || write.options.serializable()))) {
                    return true;
                }
            } else if (!Collections.disjoint(ended, pathsOf(edit))) {
                return true;
            } else if (!ended.isEmpty()) {
                planned.removeAll(ended);
                planned.addAll(later.edit().adds().keySet());
            }
        }
        return false;
    }

    private static Set<String> pathsOf(Edit edit) {
        Set<String> paths = new HashSet<>(edit.removes());
        paths.addAll(edit.adds().keySet());
        return paths;
    }
}
