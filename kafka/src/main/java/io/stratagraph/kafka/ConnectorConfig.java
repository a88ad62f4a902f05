package io.stratagraph.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;

/** The settings of the connector and of its task. */
final class ConnectorConfig extends AbstractConfig {
    static final String URLS = "stratagraph.urls";
    static final String USER = "stratagraph.user";
    static final String PASSWORD = "stratagraph.password";
    static final String TLS_CA = "stratagraph.tls.ca";
    static final String START = "stratagraph.start";
    static final String TOPIC = "topic";

    static final String CURSOR_PATTERN = "[0-9a-f]{48}";

    static final ConfigDef DEFINITION = new ConfigDef()
            .define(
                    URLS,
                    ConfigDef.Type.LIST,
                    ConfigDef.NO_DEFAULT_VALUE,
                    ConnectorConfig::validateUrls,
                    Importance.HIGH,
                    "Front servers or load balancers, each as http://HOST:PORT or https://HOST:PORT.")
            .define(
                    TOPIC,
                    ConfigDef.Type.STRING,
                    ConfigDef.NO_DEFAULT_VALUE,
                    new ConfigDef.NonEmptyString(),
                    Importance.HIGH,
                    "The topic whose partition 0 gets one record per transaction.")
            .define(
                    START,
                    ConfigDef.Type.STRING,
                    "earliest",
                    ConnectorConfig::validateStart,
                    Importance.MEDIUM,
                    "Where to start without a stored offset: earliest, or a cursor.")
            .define(
                    USER,
                    ConfigDef.Type.STRING,
                    "",
                    Importance.MEDIUM,
                    "A login of any role, if the cluster has users.")
            .define(PASSWORD, ConfigDef.Type.PASSWORD, "", Importance.MEDIUM, "The password of that login.")
            .define(
                    TLS_CA,
                    ConfigDef.Type.STRING,
                    "",
                    Importance.MEDIUM,
                    "A PEM file on the workers with the certificates to trust, in place of those of the JVM.");

    ConnectorConfig(Map<String, String> settings) {
        super(DEFINITION, settings);
        if (!getString(TLS_CA).isEmpty() && getList(URLS).stream().anyMatch(url -> url.startsWith("http:"))) {
            throw new ConfigException(URLS, getList(URLS), "expected https://, since " + TLS_CA + " is set");
        }
    }

    private static void validateUrls(String name, Object value) {
        if (!(value instanceof List<?> urls)
                || urls.isEmpty()
                || !urls.stream().allMatch(url -> url.toString().matches("https?://[-.:\\[\\]\\p{Alnum}]+/?"))) {
            throw new ConfigException(name, value, "expected a list of http://HOST:PORT or https://HOST:PORT");
        }
    }

    private static void validateStart(String name, Object value) {
        if (!String.valueOf(value).matches("earliest|" + CURSOR_PATTERN)) {
            throw new ConfigException(name, value, "expected earliest, or a cursor of 48 hexadecimal digits");
        }
    }
}
