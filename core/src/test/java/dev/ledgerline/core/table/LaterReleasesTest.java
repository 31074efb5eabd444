package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Features;
import dev.ledgerline.core.table.Model.Edit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What this release does with what a later one may write in the same format. */
class LaterReleasesTest {
    private static final int HEADER_BYTES = 6;

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @BeforeEach
    void write() {
        Cluster.Node node = cluster.start();
        node.append(2);
        node.table().log().sequencer().submit(draft -> List.of(new Entry.FeaturesRequired(Features.NONE)));
        node.append(2);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void fieldsThatItDoesNotKnowAreSkipped() {
        Consumer<ObjectNode> extend = body -> {
            body.findParents("v")
                    .forEach(record -> ((ObjectNode) record).putObject("later").put("x", 1));
            assertThat(body.has("later")).isTrue();
        };
        rewrite("log/", extend);
        rewrite("checkpoints/", extend);

        cluster.start().append(3);

        cluster.assertDurable();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFeatureForReadersIsRefusedByName(boolean fromTheSlots) {
        require("r", fromTheSlots);
        List<String> before = cluster.store.objects().names();

        assertRefused(ErrorCode.INTERNAL, () -> cluster.start().version())
                .hasMessageContaining("cannot read")
                .hasMessageContaining("row-lineage. Upgrade Ledgerline");
        assertThat(cluster.store.objects().names()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFeatureForWritersLeavesTheTableReadableAndUnchanged(boolean fromTheSlots) {
        require("w", fromTheSlots);
        List<String> before = cluster.objects("");
        Cluster.Node node = cluster.start("coordinator");

        node.assertCurrent();
        assertRefused(ErrorCode.INTERNAL, () -> node.send(Edit.add("a", 1), CommitOptions.NONE))
                .hasMessageContaining("cannot write")
                .hasMessageContaining("row-lineage");
        assertRefused(ErrorCode.INTERNAL, () -> node.table().vacuum().run(false, path -> {}));
        assertRefused(ErrorCode.INTERNAL, () -> TableFixture.takeOver(node.table()));
        node.ledger.tidy();

        assertThat(cluster.objects("")).isEqualTo(before);
    }

    @Test
    void anEntryThatItDoesNotKnowIsNeitherSkippedNorTakenForDamage() {
        rewrite("log/", body -> body.findParents("features")
                .forEach(entry -> ((ObjectNode) entry).set("later", ((ObjectNode) entry).remove("features"))));
        cluster.store.objects().delete(cluster.objects("checkpoints/"));

        assertRefused(ErrorCode.INTERNAL, () -> cluster.start().version()).hasMessageContaining("Upgrade Ledgerline");
    }

    private void require(String list, boolean fromTheSlots) {
        rewrite("log/", body -> body.findValues("features")
                .forEach(entry ->
                        entry.withArray(JsonPointer.compile("/f/" + list)).add("row-lineage")));
        rewrite("checkpoints/", root -> root.withArray(JsonPointer.compile("/f/" + list))
                .add("row-lineage"));
        if (fromTheSlots) {
            cluster.store.objects().delete(cluster.objects("checkpoints/"));
        }
    }

    private void rewrite(String folder, Consumer<ObjectNode> change) {
        for (String name : cluster.objects(folder)) {
            cluster.store.objects().damage(name, bytes -> {
                ObjectNode body = (ObjectNode) bodyOf(bytes);
                change.accept(body);
                return Envelope.kindOf(bytes).seal(body);
            });
        }
    }

    private static JsonNode bodyOf(byte[] sealed) {
        try {
            return new CBORMapper().readTree(sealed, HEADER_BYTES, sealed.length - HEADER_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
