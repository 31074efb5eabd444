package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.relay.Relay;
import dev.ledgerline.bench.relay.Tls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "relay",
        sortOptions = false,
        description = {
            "Give an S3 server the times of another store, until stopped.",
            "GET " + Relay.REPORT_PATH + " reports on the traffic, and DELETE also starts the count again."
        })
final class RelayCommand extends ReportingCommand {
    @Option(names = "--profile", description = "distant, amazon or narrow (default: add no time).")
    private Profile profile = Profile.DIRECTORY;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            required = true,
            converter = Address.class,
            description = "Where the store's clients reach it.")
    private InetSocketAddress listen = new InetSocketAddress(0);

    @Option(
            names = "--to",
            paramLabel = "HOST:PORT",
            required = true,
            converter = Address.class,
            split = ",",
            description =
                    "The S3 server, which must speak plain HTTP. Several MinIO servers with the same keys and bucket become one store.")
    private List<InetSocketAddress> servers = new ArrayList<>();

    @Option(
            names = "--listen-tls",
            paramLabel = "HOST:PORT",
            converter = Address.class,
            split = ",",
            description = "Further addresses, which speak TLS.")
    private List<InetSocketAddress> tlsAddresses = new ArrayList<>();

    @Option(
            names = "--key-store",
            paramLabel = "FILE",
            description = "Their key, in PKCS #12 with the password " + Tls.PASSWORD + ".")
    private @Nullable Path keyStore;

    @Option(names = "--seed", paramLabel = "S", description = "Decides the delays (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Override
    public Integer call() throws InterruptedException {
        if (Stream.of(List.of(listen), servers, tlsAddresses)
                .flatMap(List::stream)
                .anyMatch(InetSocketAddress::isUnresolved)) {
            throw LedgerlineException.badRequest("The host of --listen, --listen-tls or --to is unknown.");
        } else if (tlsAddresses.isEmpty() != (keyStore == null)) {
            throw LedgerlineException.badRequest("Give --listen-tls and --key-store together.");
        }
        Tls tls = keyStore == null ? null : new Tls(keyStore);
        try (Relay relay = new Relay(listen, servers, profile, seed)) {
            if (tls != null) {
                relay.listenAlso(tlsAddresses, tls);
            }
            Runtime.getRuntime().addShutdownHook(new Thread(() -> Lines.print(out(), "%s", relay.report())));
            Lines.print(out(), "Listening on port %d", relay.port());
            new CountDownLatch(1).await();
        }
        return 0;
    }
}
