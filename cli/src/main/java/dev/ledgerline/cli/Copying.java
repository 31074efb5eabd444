package dev.ledgerline.cli;

import dev.ledgerline.command.Counts;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.Progress;
import dev.ledgerline.core.backup.ContentCheck;
import dev.ledgerline.core.backup.Copier;
import dev.ledgerline.core.backup.CopyReport;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.parquet.CheckedFile;
import dev.ledgerline.parquet.FileBytes;
import java.util.Locale;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** This process as one that copies tables: its memory, its checks of data files, and its progress on standard error. */
final class Copying implements AutoCloseable {
    private final Resources resources;
    private @Nullable Progress stage;

    Copying(LocalOptions local) {
        this.resources = local.open();
    }

    Copier copier() {
        return new Copier(Stores::open, resources, Copying::checked, this::begin);
    }

    /** Says so if entries were copied without their files. */
    static void warnOfMissingFiles(CopyReport report) {
        if (report.missingFiles() == report.files() && report.files() > 0) {
            System.err.println("Only the entries were copied, since not one of their data files is there.");
        } else if (report.missingFiles() > 0) {
            System.err.println("Only the entries were copied of "
                    + Counts.count(report.missingFiles(), "missing or damaged file") + ".");
        }
    }

    static String describe(CopyReport report) {
        return Counts.count(report.files(), "file") + "; " + String.format(Locale.ROOT, "%,d", report.copiedFiles())
                + " copied now (" + Sizes.describe(report.copiedBytes()) + ")";
    }

    private static ContentCheck.Ranges checked(
            String name, long size, long modificationTime, ContentCheck.Ranges bytes) {
        return new CheckedFile(new FileBytes(name, size, bytes::read))
                .ofEntry(modificationTime)
                .ranges()::read;
    }

    private LongConsumer begin(String work, long total, String unit) {
        endStage();
        Progress next = Progress.start(work, total, unit);
        stage = next;
        return next::add;
    }

    private void endStage() {
        if (stage != null) {
            stage.close();
        }
    }

    @Override
    public void close() {
        endStage();
        resources.close();
    }
}
