package dev.ledgerline.command;

import dev.ledgerline.client.ClientBuilder;
import dev.ledgerline.client.LedgerlineClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Option;

/** Mixed into every command that talks to a cluster. */
public final class CoordinatorOptions {
    public static final int DEFAULT_PORT = 7420;

    /** Long enough for a coordinator that was started a moment ago, and short enough for a mistyped URL. */
    private static final Duration CONNECT_FOR = Duration.ofSeconds(5);

    @Option(
            names = "--coordinator",
            paramLabel = "URL[,URL...]",
            defaultValue = "${env:LEDGERLINE_COORDINATOR:-http://127.0.0.1:" + DEFAULT_PORT + "}",
            description = "The coordinators (LEDGERLINE_COORDINATOR; now ${DEFAULT-VALUE}).")
    private String urls = "";

    @Option(
            names = "--retry-for",
            paramLabel = "PERIOD",
            converter = Period.class,
            defaultValue = "${env:LEDGERLINE_RETRY_FOR:-60s}",
            description =
                    "How long to retry a request that no coordinator serves (LEDGERLINE_RETRY_FOR; now ${DEFAULT-VALUE}).")
    private Duration retryFor = Duration.ZERO;

    public String urls() {
        return urls;
    }

    public Duration retryFor() {
        return retryFor;
    }

    public ClientBuilder builder() {
        return LedgerlineClient.builder(urls)
                .retryFor(retryFor)
                .connectFor(Collections.min(List.of(retryFor, CONNECT_FOR)));
    }

    /** The caller closes the client. */
    public LedgerlineClient connect() {
        return builder().connect();
    }
}
