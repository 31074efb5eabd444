package dev.ledgerline.delta.exporter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FilterAdviceTest {
    @Test
    void sparksSettingsAreNamedForTheTypesThatNeedThem() {
        assertThat(adviceFor(Primitive.DOUBLE)).singleElement().asString().contains("filterPushdown=false");
        assertThat(adviceFor(Primitive.DATE)).singleElement().asString().contains("java8API.enabled=true");
        assertThat(adviceFor(Primitive.LONG)).isEmpty();
    }

    private static List<String> adviceFor(Primitive type) {
        return FilterAdvice.of(TableDefinition.of(List.of(new Field("x", type, true, Map.of())), List.of()));
    }
}
