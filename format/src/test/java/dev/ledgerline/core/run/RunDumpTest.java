package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.RunFixture.INLINE;
import static dev.ledgerline.core.run.RunFixture.STORED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.ledgerline.core.store.CorruptException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RunDumpTest {
    @AutoClose
    private final RunFixture fixture = new RunFixture();

    private final List<String> lines = new ArrayList<>();
    private final RunDump dump = new RunDump(lines::add, 1);

    @Test
    void anInlineRunIsPrintedWithItsTextEscaped() {
        Row first = new Row("a\n\033[2J", 5, 6, 1, "{}", Map.of(StreamId.NUM_RECORDS, 310L));
        dump.run(fixture.write(List.of(first, new Row("b", 7, 8, 1, "{}", Map.of())), INLINE));

        assertLinesMatch(
                List.of(
                        "run 000000000007-[0-9a-f]{32} \\(2 rows, \\d+ bytes, inline\\)",
                        "  paths: 'a\\x0a\\x1b[2J' to 'b'",
                        "  segments: 1, blocks: 1, distinct partition values: 1",
                        "  num_records[0]:long: 310 to 310, some missing",
                        "  band 1: 11 bytes",
                        "  row 0: 'a\\x0a\\x1b[2J' size=5 modificationTime=6 flags=1 partitionValues='{}'"
                                + " num_records[0]:long=310",
                        "  rows not shown: 1"),
                lines);
    }

    @Test
    void eachObjectOfARunIsPrintedWithoutTheOthers() {
        RunId id = runOfTwoParts();
        fixture.store.delete(List.of(id.objectName("0")));

        dump.object(fixture.store, id.objectName("manifest"));
        dump.object(fixture.store, id.objectName("1"));

        assertLinesMatch(
                List.of(
                        "manifest of run " + id + ": 100 rows, \\d+ bytes, format 3",
                        "  paths: 'f100' to 'f199'",
                        "  part 0: 64 rows, \\d+ bytes, from 'f100'",
                        "  part 1: 36 rows, \\d+ bytes, from 'f164'",
                        "  num_records[0]:long: 100 to 199",
                        "part 1 of run " + id + ": 36 rows, \\d+ bytes, format 3",
                        ">> 4 >>",
                        "  row 0: 'f164' .*=164",
                        "  rows not shown: 35"),
                lines);
    }

    @Test
    void aPartNumberMayHaveLeadingZeros() {
        RunId id = runOfTwoParts();
        fixture.store.create(id.objectName("001"), ByteBuffer.wrap(fixture.store.read(id.objectName("1"))));

        dump.object(fixture.store, id.objectName("001"));

        assertLinesMatch(List.of("part 1 of run " + id + ": 36 rows.*", ">> the rest >>"), lines);
    }

    @Test
    void anObjectThatIsCutShortIsCalledCorrupt() {
        String name = runOfTwoParts().objectName("0");
        fixture.store.truncate(name, 100);

        assertEquals(
                name,
                assertThrows(CorruptException.class, () -> dump.object(fixture.store, name))
                        .objectName());
    }

    private RunId runOfTwoParts() {
        List<Row> rows = IntStream.range(100, 200)
                .mapToObj(number -> new Row("f" + number, 1, 2, 1, "", Map.of(StreamId.NUM_RECORDS, (long) number)))
                .toList();
        return fixture.write(rows, STORED, 1).ref().id();
    }
}
