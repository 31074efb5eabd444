package dev.ledgerline.core.write.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CommitMessageTest {
    private static final RunId RUN = new RunId(1, 2, 3);
    private static final TableChange TAG = TableChange.ofTag("audit", 4L);
    private static final Set<String> OF_EVERY_KIND = Set.of("tableId", "change", "options", "key", "imported");

    static Stream<Arguments> kinds() {
        return Stream.of(
                Arguments.of(new Write.Lines(7), List.of("schemaId")),
                Arguments.of(new Write.Handle(null), List.of()),
                Arguments.of(new Write.Handle(List.of(RUN)), List.of("handedIn")),
                Arguments.of(new Write.Stock(new StockAppend(5, null, null)), List.of("stock")),
                Arguments.of(new Write.Merge(RUN), List.of("merge")),
                Arguments.of(new Write.Restore(6), List.of("restoredVersion")),
                Arguments.of(new Write.Alter(TAG), List.of("alteration")),
                Arguments.of(new Write.Import(null), List.of()),
                Arguments.of(new Write.Import(TAG), List.of("alteration")),
                Arguments.of(
                        new Write.Objected(new Objection(ErrorCode.CONFLICT, "no", false), RUN, 7),
                        List.of("objection", "merge", "schemaId")));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void eachKindTravelsInTheFieldsThatEarlierReleasesRead(Write write, List<String> fields) {
        byte[] sent = Envelope.MESSAGE.seal(
                new CommitRequest("id", Change.EMPTY, CommitOptions.NONE, "key", write, null, null));

        Map<?, ?> untyped = Envelope.MESSAGE.open("message", sent, Map.class);
        assertThat(untyped.keySet().stream().map(String::valueOf).filter(name -> !OF_EVERY_KIND.contains(name)))
                .containsExactlyInAnyOrderElementsOf(fields);
        assertThat(Envelope.MESSAGE.open("message", sent, CommitRequest.class).write())
                .isEqualTo(write);
    }
}
