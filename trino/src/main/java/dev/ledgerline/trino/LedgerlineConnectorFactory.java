package dev.ledgerline.trino;

import dev.ledgerline.client.ClientBuilder;
import dev.ledgerline.client.LedgerlineClient;
import io.trino.plugin.base.Versions;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import java.util.List;
import java.util.Map;

/** Makes a connector from a catalog's properties. */
final class LedgerlineConnectorFactory implements ConnectorFactory {
    private static final String COORDINATOR = "ledgerline.coordinator";
    private static final String TOKEN = "ledgerline.token";
    private static final List<String> PROPERTIES = List.of(COORDINATOR, TOKEN);

    @Override
    public String getName() {
        return "ledgerline";
    }

    @Override
    public Connector create(String catalog, Map<String, String> properties, ConnectorContext context) {
        Versions.checkStrictSpiVersionMatch(context, this);
        for (String name : properties.keySet()) {
            if (!PROPERTIES.contains(name)) {
                throw new TrinoException(
                        StandardErrorCode.CONFIGURATION_INVALID,
                        "The catalog property '%s' is unknown. The known ones are %s.".formatted(name, PROPERTIES));
            }
        }
        String urls = properties.get(COORDINATOR);
        if (urls == null) {
            throw new TrinoException(
                    StandardErrorCode.CONFIGURATION_INVALID,
                    "The catalog needs the property " + COORDINATOR + ", such as http://a:7420,http://b:7420.");
        }
        ClientBuilder client = LedgerlineClient.builder(urls);
        String token = properties.get(TOKEN);
        return new LedgerlineConnector((token == null ? client : client.token(token)).connect(), context);
    }
}
