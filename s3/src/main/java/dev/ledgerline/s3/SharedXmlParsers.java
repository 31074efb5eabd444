package dev.ledgerline.s3;

import java.lang.reflect.Field;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import javax.xml.stream.XMLInputFactory;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;

/**
 * Lends a thread its XML parser for one reply. The SDK would leave one with every thread that has ever listed or met a
 * 404, and each keeps its buffers and its last connection: 50 KB, times hundreds of threads. It has no setting for that.
 */
final class SharedXmlParsers implements ExecutionInterceptor {
    private static final int MOST_IDLE = 32;
    private static final ThreadLocal<XMLInputFactory> OF_THREAD = sdkParsers();
    private static final ExecutionAttribute<XMLInputFactory> LENT = new ExecutionAttribute<>("LedgerlineXmlParser");

    private final Queue<XMLInputFactory> idle = new ArrayBlockingQueue<>(MOST_IDLE);

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes call) {
        XMLInputFactory parser = idle.poll();
        if (parser != null) {
            OF_THREAD.set(parser);
        }
        call.putAttribute(LENT, OF_THREAD.get());
    }

    @Override
    public void afterExecution(Context.AfterExecution context, ExecutionAttributes call) {
        takeBack(call);
    }

    @Override
    public void onExecutionFailure(Context.FailedExecution context, ExecutionAttributes call) {
        takeBack(call);
    }

    private void takeBack(ExecutionAttributes call) {
        XMLInputFactory parser = call.getAttribute(LENT);
        if (parser != null) {
            call.putAttribute(LENT, null);
            OF_THREAD.remove();
            idle.offer(parser);
        }
    }

    @SuppressWarnings("unchecked")
    static ThreadLocal<XMLInputFactory> sdkParsers() {
        try {
            Field field = XmlDomParser.class.getDeclaredField("FACTORY");
            field.setAccessible(true);
            return (ThreadLocal<XMLInputFactory>) field.get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This is not the AWS SDK that Ledgerline was built with.", e);
        }
    }
}
