package dev.ledgerline.server.http;

import dev.ledgerline.api.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** Answers the requests that Jetty itself refuses, in the same form as every other error. */
final class ProtocolErrors implements Request.Handler {
    private final Observer observer;

    ProtocolErrors(Observer observer) {
        this.observer = observer;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        if (isStopping(request)) {
            // No answer, since a client would not repeat a request that had been called bad.
            callback.failed(new Request.Handler.AbortException());
            return true;
        }
        // Jetty reports a connection that closed before its headers ended as its own failure.
        boolean closed = request.getAttribute(ErrorHandler.ERROR_EXCEPTION) instanceof IOException;
        Problem problem = problemFor(
                closed ? HttpStatus.BAD_REQUEST_400 : response.getStatus(),
                request.getAttribute(ErrorHandler.ERROR_MESSAGE));
        observer.failed("unknown", "", problem, null);
        response.setStatus(problem.status());
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, Problem.PROBLEM_JSON.contentType());
        response.write(true, ByteBuffer.wrap(Problem.PROBLEM_JSON.encode(problem)), callback);
        return true;
    }

    /** If so, it is the server that ends this request's connection, and the client is not to blame. */
    static boolean isStopping(Request request) {
        return !request.getConnectionMetaData().getConnector().getServer().isRunning();
    }

    private static Problem problemFor(int status, Object reason) {
        return switch (status) {
            case HttpStatus.URI_TOO_LONG_414, HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 ->
                Problem.of(
                        ErrorCode.TOO_LARGE,
                        "The URL and headers are larger than the limit of " + HttpListener.MAX_HEADER_BYTES
                                + " bytes and " + MeteredConnection.MAX_FIELDS
                                + " fields. Send a long condition in the body of a POST.");
            case HttpStatus.INTERNAL_SERVER_ERROR_500 ->
                Problem.of(ErrorCode.INTERNAL, "The HTTP server failed: " + reason);
            default -> Problem.of(ErrorCode.BAD_REQUEST, "The request is not valid HTTP: " + reason + ".");
        };
    }
}
