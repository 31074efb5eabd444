package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import javax.xml.stream.XMLInputFactory;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;

class SharedXmlParsersTest {
    @Test
    void aThreadKeepsNoParserAfterAListingOrARefusal() {
        try (S3Client client = S3Server.clientFor(S3Server.shared().endpoint())) {
            Store store = S3StoreProvider.open(S3Server.shared().newLocation(), client);
            store.create("a", ByteBuffer.allocate(1));

            assertTakesTheParserAway(() -> assertThat(store.list("", "", 10)).containsExactly("a"));
            assertTakesTheParserAway(() -> assertThat(store.read("absent")).isNull());
        }
    }

    private static void assertTakesTheParserAway(Runnable call) {
        XMLInputFactory before = SharedXmlParsers.sdkParsers().get();
        call.run();
        assertThat(SharedXmlParsers.sdkParsers().get()).isNotSameAs(before);
    }
}
