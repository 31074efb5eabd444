package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a merge reports, and what it leaves, when it is cut short. */
class MergeOutcomeTest {
    /** Only a merge that workers may share stores its source. */
    private static final RewriteOptions SHARED = new RewriteOptions(false, 2, false, null);

    private RewriteOptions options = RewriteOptions.DEFAULTS;

    private static final Proxy.Answer NO_SUCH_MERGE = problem(404, "not_found");

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void oneRow(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        cluster.append("t", "id,kg\n1,10\n");
    }

    @Test
    void aMergeThatLandedAndWasForgottenHasAnUnknownOutcome() {
        AtomicBoolean landed = new AtomicBoolean();

        assertMergeFails(ErrorCode.OUTCOME_UNKNOWN, call -> {
            if (!call.is("POST", ".*/commit")) {
                return call.forward();
            } else if (landed.getAndSet(true)) {
                return NO_SUCH_MERGE;
            }
            call.forward();
            return null;
        });

        assertThat(cluster.select("FROM t")).containsExactly("(1, 20)");
    }

    @Test
    void aMergeThatFailsToOpenDeletesItsSource() {
        options = SHARED;
        assertMergeFails(
                ErrorCode.FORBIDDEN, call -> call.is("POST", ".*/merges") ? problem(403, "forbidden") : call.forward());

        assertThat(cluster.storedPaths("t")).isEqualTo(cluster.livePaths("t"));
    }

    @Test
    void vacuumDeletesTheSourceOfAMergeThatStallsBeforeItOpensAndTheMergeStartsAgain() throws IOException {
        options = SHARED;
        AtomicBoolean vacuumed = new AtomicBoolean();

        mergeBehind(call -> {
            if (call.is("POST", ".*/merges") && !vacuumed.get()) {
                vacuumed.set(vacuumTakesTheSource());
            }
            return call.forward();
        });

        assertThat(vacuumed).isTrue();
        assertThat(cluster.select("FROM t")).containsExactly("(1, 20)");
    }

    @Test
    void ifThatMergeIsAbandonedJustThenNoDamageIsReported() {
        options = SHARED;
        AtomicInteger looks = new AtomicInteger();

        assertMergeFails(ErrorCode.NOT_FOUND, call -> {
            if (call.is("POST", ".*/merges")) {
                assertThat(vacuumTakesTheSource()).isTrue();
            }
            return call.is("GET", ".*/merges/[^/]+") && looks.incrementAndGet() > 1 ? NO_SUCH_MERGE : call.forward();
        });

        assertThat(cluster.select("FROM t")).containsExactly("(1, 10)");
    }

    private boolean vacuumTakesTheSource() {
        Store folder = cluster.store("t");
        for (String note : folder.list("_staging/write-", "", 10)) {
            String aged = note.replaceFirst("write-\\d{15}", "write-000000000000001");
            folder.create(aged, ByteBuffer.wrap(Objects.requireNonNull(folder.read(note))));
        }
        AtomicBoolean taken = new AtomicBoolean();
        cluster.client.table("t").vacuum(false, path -> taken.set(path.startsWith("_staging/source-")));
        return taken.get();
    }

    private void assertMergeFails(ErrorCode code, Proxy.Script script) {
        assertThatThrownBy(() -> mergeBehind(script))
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private void mergeBehind(Proxy.Script script) throws IOException {
        try (Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), script)) {
            Path source = cluster.file("id,kg\n1,20\n");
            new Rows(proxy.client).merge("t", source, List.of("id"), TextOptions.DEFAULTS, options);
        }
    }

    private static Proxy.Answer problem(int status, String code) {
        return new Proxy.Answer(status, "application/problem+json", "{\"code\":\"" + code + "\",\"detail\":\"No.\"}");
    }
}
