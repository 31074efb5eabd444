package dev.ledgerline.bench.parts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.Json;
import dev.ledgerline.bench.load.Session;
import dev.ledgerline.bench.model.ActionText;
import dev.ledgerline.bench.model.Columns;
import dev.ledgerline.bench.model.Permutation;
import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.rig.Workspace;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fills in the steps of {@code routes.txt}, from the table's model and from earlier replies. */
final class RouteSteps {
    private static final Pattern WORD = Pattern.compile("\\{([a-z-]+)}");
    private static final Pattern ACTIONS = Pattern.compile("[+-]\\d+");
    private static final int IN_LIST_VALUES = 5_000;

    private final Session session;
    private final Workspace workspace;
    private final Shipments model;
    private final Queries queries;
    private final Path actionsFile;
    private final long firstVersion;
    private long added;
    private long removed;
    private String mergeId = "";
    private String planTask = "";

    RouteSteps(Session session, Workspace workspace) {
        this.session = session;
        this.workspace = workspace;
        this.model = session.model();
        this.queries = new Queries(model);
        this.actionsFile = workspace.newFolder("actions").resolve("actions.jsonl");
        this.firstVersion = session.table().describe().version();
    }

    /** A small table's whole plan comes at once, so it has no Iceberg tasks to fetch. */
    boolean applies(String step) {
        return !step.contains("{plan-task}") || !planTask.isEmpty();
    }

    String fill(String text) {
        return WORD.matcher(text).replaceAll(word -> Matcher.quoteReplacement(valueOf(word.group(1))));
    }

    static boolean namesActions(String text) {
        return ACTIONS.matcher(text).matches();
    }

    /** Writes {@code +N} new files or {@code -N} scattered old ones, but no more than a tenth of the table. */
    Path writeActions(String text) throws IOException {
        long files = model.spec().files();
        long count = Math.min(Long.parseLong(text.substring(1)), files / 10);
        ActionText actions = new ActionText(model);
        Permutation scatter = new Permutation(files, 1);
        StringBuilder line = new StringBuilder();
        try (Writer out = Files.newBufferedWriter(actionsFile)) {
            for (long file = 0; file < count; file++) {
                line.setLength(0);
                if (text.startsWith("+")) {
                    actions.appendAdd(model.spec().rows() + added++, line);
                } else {
                    actions.appendRemove(model.livePosition(scatter.apply(removed++)), line);
                }
                out.append(line);
            }
        }
        return actionsFile;
    }

    /** Keeps what later steps refer to. */
    void note(byte[] jsonReply) throws IOException {
        JsonNode reply = Json.mapper().readTree(jsonReply);
        mergeId = reply.has("readVersion") ? reply.path("id").asText() : mergeId;
        planTask = reply.path("plan-tasks").path(0).asText(planTask);
    }

    private String valueOf(String word) {
        SplittableRandom random = new SplittableRandom(1);
        return switch (word) {
            case "table" -> workspace.table();
            case "day-ago" -> Long.toString(firstVersion * 19 / 20);
            case "first" -> Long.toString(firstVersion);
            case "newest" -> Long.toString(session.table().describe().version());
            case "previous" -> Long.toString(session.table().describe().version() - 1);
            case "midway" ->
                session.table().describe(At.version(firstVersion / 2)).time().toString();
            case "needle" -> queries.needle(random).sql();
            case "hour" -> queries.pastHour().sql();
            case "day" -> queries.merge(3, model.spec().files() / 20).sql();
            case "in-list" ->
                Stream.generate(() -> Long.toString(queries.needle(random).low()))
                        .limit(IN_LIST_VALUES)
                        .collect(Collectors.joining(",", Columns.SHIPMENT_ID.name() + " IN (", ")"));
            case "id" -> mergeId;
            case "plan-task" -> planTask;
            case "schema" -> "note string";
            case "folder" -> workspace.newFolder("export").toString();
            default -> throw new IllegalArgumentException("No step may use {" + word + "}.");
        };
    }
}
