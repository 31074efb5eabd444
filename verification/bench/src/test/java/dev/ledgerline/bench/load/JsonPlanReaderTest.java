package dev.ledgerline.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.bench.model.Fingerprint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonPlanReaderTest {
    private static final String FIRST = "{'add':{'path':'a','size':1,'partitionValues':{}}}\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'add':{'path':'é/b','size':20,'partitionValues':{}}}",
                "{'add':{'path':'\\u00e9/b','size':20,'partitionValues':{}}}",
                "{'add':{'path':'é/b','size':20}}",
                "{'add': {'size':20, 'path':'é/b'}}"
            })
    void everySpellingOfAFileGivesTheSameFingerprint(String line) throws IOException {
        Fingerprint.Builder expected = new Fingerprint.Builder();
        expected.add("a", 1);
        expected.add("é/b", 20);

        assertThat(read(line).files()).isEqualTo(expected.build());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{'add':{'path':'b", "{'add':{'path':'b','size':2,'partitionV"})
    void aLineThatIsMissingOrCutOffIsCaught(String line) {
        assertThatThrownBy(() -> read(line)).isInstanceOfAny(IOException.class, IllegalStateException.class);
    }

    private static Answer read(String second) throws IOException {
        String plan = FIRST + second + "\n{'end':{'version':3,'files':2}}";
        return JsonPlanReader.read(
                new ByteArrayInputStream(plan.replace('\'', '"').getBytes(UTF_8)));
    }
}
