package dev.ledgerline.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.XMLStreamWriter;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.DateUtils;

/**
 * Takes the keys, dates and tags out of a long listing as it streams by, and leaves the rest of the reply to the SDK, which
 * would build a tree of all objects and walk it. See journal/listing-tables.md.
 */
final class ListedObjects implements ExecutionInterceptor {
    /** A short page is not worth a second parser. */
    private static final int LEAST_KEYS = 500;

    private static final ExecutionAttribute<List<S3Object>> OBJECTS =
            new ExecutionAttribute<>("LedgerlineListedObjects");

    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes call) {
        if (!(context.request() instanceof ListObjectsV2Request list)
                || list.maxKeys() == null
                || list.maxKeys() < LEAST_KEYS
                || !context.httpResponse().isSuccessful()) {
            return context.responseBody();
        }
        return context.responseBody().map(body -> {
            List<S3Object> objects = new ArrayList<>();
            call.putAttribute(OBJECTS, objects);
            try (body) {
                return new ByteArrayInputStream(split(body, objects).getBytes(StandardCharsets.UTF_8));
            } catch (XMLStreamException | IOException failure) {
                throw SdkClientException.create("The reply to a listing is cut off or no XML.", failure);
            }
        });
    }

    /** It comes before the SDK's own step that decodes the keys. */
    @Override
    public SdkResponse modifyResponse(Context.ModifyResponse context, ExecutionAttributes call) {
        List<S3Object> objects = call.getAttribute(OBJECTS);
        return objects != null && !objects.isEmpty() && context.response() instanceof ListObjectsV2Response page
                ? page.toBuilder().contents(objects).build()
                : context.response();
    }

    /** Returns the document without its objects. */
    private static String split(InputStream body, List<S3Object> objects) throws XMLStreamException {
        XMLInputFactory parsers = XMLInputFactory.newDefaultFactory();
        parsers.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        XMLStreamReader in = parsers.createXMLStreamReader(body);
        StringWriter rest = new StringWriter();
        XMLStreamWriter out = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(rest);
        while (in.hasNext()) {
            switch (in.next()) {
                case XMLStreamConstants.START_ELEMENT -> {
                    if (in.getLocalName().equals("Contents")) {
                        objects.add(readObject(in));
                    } else {
                        out.writeStartElement(in.getLocalName());
                    }
                }
                case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA -> out.writeCharacters(in.getText());
                case XMLStreamConstants.END_ELEMENT -> out.writeEndElement();
                default -> {}
            }
        }
        out.close();
        return rest.toString();
    }

    private static S3Object readObject(XMLStreamReader in) throws XMLStreamException {
        S3Object.Builder object = S3Object.builder();
        for (int depth = 0; depth >= 0; ) {
            int event = in.next();
            if (event == XMLStreamConstants.END_ELEMENT) {
                depth--;
            } else if (event == XMLStreamConstants.START_ELEMENT) {
                switch (depth == 0 ? in.getLocalName() : "") {
                    case "Key" -> object.key(in.getElementText());
                    case "ETag" -> object.eTag(in.getElementText());
                    case "LastModified" -> object.lastModified(DateUtils.parseIso8601Date(in.getElementText()));
                    default -> depth++;
                }
            }
        }
        return object.build();
    }
}
