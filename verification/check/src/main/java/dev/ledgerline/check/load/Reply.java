package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.ledgerline.check.history.Answer;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A reply's summary for the record, its body for the client that asked, and the table's id if it succeeded. */
record Reply(Answer answer, Body body, String tableId) {
    private static final Set<Kind> LIST_FILES = EnumSet.of(Kind.PLAN, Kind.READ_SPLIT, Kind.READ_TASK);
    private static final Set<Kind> LIST_ACTIONS = EnumSet.of(Kind.CHANGES, Kind.PAST_CHANGES, Kind.VACUUM);

    static Reply none(String why) {
        return new Reply(Answer.none(why), new Body(false), "");
    }

    static Reply parse(Request request, int status, String tableId, byte[] bytes) throws IOException {
        Body body = new Body(request.asksForStatistics());
        if (status == 200 && request.asksForArrow()) {
            ArrowPlan.read(bytes, body);
        } else {
            try (MappingIterator<JsonNode> lines =
                    Wire.JSON.readerFor(JsonNode.class).readValues(bytes)) {
                while (lines.hasNextValue()) {
                    body.accept(lines.nextValue());
                }
            }
        }
        return new Reply(summarize(request.question().kind(), status, body), body, status / 100 == 2 ? tableId : "");
    }

    private static Answer summarize(Kind kind, int status, Body body) {
        JsonNode last = body.last();
        if (status / 100 != 2) {
            long current = last.path("currentVersion").asLong(Question.NONE);
            return new Answer(
                    status, last.path("code").asText(), last.path("detail").asText(), current, 0, 0);
        }
        if (!LIST_FILES.contains(kind) && !LIST_ACTIONS.contains(kind)) {
            long version = last.path(kind == Kind.OPEN_MERGE ? "readVersion" : "version")
                    .asLong(Question.NONE);
            String problems =
                    last.path("problems").isEmpty() ? "" : last.path("problems").toString();
            long files =
                    last.path(kind == Kind.DESCRIBE ? "liveFiles" : "files").asLong();
            return new Answer(status, "ok", problems, version, files, 0);
        }
        if (!last.has("end")) {
            return Answer.none("no end line");
        }
        List<DataFile> files = body.files();
        long version = last.path("end").path("version").asLong(Question.NONE);
        return new Answer(
                status,
                "ok",
                "",
                version,
                files.size(),
                files.stream().mapToLong(DataFile::digest).sum());
    }

    JsonNode last() {
        return body.last();
    }

    List<DataFile> files() {
        return body.files();
    }

    /** What is wrong with this reply on its face, if anything. */
    Optional<String> defect(Request request) {
        boolean isPlan =
                answer.succeeded() && LIST_FILES.contains(request.question().kind());
        if (isPlan && last().path("end").path("files").asLong(-1) != answer.files()) {
            return Optional.of(answer.files() + " files came before " + last());
        }
        return body.damage();
    }
}
