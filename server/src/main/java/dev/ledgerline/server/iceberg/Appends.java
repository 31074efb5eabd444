package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sender;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.ForeignFiles;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.write.commit.StockAppend;
import dev.ledgerline.parquet.Conformance;
import dev.ledgerline.parquet.FileChecksum;
import dev.ledgerline.parquet.Pages;
import dev.ledgerline.server.iceberg.Manifests.Added;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits the appends of Iceberg's writers. They know no rule of the table's, so each file's footer is checked first. */
record Appends(Resources resources, WaitingThreads readers) {
    private static final int FILES_AT_ONCE = 64;

    /** Returns a version that holds the request's rows. */
    long commit(Table table, AppendRequest request, Sender sender, boolean isPyIceberg) {
        TableInfo info = table.describe(At.newest());
        request.requirements().requireSameTable(table.name(), info);
        CommitOptions options =
                CommitOptions.NONE.withIdempotencyKey(request.key()).withSender(sender);
        return table.appendStock(() -> read(table, info, request, isPyIceberg), options, request.toAppend())
                .version();
    }

    private Change read(Table table, TableInfo info, AppendRequest request, boolean isPyIceberg) {
        if (!StockAppend.isAllowedBy(info)) {
            throw new LedgerlineException(
                    ErrorCode.FORBIDDEN,
                    "To Iceberg's writers this table is read-only. Allow their appends with 'ledgerline alter %s --property %s=true'."
                            .formatted(table.name(), TableProperties.ICEBERG_APPENDS));
        } else if (TableProperties.isSerializable(info.properties())) {
            throw new LedgerlineException(
                    ErrorCode.FORBIDDEN,
                    "The table has isolation=serializable, and Iceberg's appends do not tell what their writers have read."
                            + " Unset that property, or write with Ledgerline's own clients.");
        }
        request.requirements().requireSameNumbers(info, isPyIceberg);
        try (ChangeBuilder builder = table.newChange(ActionSchema.of(info.definition()))) {
            // S3 without the disk cache, which is for metadata. Opening a directory would read the list of mounts.
            Store own = table.folder();
            Store folder = own.isRemote() ? Stores.open(info.location()) : own;
            NullLists nullLists = isPyIceberg && !request.statesNoNullLists() ? new NullLists(info) : null;
            Batches batches = new Batches(info, folder, builder, nullLists);
            Consumer<Added> check = isPyIceberg ? new ZeroPartitions(info)::requireNoTwin : file -> {};
            new Manifests(folder, info.definition().partitionColumns())
                    .forEachAdded(request.snapshots(), check.andThen(batches::add));
            batches.flush();
            return builder.finish();
        }
    }

    private record Add(
            String path,
            long size,
            long modificationTime,
            Map<String, @Nullable String> partitionValues,
            RawValue stats,
            @Nullable Long crc32c) {}

    /** Reads the footers of some files side by side, and hands their entries on. */
    private final class Batches {
        private final Store folder;
        private final ChangeBuilder builder;
        private final @Nullable NullLists nullLists;
        private final Conformance conformance;
        private final Map<Integer, Integer> idsByLeaf = new HashMap<>();
        private final Semaphore share = Pages.newShare(resources.memory(), Use.PLAN);
        private final List<Added> files = new ArrayList<>();

        Batches(TableInfo table, Store folder, ChangeBuilder builder, @Nullable NullLists nullLists) {
            this.nullLists = nullLists;
            this.folder = folder;
            this.builder = builder;
            conformance = new Conformance(table.definition());
            table.definition().nodes().stream()
                    .flatMap(FieldNode::all)
                    .forEach(node -> idsByLeaf.put(node.statisticsKey(), node.id()));
        }

        void add(Added file) {
            files.add(file);
            if (files.size() == FILES_AT_ONCE) {
                flush();
            }
        }

        void flush() {
            byte[][] actions = new byte[files.size()][];
            readers.forEach(files.size(), i -> actions[i] = actionOf(files.get(i)));
            // At once, since the builder sets up its parsers for each piece.
            JsonBuffer lines = new JsonBuffer(1 << 10);
            for (byte[] action : actions) {
                lines.raw(action).raw('\n');
            }
            builder.feed(lines.array(), 0, lines.size());
            files.clear();
        }

        private byte[] actionOf(Added file) {
            return Json.toBytes(Map.of(
                    "add",
                    new Add(
                            file.path(),
                            file.size(),
                            System.currentTimeMillis(),
                            file.partitionValues(),
                            new RawValue(admit(file)),
                            FileChecksum.ifSmall(folder, file.path(), file.size()))));
        }

        private String admit(Added file) {
            Pages pages = new Pages(resources.memory(), Use.PLAN, folder, file.path(), share);
            String statistics = conformance
                    .admit(pages, file.size(), file.partitionValues(), leaf -> file.withoutNaN()
                            .contains(idsByLeaf.get(leaf.ordinal())))
                    .toJson();
            if (nullLists != null) {
                nullLists.requireNoneLost(pages, file.size());
            }
            ForeignFiles.makeDurable(folder, file.path());
            return statistics;
        }
    }
}
