package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.log.Sent;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link CommitRequest} as it travels between coordinators, which may be of different releases. */
record CommitMessage(
        String tableId,
        Change change,
        CommitOptions options,
        String key,
        @Nullable TableChange alteration,
        @Nullable Long restoredVersion,
        @Nullable RunId merge,
        boolean imported,
        @Nullable Integer schemaId,
        @Nullable Long checkedSlot,
        @Nullable StockAppend stock,
        @Nullable Sent sent,
        @Nullable Objection objection,
        @Nullable List<RunId> handedIn) {

    static CommitMessage of(CommitRequest request) {
        Write write = request.write();
        return new CommitMessage(
                request.tableId(),
                request.change(),
                request.options(),
                request.key(),
                write.alteration(),
                write instanceof Write.Restore restore ? restore.version() : null,
                write.merge(),
                write instanceof Write.Import,
                write.schemaId(),
                request.checkedSlot(),
                write instanceof Write.Stock stock ? stock.append() : null,
                request.sent(),
                write instanceof Write.Objected objected ? objected.objection() : null,
                write instanceof Write.Handle handle ? handle.inlineIds() : null);
    }

    CommitRequest toRequest() {
        return new CommitRequest(tableId, change, options, key, write(), sent, checkedSlot);
    }

    private Write write() {
        if (objection != null) {
            return new Write.Objected(objection, merge, schemaId);
        } else if (imported) {
            return new Write.Import(alteration);
        } else if (alteration != null) {
            return new Write.Alter(alteration);
        } else if (restoredVersion != null) {
            return new Write.Restore(restoredVersion);
        } else if (merge != null) {
            return new Write.Merge(merge);
        } else if (stock != null) {
            return new Write.Stock(stock);
        } else if (schemaId != null) {
            return new Write.Lines(schemaId);
        }
        return new Write.Handle(handedIn);
    }
}
