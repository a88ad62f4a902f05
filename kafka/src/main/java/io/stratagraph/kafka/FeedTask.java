package io.stratagraph.kafka;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/** Turns each line of the feed into one record, whose key and offset are the line's cursor. */
@SuppressWarnings("NullAway.Init") // The worker calls start first.
public final class FeedTask extends SourceTask {
    /** It names no server, so the offset survives a change of the URLs. */
    private static final Map<String, String> SOURCE_PARTITION = Map.of("source", "change_feed");

    private static final String OFFSET_KEY = "cursor";
    private static final Pattern LINE_START =
            Pattern.compile("\\{\"cursor\":\"(" + ConnectorConfig.CURSOR_PATTERN + ")\"");

    /** Kafka keeps the order only within a partition. */
    private static final int TOPIC_PARTITION = 0;

    /** A broker refuses about 1 MiB by default. It does so late, when the producer would have sent the following records. */
    private static final int LARGE_LINE_BYTES = 1_000_000;

    private static final long ACKNOWLEDGEMENT_POLL_MILLIS = 500;

    private final Queue<SourceRecord> unsentRecords = new ArrayDeque<>();

    /** Open unless the last record of a poll was large and is not acknowledged yet. */
    private volatile CountDownLatch largeRecordLatch = new CountDownLatch(0);

    private FeedClient client;
    private String topic;
    private String cursor;

    @Override
    public String version() {
        return StratagraphSourceConnector.VERSION;
    }

    @Override
    public void start(Map<String, String> settings) {
        ConnectorConfig config = new ConnectorConfig(settings);
        client = new FeedClient(config);
        topic = config.getString(ConnectorConfig.TOPIC);
        Map<String, Object> offset = context.offsetStorageReader().offset(SOURCE_PARTITION);
        cursor = offset == null ? config.getString(ConnectorConfig.START) : String.valueOf(offset.get(OFFSET_KEY));
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        if (!largeRecordLatch.await(ACKNOWLEDGEMENT_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
            return List.of();
        }
        if (unsentRecords.isEmpty()) {
            FeedClient.Page page = client.fetchPage(cursor);
            unsentRecords.addAll(page.lines().lines().map(this::createRecord).toList());
            cursor = page.cursor();
        }
        List<SourceRecord> records = new ArrayList<>();
        while (!unsentRecords.isEmpty() && largeRecordLatch.getCount() == 0) {
            records.add(unsentRecords.remove());
            if (isLarge(records.get(records.size() - 1))) {
                largeRecordLatch = new CountDownLatch(1);
            }
        }
        return records;
    }

    @Override
    public void commitRecord(SourceRecord record, RecordMetadata metadata) {
        if (isLarge(record)) {
            largeRecordLatch.countDown();
        }
    }

    private static boolean isLarge(SourceRecord record) {
        return ((String) record.value()).getBytes(StandardCharsets.UTF_8).length >= LARGE_LINE_BYTES;
    }

    @Override
    public void stop() {}

    private SourceRecord createRecord(String line) {
        Matcher start = LINE_START.matcher(line);
        if (!start.lookingAt()) {
            throw new ConnectException("A line after cursor=%s does not begin with a cursor".formatted(cursor));
        }
        return new SourceRecord(
                SOURCE_PARTITION,
                Map.of(OFFSET_KEY, start.group(1)),
                topic,
                TOPIC_PARTITION,
                Schema.STRING_SCHEMA,
                start.group(1),
                Schema.STRING_SCHEMA,
                line);
    }
}
