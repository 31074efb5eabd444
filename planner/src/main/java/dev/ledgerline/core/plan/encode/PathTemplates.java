package dev.ledgerline.core.plan.encode;

import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides a batch among templates. The files of one have the same partition values, root and high half of their time, and
 * paths that differ only in digits. A path that has no such likeness shares its ends with the others that are left.
 * Reusable, for one thread.
 */
final class PathTemplates {
    private PathTemplate[] byEntry = {};
    private final Map<Key, PathTemplate> known = new HashMap<>();
    private final BitSet spared = new BitSet();

    private record Key(int partition, int flags, boolean isSpared, long timeBase, long shape) {}

    private Key keyOf(EntryBatch files, int entry, long shape) {
        return new Key(
                files.partitionId(entry),
                files.flags(entry) & RowBatch.EXTERNAL,
                isSpared(entry),
                timeBase(files, entry),
                shape);
    }

    static long timeBase(EntryBatch files, int entry) {
        return files.modificationTime(entry) & (-1L << Integer.SIZE);
    }

    /** Returns the templates in the order of their ids. */
    List<PathTemplate> divide(EntryBatch files, ImportedFiles imported) {
        if (byEntry.length < files.count()) {
            byEntry = new PathTemplate[files.count() + files.count() / 8];
        }
        int[] offsets = files.pathOffsets();
        spared.clear();
        for (int i = 0; i < files.count(); i++) {
            if (files.isSpared(i, imported)) {
                spared.set(i);
            }
            if (i == 0 || !isAlike(files, i, i - 1) || !tryAdd(byEntry[i - 1], files, i)) {
                Key key = keyOf(
                        files, i, PathTemplate.Digits.hash(files.pathBytes(), offsets[i], offsets[i + 1] - offsets[i]));
                if (!tryAdd(known.get(key), files, i)) {
                    byEntry[i] = new PathTemplate.Digits(files, i);
                    known.put(key, byEntry[i]);
                }
            }
        }
        known.clear();
        List<PathTemplate> used = new ArrayList<>();
        for (int i = 0; i < files.count(); i++) {
            if (byEntry[i].members == 1 && !tryAdd(known.get(keyOf(files, i, 0)), files, i)) {
                byEntry[i] = new PathTemplate.Ends(files, i);
                known.put(keyOf(files, i, 0), byEntry[i]);
            }
            if (byEntry[i].id < 0) {
                byEntry[i].id = used.size();
                used.add(byEntry[i]);
            }
        }
        known.clear();
        return used;
    }

    PathTemplate of(int entry) {
        return byEntry[entry];
    }

    boolean isSpared(int entry) {
        return spared.get(entry);
    }

    private boolean isAlike(EntryBatch files, int one, int other) {
        return files.partitionId(one) == files.partitionId(other)
                && files.flags(one) == files.flags(other)
                && isSpared(one) == isSpared(other)
                && timeBase(files, one) == timeBase(files, other);
    }

    private boolean tryAdd(@Nullable PathTemplate template, EntryBatch files, int entry) {
        int start = files.pathOffsets()[entry];
        if (template == null || !template.tryAdd(start, files.pathOffsets()[entry + 1] - start)) {
            return false;
        }
        byEntry[entry] = template;
        return true;
    }
}
