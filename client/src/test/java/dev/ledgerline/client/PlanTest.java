package dev.ledgerline.client;

import static dev.ledgerline.client.FakeCoordinator.cutOff;
import static dev.ledgerline.client.FakeCoordinator.ok;
import static dev.ledgerline.client.FakeCoordinator.plan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.client.FakeCoordinator.Received;
import dev.ledgerline.client.FakeCoordinator.Script;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanTest extends Fakes {
    private static String adds(String... paths) {
        return Stream.of(paths)
                .map(path -> "{\"add\":{\"path\":\"" + path + "\",\"size\":1}}\n")
                .collect(Collectors.joining());
    }

    private static String whole(long version, String... paths) {
        return plan(version, adds(paths) + "{\"end\":{\"version\":" + version + ",\"files\":" + paths.length + "}}\n");
    }

    private static List<String> paths(Plan plan) {
        return plan.toList().stream().map(DataFile::path).toList();
    }

    @Test
    void everyFieldAndEveryDigitArrives() throws IOException {
        String stats = "{\"minValues\":{\"d\":-0.0,\"wide\":12345678901234567890.10,\"s\":\"é\\n\"}}";
        String line =
                "{\"add\":{\"path\":\"é/a\",\"size\":5,\"modificationTime\":6,\"partitionValues\":{\"p\":null},\"future\":[{}],\"stats\":"
                        + stats + ",\"root\":\"/old\"}}\n";

        List<DataFile> files = table(answering(plan(3, line + "{\"end\":{\"version\":3,\"files\":1}}\n")))
                .plan(PlanRequest.ALL)
                .toList();

        assertThat(files)
                .containsExactly(new DataFile("é/a", 5, 6, Collections.singletonMap("p", null), stats, true, "/old"));
    }

    @Test
    void aPlanThatNeverGetsItsEndLineIsAnError() throws IOException {
        TableClient table = table(answering(plan(3, adds("a", "b"))));

        assertThat(failureOf(() -> table.plan(PlanRequest.ALL).toList()).detail())
                .contains("cut off");
        for (PlanFormat format : PlanFormat.values()) {
            assertThatThrownBy(() -> table.planBytes(PlanRequest.ALL, format).readAllBytes())
                    .hasMessageContaining("cut off");
        }
    }

    @Test
    void aPlanCutAtAnyByteResumesAtItsVersionWithNoFileRepeatedOrDropped() throws IOException {
        String first = whole(3, "a", "b", "c");
        for (int missing = 2; missing < first.length() - first.indexOf('{'); missing += 3) {
            FakeCoordinator fake = answering(cutOff(first, missing), whole(3, "c", "a", "b"));

            assertThat(paths(table(fake).plan(PlanRequest.where("x = 1")))).containsExactlyInAnyOrder("a", "b", "c");
            assertThat(fake.received.get(1).body()).contains("\"version\":3", "x = 1");
        }
    }

    @Test
    void aPlanTooLongToRememberFailsWhereASplitResumes() throws IOException {
        String[] many = IntStream.range(0, Plan.RESUMABLE_FILES + 5000)
                .mapToObj(i -> "f" + i)
                .toArray(String[]::new);
        String[] replies = {cutOff(whole(3, many), 100), whole(3, many)};
        TableClient table = table(answering(replies));

        assertThat(failureOf(() -> table.plan(PlanRequest.ALL).toList()).detail())
                .contains("splits");
        assertThat(paths(table(answering(replies)).plan(PlanRequest.ALL, 3, new Split(null, null))))
                .isEqualTo(List.of(many));
    }

    @Test
    void anErrorInTheMiddleOfAPlanKeepsItsCode() throws IOException {
        TableClient table =
                table(answering(plan(3, adds("a") + "{\"error\":{\"code\":\"corrupt\",\"detail\":\"Part 7.\"}}\n")));

        assertThat(failureOf(() -> table.plan(PlanRequest.ALL).toList()).code()).isEqualTo(ErrorCode.CORRUPT);
    }

    @Test
    void aStaleAnswerNeverReachesTheCaller() throws IOException {
        TableClient table = table(coordinator(new Script() {
            private final Iterator<String> plans = List.of(whole(4, "old"), whole(5, "new"), whole(2, "asked for"))
                    .iterator();

            @Override
            public String answer(Received request) {
                return request.target().endsWith("/files") ? plans.next() : version(5);
            }
        }));
        table.commit(ONE_FILE);

        assertThat(paths(table.plan(PlanRequest.ALL))).containsExactly("new");
        assertThat(paths(table.plan(PlanRequest.ALL.at(At.version(2))))).containsExactly("asked for");
    }

    @Test
    void aTableThatWasCreatedAgainMayStartOver() throws IOException {
        TableClient table = table(answering(version(5), whole(0).replace("Id: first", "Id: second")));
        table.commit(ONE_FILE);

        assertThat(table.plan(PlanRequest.ALL).version()).isZero();
    }

    @Test
    void changesArriveOnceEachAcrossABrokenConnection() throws IOException {
        List<String> heard = new ArrayList<>();
        ChangeListener listener = new ChangeListener() {
            @Override
            public void commit(CommitInfo commit) {
                heard.add("version " + commit.version());
            }

            @Override
            public void add(DataFile file) {
                heard.add("+" + file.path());
            }

            @Override
            public void remove(String path, boolean dataChange) {
                heard.add("-" + path);
            }
        };

        assertThat(tableWhoseFirstFeedBreaks().changes(0, null, Duration.ZERO, listener))
                .isEqualTo(1);
        assertThat(heard).containsExactly("version 1", "+a", "+b", "-c");
    }

    @Test
    void copiedChangesAreTheCoordinatorsLinesOnceEachAcrossABrokenConnection() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();

        assertThat(tableWhoseFirstFeedBreaks().copyChanges(0, null, Duration.ZERO, out))
                .isEqualTo(1);
        assertThat(out.toString(UTF_8)).isEqualTo(changeLines());
    }

    @Test
    void aFeedThatGetsFurtherOutlastsAnyNumberOfBreaks() throws IOException {
        String end = "{\"end\":{\"version\":5}}\n";
        Duration patience = Duration.ofSeconds(3);
        IntFunction<String> commit = version -> changeLines().replace("\"version\":1", "\"version\":" + version);
        FakeCoordinator flaky = coordinator(request -> {
            if (!request.target().contains("/changes")) {
                return version(5);
            }
            int from = Integer.parseInt(request.target().replaceAll(".*from=([0-9]+).*", "$1"));
            String reply = ok(commit.apply(from + 1) + commit.apply(from + 2) + end);
            if (from == 1) {
                // So that the second break comes when the patience with the first is used up.
                Thread.sleep(patience.toMillis());
            }
            return from == 3 ? reply : cutOff(reply, 60);
        });
        ByteArrayOutputStream out = new ByteArrayOutputStream();

        client(patience, flaky).table("t").withId("first").copyChanges(0, null, Duration.ZERO, out);

        assertThat(out.toString(UTF_8))
                .isEqualTo(IntStream.rangeClosed(1, 5).mapToObj(commit).collect(Collectors.joining()));
    }

    private static String changeLines() {
        return "{\"commit\":{\"version\":1,\"time\":\"2026-12-01T00:00:00Z\",\"operation\":\"write\",\"added\":2,\"removed\":1,\"dataChange\":true}}\n"
                + adds("a", "b") + "{\"remove\":{\"path\":\"c\"}}\n";
    }

    private TableClient tableWhoseFirstFeedBreaks() throws IOException {
        String reply = ok(changeLines() + "{\"end\":{\"version\":1}}\n");
        Iterator<String> replies = List.of(cutOff(reply, 60), reply).iterator();
        return table(coordinator(request -> request.target().contains("/changes") ? replies.next() : version(1)));
    }

    @Test
    void aFollowerStopsWhenAnotherTableTakesTheName() throws IOException {
        String quiet = ok("{\"end\":{\"version\":1}}\n");
        TableClient table = table(answering(quiet, quiet, quiet.replace("first", "second")));

        assertThat(failureOf(() -> table.followCopying(1, new ByteArrayOutputStream(), () -> true)))
                .hasMessageContaining("Another table has its name");
    }
}
