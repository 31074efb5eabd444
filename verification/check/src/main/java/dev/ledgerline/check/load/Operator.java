package dev.ledgerline.check.load;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Column;
import dev.ledgerline.check.history.Condition;
import dev.ledgerline.check.history.Condition.Term;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.Vacuumed;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.List;
import java.util.Random;

/** Packing, bulk loads and upkeep. Thread-safe. */
record Operator(Table table, Random random, int bulkFiles) {

    /** Replaces a few files that merges may have planned by one, mostly without changing rows. */
    void pack() throws InterruptedException {
        int day = random.nextInt(DataFiles.MERGED_DAYS);
        long shipment = random.nextInt(Column.VALUES);
        Reply plan = table.client()
                .untilSettled(table.plan(
                        Condition.of(day, new Term(Column.SHIPMENT_ID, shipment, shipment + 20_000)),
                        Question.NONE,
                        false));
        List<String> packed = plan.files().stream().limit(4).map(DataFile::path).toList();
        commit(new Actions(table.files().create(1, day), packed, random.nextInt(4) == 0));
    }

    /** Adds a large batch, and removes all or most of it in another. */
    void bulkLoad() throws InterruptedException {
        int day = random.nextInt(DataFiles.MERGED_DAYS, DataFile.DAYS);
        Actions batch = table.append(bulkFiles, day);
        commit(batch);
        double share = random.nextBoolean() ? 1 : 0.6;
        commit(new Actions(
                table.files().create(1, day),
                batch.adds().stream()
                        .filter(file -> random.nextDouble() < share)
                        .map(DataFile::path)
                        .toList(),
                true));
    }

    void checkpoint(boolean full) throws InterruptedException {
        upkeep(Kind.CHECKPOINT, "/checkpoints?full=" + full);
    }

    void verify() throws InterruptedException {
        upkeep(Kind.VERIFY, "/verify");
    }

    void vacuum() throws InterruptedException {
        long start = table.recorder().now();
        Reply reply = upkeep(Kind.VACUUM, "/vacuum");
        table.recorder()
                .add(new Vacuumed(start, table.recorder().now(), reply.body().removes()));
    }

    void commit(Actions actions) throws InterruptedException {
        table.client().untilSettled(table.keyedCommit(actions));
    }

    private Reply upkeep(Kind kind, String route) throws InterruptedException {
        return table.client()
                .untilSettled(new Request(
                        Question.of(kind), "POST", route, table.tokens().admin()));
    }
}
