package dev.ledgerline.core.backup;

import static dev.ledgerline.core.backup.Site.REPLACE;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.backup.Site.Node;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A recovered table takes a commit for an earlier version's columns only if it knows them to be its own. */
class EarlierVersionsTest {
    private final Site site = new Site();
    private final Node node = site.start().create().append("a");

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    void columnsThatChangedBeforeTheBackup() throws IOException {
        long changed = renameColumn();
        node.append("b").backup();
        node.recover(REPLACE);

        assertRefused(ErrorCode.CONFLICT, () -> addFor(changed - 1));
        assertThat(addFor(changed).contents()).containsKey("own");
    }

    @Test
    void columnsThatChangedAfterIt() throws IOException {
        node.backup();
        long changed = renameColumn();
        node.recover(REPLACE);
        node.append("b").backup();
        node.recover(REPLACE);

        assertRefused(ErrorCode.CONFLICT, () -> addFor(changed));
        assertThat(addFor(0).contents()).containsKey("own");
    }

    private long renameColumn() throws IOException {
        node.table()
                .alter(Json.mapper().readValue("{\"changeColumns\":{\"rename\":{\"id\":\"key\"}}}", TableChange.class));
        return node.info().version();
    }

    private Node addFor(long schemaVersion) {
        Node writer = site.start();
        writer.add("own", "rows", CommitOptions.NONE.withSchemaVersion(schemaVersion));
        return writer;
    }
}
