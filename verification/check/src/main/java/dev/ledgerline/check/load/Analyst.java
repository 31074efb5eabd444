package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.Column;
import dev.ledgerline.check.history.Condition;
import dev.ledgerline.check.history.Condition.Term;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.Assembled;
import dev.ledgerline.check.history.Event.Reached;
import dev.ledgerline.check.history.Event.Wait;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Reads of every size and age. Thread-safe.
 *
 * @param fitsWithStatistics whether a plan of the whole table with its statistics is small enough to hold
 */
record Analyst(Table table, Random random, boolean fitsWithStatistics) {
    private static final List<Column> COLUMNS = List.of(Column.values());

    void smallPlan() throws InterruptedException {
        plan(narrowCondition(), Question.NONE);
    }

    void largePlan() throws InterruptedException {
        int day = random.nextInt(8) == 0 ? Condition.ANY_DAY : random.nextInt(DataFile.DAYS);
        plan(Condition.wholeDay(day), Question.NONE);
    }

    /** Reads versions from the newest to the long expired, about as often at each order of magnitude. */
    void audit() throws InterruptedException {
        long newest = table.client().newestVersion();
        long age = (long) Math.pow(newest + 1.0, random.nextDouble()) - 1;
        plan(narrowCondition(), newest - age);
    }

    /** Reads each split of a plan from whichever coordinator, and records their sum. */
    void splitPlan() throws InterruptedException {
        Condition condition =
                random.nextBoolean() ? narrowCondition() : Condition.wholeDay(random.nextInt(DataFile.DAYS));
        ObjectNode size = Wire.JSON.createObjectNode().put("filesPerSplit", condition.narrow() ? 1_000 : 20_000);
        Reply cut = ask(table.post(Question.of(Kind.SPLIT).where(condition), "/splits", size));
        Question question =
                Question.of(Kind.READ_SPLIT).at(cut.answer().version()).where(condition);
        List<Answer> parts = new ArrayList<>();
        for (JsonNode split : cut.last().path("splits")) {
            ObjectNode range = Wire.JSON.createObjectNode().setAll((ObjectNode) split);
            parts.add(ask(table.post(question, "/files", range.retain("from", "to")))
                    .answer());
        }
        if (cut.answer().succeeded() && parts.stream().allMatch(Answer::succeeded)) {
            recordWhole(
                    Kind.PLAN,
                    question,
                    parts.stream().mapToLong(Answer::files).sum(),
                    parts.stream().mapToLong(Answer::digest).sum());
        }
    }

    /** Counts a plan, and notes whether indexes served it. */
    void explain() throws InterruptedException {
        Question question =
                Question.of(Kind.EXPLAIN).at(table.client().newestVersion()).where(narrowCondition());
        Reply reply = ask(table.post(question, "/explain", Wire.JSON.createObjectNode()));
        if (reply.answer().succeeded()) {
            recordWhole(Kind.EXPLAIN, question, reply.answer().files(), 0);
        }
        for (JsonNode term : reply.last().path("terms")) {
            if (term.path("indexesUsed").asInt() > 0) {
                table.recorder()
                        .add(new Reached((term.path("judgedOn").asText().equals("keys") ? "keys of " : "index on ")
                                + term.path("column").asText()));
            }
        }
    }

    void describe() throws InterruptedException {
        ask(table.describe());
    }

    /** Asks one coordinator for the newest version without waiting, so that it has fresh reads whatever its state. */
    void pester(int coordinator) {
        table.client().inBackground(table.describe(), coordinator);
    }

    /** Commits and plans, always starting at one coordinator, and records how long each took. */
    void probe(int coordinator) throws InterruptedException {
        timed(table.keyedCommit(table.append(1, DataFile.DAYS - 1)), coordinator);
        timed(table.plan(narrowCondition(), Question.NONE, false), coordinator);
    }

    private void timed(Request request, int coordinator) throws InterruptedException {
        long start = table.recorder().now();
        table.client().untilSettled(request, coordinator);
        table.recorder()
                .add(new Wait(start, table.recorder().now(), request.question().kind()));
    }

    private void plan(Condition condition, long version) throws InterruptedException {
        boolean statistics = random.nextInt(4) == 0 && (!condition.equals(Condition.EVERYTHING) || fitsWithStatistics);
        Request plan = table.plan(condition, version, statistics);
        ask(random.nextInt(4) == 0 ? plan.asArrow() : plan);
    }

    private void recordWhole(Kind kind, Question question, long files, long digest) {
        table.recorder()
                .add(new Assembled(
                        Question.of(kind).at(question.version()).where(question.condition()),
                        new Answer(200, "ok", "", question.version(), files, digest)));
    }

    private Reply ask(Request request) throws InterruptedException {
        return table.client().untilSettled(request);
    }

    private Condition narrowCondition() {
        Column column = anyColumn();
        return switch (random.nextInt(12)) {
            case 9 -> Condition.of(random.nextBoolean() ? Condition.ANY_DAY : random.nextInt(DataFile.DAYS), parcel());
            case 10 ->
                new Condition(
                        Condition.ANY_DAY,
                        Stream.generate(this::parcel).limit(20).toList(),
                        true);
            case 11 -> new Condition(Condition.ANY_DAY, List.of(parcel(), term(column, 500)), random.nextBoolean());
            case 0, 1 -> Condition.of(Condition.ANY_DAY, term(column, 0));
            case 2, 3 -> Condition.of(Condition.ANY_DAY, term(column, 2_000));
            case 4, 5 -> Condition.of(random.nextInt(DataFile.DAYS), term(column, 20_000));
            case 6 ->
                new Condition(Condition.ANY_DAY, List.of(term(column, 0), term(column, 0), term(column, 0)), true);
            case 7 -> new Condition(Condition.ANY_DAY, List.of(term(column, 500), term(anyColumn(), 0)), true);
            default ->
                new Condition(Condition.ANY_DAY, List.of(term(column, 5_000), term(anyColumn(), 200_000)), false);
        };
    }

    /** Starts on the very bound of some file, where a comparison that is off by one shows. */
    private Term term(Column column, int steps) {
        DataFile file = table.files().sample(random);
        long first = random.nextBoolean() ? column.minimum(file) : column.maximum(file);
        // Times are denser than other values.
        return new Term(column, first, first + (column == Column.EVENT_TIME ? steps / 100 : steps));
    }

    private Term parcel() {
        return term(Column.PARCEL_ID, 0);
    }

    private Column anyColumn() {
        return COLUMNS.get(random.nextInt(COLUMNS.size()));
    }
}
