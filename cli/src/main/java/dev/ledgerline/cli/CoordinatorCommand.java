package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.StoreOption;
import dev.ledgerline.server.Coordinator;
import dev.ledgerline.server.CoordinatorConfig;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "coordinator",
        description = "Run one coordinator, in the foreground. SIGTERM or Ctrl-C drains it and hands its tables over.")
final class CoordinatorCommand implements Callable<Integer> {
    /** Starts the one line of standard output, which ends with the coordinator's URL. */
    static final String READY = "Serving at ";

    @Mixin
    private StoreOption store = new StoreOption();

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Mixin
    private ProofOption proof = new ProofOption();

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:LEDGERLINE_LISTEN:-127.0.0.1:" + CoordinatorOptions.DEFAULT_PORT + "}",
            description = "Where to listen; port 0 is any free one (LEDGERLINE_LISTEN; now ${DEFAULT-VALUE}).")
    private String listen = "";

    @Option(
            names = "--advertise",
            paramLabel = "URL",
            defaultValue = "${env:LEDGERLINE_ADVERTISE}",
            description = "Where other coordinators reach this one (LEDGERLINE_ADVERTISE).")
    private @Nullable String advertise;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:LEDGERLINE_TOKEN_FILE}",
            description = "Lines of 'read|write|admin TOKEN'; needed off loopback (LEDGERLINE_TOKEN_FILE).")
    private @Nullable Path tokenFile;

    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            defaultValue = "${env:LEDGERLINE_TLS_CERT}",
            description = "A PEM certificate chain (LEDGERLINE_TLS_CERT).")
    private @Nullable Path certificate;

    @Option(
            names = "--tls-key",
            paramLabel = "FILE",
            defaultValue = "${env:LEDGERLINE_TLS_KEY}",
            description = "Its PEM private key (LEDGERLINE_TLS_KEY).")
    private @Nullable Path key;

    @Option(
            names = "--plain-http",
            defaultValue = "${env:LEDGERLINE_PLAIN_HTTP:-false}",
            fallbackValue = "true",
            description = "Take tokens without TLS off loopback, on a trusted network (LEDGERLINE_PLAIN_HTTP=true).")
    private boolean plainHttp;

    @Override
    public Integer call() {
        try (Coordinator coordinator = Coordinator.start(config())) {
            System.out.println(READY + coordinator.url());
            coordinator.serveUntilTerminated();
        }
        return 0;
    }

    private CoordinatorConfig config() {
        String location = store.location();
        Path localDir = local.localDir();
        if (localDir == null) {
            throw LedgerlineException.badRequest(
                    "Name a directory for caches and spills with --local-dir or LEDGERLINE_LOCAL_DIR.");
        }
        return CoordinatorConfig.of(location, localDir)
                .withListen(listen)
                .withAdvertisedUrl(advertise)
                .withSpillCapBytes(local.spillCapBytes())
                .withTokenFile(tokenFile)
                .withTls(tls())
                .withPlainHttp(plainHttp)
                .withProof(proof.value());
    }

    private CoordinatorConfig.@Nullable Tls tls() {
        if (certificate != null && key != null) {
            return new CoordinatorConfig.Tls(certificate, key);
        }
        if (certificate != null || key != null) {
            throw LedgerlineException.badRequest("TLS needs both --tls-cert and --tls-key.");
        }
        return null;
    }
}
