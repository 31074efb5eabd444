package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.Condition;
import dev.ledgerline.check.history.Event.Proposal;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import dev.ledgerline.check.history.Recorder;
import java.util.List;
import java.util.UUID;

/** What all the clients share, and the requests that several of them make. Thread-safe. */
record Table(Client client, Recorder recorder, Tokens tokens, DataFiles files) {
    /** Records actions before they are first sent, and names them. */
    String propose(Actions actions, boolean keyed, String merge, int task) {
        String id = UUID.randomUUID().toString();
        recorder.add(new Proposal(id, recorder.now(), actions, keyed, merge, task));
        return id;
    }

    Request keyedCommit(Actions actions) {
        return commit(actions, true, Question.NONE);
    }

    Request commit(Actions actions, boolean keyed, long version) {
        String id = propose(actions, keyed, "", Question.NONE);
        Question question = Question.about(Kind.COMMIT, id, Question.NONE).at(version);
        String route = version == Question.NONE ? "/commits" : "/commits?version=" + version;
        return new Request(question, "POST", route, tokens.write(), keyed ? id : "", Wire.lines(actions));
    }

    Request plan(Condition condition, long version, boolean statistics) {
        String route = "/files?stats=" + statistics
                + (condition.equals(Condition.EVERYTHING) ? "" : "&where=" + Wire.encode(condition.sql()))
                + (version == Question.NONE ? "" : "&version=" + version);
        return new Request(Question.of(Kind.PLAN).at(version).where(condition), "GET", route, tokens.read());
    }

    /** A read that takes its fields as JSON. */
    Request post(Question question, String route, ObjectNode fields) {
        fields.put("where", question.condition().sql());
        if (question.version() != Question.NONE) {
            fields.put("version", question.version());
        }
        return new Request(question, "POST", route, tokens.read()).withBody(fields.toString());
    }

    Request describe() {
        return new Request(Question.of(Kind.DESCRIBE), "GET", "", tokens.read());
    }

    Actions append(int count, int day) {
        return new Actions(files.create(count, day), List.of(), true);
    }
}
