package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.NodeAddress;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A WebSocket whose caller decides when it reads, and whether it responds to a ping. The JDK's client always responds. */
final class BlockingWebSocket implements AutoCloseable {
    record Frame(int opcode, byte[] payload) {
        boolean isPing() {
            return opcode == PING;
        }
    }

    private static final int BINARY = 2;
    private static final int PING = 9;
    private static final int PONG = 10;
    private static final int TIMEOUT_MILLIS = 60_000;

    private final Socket socket;
    private final DataInputStream input;
    private byte withheldByte;

    BlockingWebSocket(NodeAddress endpoint, String userAgent) throws IOException {
        this(new Socket(endpoint.host(), endpoint.port()), userAgent);
    }

    BlockingWebSocket(Socket socket, String userAgent) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
        String handshake = """
                GET /gremlin HTTP/1.1\r
                Host: localhost\r
                Connection: Upgrade\r
                Upgrade: websocket\r
                Sec-WebSocket-Version: 13\r
                Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
                User-Agent: %s\r
                \r
                """.formatted(userAgent);
        socket.getOutputStream().write(handshake.getBytes(StandardCharsets.US_ASCII));
        StringBuilder response = new StringBuilder();
        while (response.indexOf("\r\n\r\n") < 0) {
            response.append((char) input.readUnsignedByte());
        }
        assertThat(response).startsWith("HTTP/1.1 101");
    }

    void sendMessage(byte[] payload) throws IOException {
        sendFrame(BINARY, payload);
    }

    void sendPings(int pingCount) throws IOException {
        ByteArrayOutputStream frames = new ByteArrayOutputStream();
        for (int index = 0; index < pingCount; index++) {
            frames.write(encodeFrame(PING, new byte[0]));
        }
        frames.writeTo(socket.getOutputStream());
    }

    /** Writes {@code payloads} at once, except for the last byte, which {@link #sendWithheldByte} adds. */
    void sendAllButLastByte(byte[]... payloads) throws IOException {
        ByteArrayOutputStream frames = new ByteArrayOutputStream();
        for (byte[] payload : payloads) {
            frames.write(encodeFrame(BINARY, payload));
        }
        byte[] bytes = frames.toByteArray();
        socket.getOutputStream().write(bytes, 0, bytes.length - 1);
        withheldByte = bytes[bytes.length - 1];
    }

    void sendWithheldByte() throws IOException {
        socket.getOutputStream().write(withheldByte);
    }

    /** Returns the payload of the next frame that is no ping, and responds to the pings before it. */
    byte[] readMessage() throws IOException {
        Frame frame = readFrame();
        while (frame.isPing()) {
            sendFrame(PONG, frame.payload());
            frame = readFrame();
        }
        return frame.payload();
    }

    Frame readFrame() throws IOException {
        int opcode = input.readUnsignedByte() & 0xF;
        int length = input.readUnsignedByte();
        byte[] payload =
                new byte[length < 126 ? length : length == 126 ? input.readUnsignedShort() : (int) input.readLong()];
        input.readFully(payload);
        return new Frame(opcode, payload);
    }

    private void sendFrame(int opcode, byte[] payload) throws IOException {
        socket.getOutputStream().write(encodeFrame(opcode, payload));
    }

    /** Uses a mask of zeros. */
    private static byte[] encodeFrame(int opcode, byte[] payload) {
        ByteBuffer frame = ByteBuffer.allocate(payload.length + 14).put((byte) (0x80 | opcode));
        if (payload.length < 126) {
            frame.put((byte) (0x80 | payload.length));
        } else if (payload.length <= 0xFFFF) {
            frame.put((byte) (0x80 | 126)).putShort((short) payload.length);
        } else {
            frame.put((byte) (0x80 | 127)).putLong(payload.length);
        }
        frame.putInt(0).put(payload);
        return Arrays.copyOf(frame.array(), frame.position());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
