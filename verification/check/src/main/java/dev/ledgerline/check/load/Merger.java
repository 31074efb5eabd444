package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Condition;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.Merge;
import dev.ledgerline.check.history.Event.Reopened;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * Runs one merge after another, with results that are repeated, raced and late. Used by one thread.
 *
 * @param tasks differs between mergers, so that each knows its own merges
 * @param leastAdds by the first result of each task
 */
record Merger(Table table, Random random, int tasks, int leastAdds) {
    /** Coordinators fold results of so many files, in groups of at least eight. */
    static final int FOLDED_ADDS = 512;

    /** They do so at once if the open merges have more than 448 tasks. */
    private static final int CROWDING_TASKS = 500;

    /** Like {@link #step}, beside a merge that is never carried out, so that the results are folded. */
    void stepInCrowd() throws InterruptedException {
        Merger crowd = new Merger(table, random, CROWDING_TASKS, 0);
        crowd.withMerge(unused -> {
            step();
            return false;
        });
    }

    void step() throws InterruptedException {
        withMerge(this::carryOut);
    }

    private interface Work {
        /** Returns whether the merge was committed. */
        boolean on(Merge merge) throws InterruptedException;
    }

    private void withMerge(Work work) throws InterruptedException {
        abandonLeftovers();
        Condition condition = Condition.wholeDay(random.nextInt(DataFiles.MERGED_DAYS));
        boolean serializable = random.nextInt(6) == 0;
        ObjectNode body =
                Wire.JSON.createObjectNode().put("where", condition.sql()).put("tasks", tasks);
        if (serializable) {
            body.put("isolation", "serializable");
        }
        String key = UUID.randomUUID().toString();
        Request open = new Request(
                Question.about(Kind.OPEN_MERGE, key, Question.NONE),
                "POST",
                "/merges",
                table.tokens().write(),
                key,
                body.toString());
        Reply opened = send(open);
        if (opened.answer().succeeded()) {
            JsonNode reply = opened.last();
            Merge merge = new Merge(
                    reply.path("id").asText(),
                    opened.answer().version(),
                    condition,
                    serializable,
                    reply.path("tasks").asInt(),
                    reply.path("files").asLong());
            table.recorder().add(merge);
            reopen(open, merge, false);
            boolean committed = work.on(merge);
            reopen(open, merge, committed || send(abandon(merge.id())).answer().succeeded());
        }
    }

    private void reopen(Request open, Merge merge, boolean hasEnded) throws InterruptedException {
        Reply repeated = send(open.meaning(Question.of(Kind.REOPEN_MERGE)));
        if (repeated.answer().succeeded()) {
            boolean isOpen = repeated.last().path("state").asText().equals("open");
            table.recorder()
                    .add(new Reopened(merge.id(), repeated.last().path("id").asText(), hasEnded && isOpen));
        }
    }

    private boolean carryOut(Merge merge) throws InterruptedException {
        double share = leastAdds > 1 ? 0.95 : random.nextInt(3) == 0 ? 0.7 : 0.02;
        for (int task = 0; task < merge.tasks(); task++) {
            if (!work(merge, task, share)) {
                return false;
            }
        }
        Request commit = request(
                Question.about(Kind.COMMIT_MERGE, merge.id(), Question.NONE), "POST", "/" + merge.id() + "/commit");
        if (random.nextInt(8) == 0) {
            table.client().inBackground(abandon(merge.id()));
        }
        boolean committed = send(commit).answer().succeeded();
        if (committed) {
            send(result(merge, 0, table.append(1, merge.condition().day())));
            send(commit);
        }
        return committed;
    }

    private boolean work(Merge merge, int task, double share) throws InterruptedException {
        Reply planned = send(
                request(Question.about(Kind.READ_TASK, merge.id(), task), "GET", "/" + merge.id() + "/tasks/" + task));
        if (!planned.answer().succeeded()) {
            return false;
        }
        int day = merge.condition().day();
        List<String> removes = planned.files().stream()
                .filter(file -> random.nextDouble() < share)
                .map(DataFile::path)
                .toList();
        // Task 0 always adds a file, by which the judge knows the merge's version.
        Actions actions = task > 0 && leastAdds == 1 && random.nextInt(5) == 0
                ? table.append(0, day)
                : new Actions(table.files().create(Math.max(leastAdds, removes.size()), day), removes, true);
        Request result = result(merge, task, actions);
        if (random.nextInt(4) == 0) {
            table.client().inBackground(result(merge, task, table.append(2, day)));
        }
        boolean accepted = send(result).answer().succeeded();
        if (random.nextBoolean()) {
            send(random.nextBoolean() ? result : result(merge, task, table.append(3, day)));
        }
        return accepted;
    }

    /** A merge whose opening was never acknowledged would hold cleanup back for an hour. */
    private void abandonLeftovers() throws InterruptedException {
        Reply open = send(request(Question.of(Kind.LIST_MERGES), "GET", ""));
        if (open.answer().succeeded()) {
            for (JsonNode merge : open.last().findParents("id")) {
                if (merge.path("tasks").asInt() == tasks) {
                    send(abandon(merge.path("id").asText()));
                }
            }
        }
    }

    private Request result(Merge merge, int task, Actions actions) {
        String id = table.propose(actions, false, merge.id(), task);
        return request(
                        Question.about(Kind.PUT_RESULT, id, task),
                        "PUT",
                        "/" + merge.id() + "/tasks/" + task + "/result")
                .withBody(Wire.lines(actions));
    }

    private Request abandon(String merge) {
        return request(Question.about(Kind.ABANDON_MERGE, merge, Question.NONE), "DELETE", "/" + merge);
    }

    private Request request(Question question, String method, String route) {
        return new Request(question, method, "/merges" + route, table.tokens().write());
    }

    private Reply send(Request request) throws InterruptedException {
        return table.client().untilSettled(request);
    }
}
