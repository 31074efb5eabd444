package dev.ledgerline.check.history;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The content of a commit or of a task's result. */
public record Actions(List<DataFile> adds, List<String> removes, boolean dataChange) {
    public static final Actions NONE = new Actions(List.of(), List.of(), true);

    public Actions {
        adds = List.copyOf(adds);
        removes = List.copyOf(removes);
    }

    public int count() {
        return adds.size() + removes.size();
    }

    /** Whether both hold the same actions, in any order. */
    public boolean matches(Actions other) {
        return dataChange == other.dataChange
                && count() == other.count()
                && new HashSet<>(adds).equals(new HashSet<>(other.adds))
                && new HashSet<>(removes).equals(new HashSet<>(other.removes));
    }

    /** The paths whose earlier entry, if they had one, ends here. */
    public Set<String> paths() {
        Set<String> paths = new HashSet<>(removes);
        adds.forEach(file -> paths.add(file.path()));
        return paths;
    }
}
