package dev.ledgerline.core.backup;

import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Copies the runs and bitmaps of a version into a backup, and replaces copies that are damaged. */
record RunCopies(BackupFolder folder, Copier copier) {
    /** @param checked the runs that an earlier backup has read back */
    void copy(TableImage image, Storage source, List<RunRef> checked) {
        List<RunRef> runs = image.storedRuns();
        LongConsumer done = copier.meter()
                .begin(
                        "Copying the entries",
                        runs.stream().mapToLong(RunRef::bytes).sum(),
                        "bytes");
        for (RunRef run : runs) {
            List<String> names = run.objectNames();
            if (copyAbsent(source, names, done) || !checked.contains(run) || bytesOf(names) != run.bytes()) {
                mendUnlessSound(source, names, storage -> storage.readBack(run, Cores.Priority.BULK));
            }
        }
        for (DeadRows.Saved bitmap : image.storedBitmaps()) {
            List<String> names = List.of(bitmap.id().objectName("dead"));
            copyAbsent(source, names, bytes -> {});
            mendUnlessSound(source, names, bitmap::read);
        }
    }

    /** Returns whether any was. */
    private boolean copyAbsent(Storage source, List<String> names, LongConsumer done) {
        AtomicBoolean copied = new AtomicBoolean();
        copier.resources().cores().forEachBlocking(names.size(), i -> {
            String name = names.get(i);
            String place = folder.mended().placeOf(name);
            long size = folder.contents().size(place);
            if (size >= 0) {
                folder.contents().makeDurable(place);
            } else {
                size = source.store().size(name);
                if (size < 0) {
                    throw CorruptException.missing(source.store().location() + "/" + name);
                }
                new StoredFile(source.store(), name, size).copyTo(folder.contents(), place, ContentCheck.NONE, null);
                copied.set(true);
            }
            done.accept(size);
        });
        return copied.get();
    }

    private long bytesOf(List<String> names) {
        AtomicLong bytes = new AtomicLong();
        copier.resources()
                .cores()
                .forEachBlocking(
                        names.size(), i -> bytes.addAndGet(folder.mended().size(names.get(i))));
        return bytes.get();
    }

    /** Replaces the damaged ones of {@code names}, from a source that is sound. */
    private void mendUnlessSound(Storage source, List<String> names, Consumer<Storage> check) {
        for (Set<String> mended = new HashSet<>(); ; ) {
            try {
                check.accept(folder.storage());
                return;
            } catch (CorruptException damage) {
                String name = damage.objectName();
                if (!names.contains(name) || !mended.add(name)) {
                    throw damage.renamed(folder.contents().location() + "/" + name);
                }
                check.accept(source);
                folder.mended().giveUp(name);
                copyAbsent(source, List.of(name), bytes -> {});
            }
        }
    }
}
