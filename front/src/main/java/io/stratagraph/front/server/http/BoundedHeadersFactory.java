package io.stratagraph.front.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the count of a request's headers. Netty limits only their bytes, and 8 KiB of empty headers take 400 KiB of heap. */
public final class BoundedHeadersFactory implements HttpHeadersFactory {
    private static final int MAX_HEADER_COUNT = 128;

    private BoundedHeadersFactory() {}

    public static HttpServerCodec createServerCodec() {
        HttpHeadersFactory factory = new BoundedHeadersFactory();
        return new HttpServerCodec(
                new HttpDecoderConfig().setHeadersFactory(factory).setTrailersFactory(factory));
    }

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders() {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= MAX_HEADER_COUNT) {
                    throw new TooLongHttpHeaderException("The request exceeds maxHeaderCount=" + MAX_HEADER_COUNT);
                }
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return newHeaders();
    }
}
