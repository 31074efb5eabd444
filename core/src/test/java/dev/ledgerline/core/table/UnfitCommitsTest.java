package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Sender;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.run.DeletedRows;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** No copy of a keyed commit lands after its {@code bad_request} or {@code not_found}, but a mended commit may. */
class UnfitCommitsTest {
    private static final CommitOptions KEYED =
            CommitOptions.NONE.withIdempotencyKey("key").withSender(Sender.UNKNOWN.knowingVectors(true));
    private static final String ADD = "{\"add\":{\"path\":\"a\",\"size\":1}}";

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");

    @BeforeEach
    void lead() {
        sequencer.append(2);
        cluster.store.create(cluster.dataFile("a"));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"schemaVersion,true", "schemaVersion,false", "readVersion,true", "readVersion,false"})
    void aVersionThatComesLaterLetsNoCopyIn(String option, boolean isStreamed) {
        boolean isRead = option.equals("readVersion");
        CommitOptions early = isRead ? KEYED.withReadVersion(3) : KEYED.withSchemaVersion(3);
        assertRefused(ErrorCode.NOT_FOUND, () -> send(follower.table(), ADD, early, isStreamed));
        sequencer.append(1);

        assertRefused(ErrorCode.NOT_FOUND, () -> send(sequencer.table(), ADD, early, !isStreamed))
                .hasMessageContaining("another key");

        CommitOptions mended = isRead ? KEYED.withReadVersion(2) : KEYED.withSchemaVersion(2);
        assertThat(send(follower.table(), ADD, mended, isStreamed)).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesASettingThatMakesItsLinesReadable(boolean isStreamed) {
        String marked = "{\"add\":{\"path\":\"a\",\"size\":1,\"stats\":{\"numRecords\":9},\"deletionVector\":%s}}"
                .formatted(DeletedRows.toVector(RoaringBitmap.bitmapOf(1)).toJson());
        assertRefused(ErrorCode.BAD_REQUEST, () -> send(follower.table(), marked, KEYED, isStreamed));
        sequencer.table().alter(new TableChange(List.of(), null, Map.of(TableProperties.DELETION_VECTORS, "true")));

        assertRefused(ErrorCode.BAD_REQUEST, () -> send(follower.table(), marked, KEYED, isStreamed))
                .hasMessageContaining("another key");

        assertThat(send(follower.table(), marked, KEYED.withIdempotencyKey("anew"), isStreamed))
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMendedBodyMayKeepItsKey(boolean isStreamed) {
        assertRefused(ErrorCode.BAD_REQUEST, () -> send(follower.table(), "{\"add\":{}}", KEYED, isStreamed))
                .hasMessageNotContaining("another key");

        assertThat(send(follower.table(), ADD, KEYED, isStreamed)).isEqualTo(3);
    }

    private static long send(Table table, String text, CommitOptions options, boolean isStreamed) {
        byte[] lines = text.getBytes(UTF_8);
        if (!isStreamed) {
            return table.commitLines(lines, lines.length, options).version();
        }
        try (CommitUpload upload = table.newUpload(options)) {
            return upload.commit(lines, lines.length).version();
        }
    }
}
