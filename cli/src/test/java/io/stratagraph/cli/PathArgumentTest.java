package io.stratagraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.files.Location;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParameterException;

class PathArgumentTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup create s3://user:password@backups/hour1",
                "backup verify S3:///hour1",
                "backup restore gs://backups/hour1",
                "export s3a://lake/graph",
                "export s3:/lake/graph",
                "export file:///tmp/graph",
                "load vertices.csv https://example.com/edges.csv",
                "schema apply s3://lake/schema.yaml",
                "index verify --checkpoint=s3://lake/checkpoint",
                "user list --users s3://lake/users",
                "cluster start --directory hdfs://lake/cluster"
            })
    void refusesAUrl(String command) {
        assertThatThrownBy(() -> Main.createCommandLine().parseArgs(command.split(" ", -1)))
                .isInstanceOf(ParameterException.class)
                .hasMessageContaining("is not supported; pass a local path");
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "/backups/2027-01-10T02:10", "hour:1/graph", "./s3:/backups/hour1"})
    void acceptsALocalPath(String path) {
        assertThat(Main.createCommandLine()
                        .parseArgs("export", path)
                        .subcommand()
                        .matchedPositional(0)
                        .<Location>getValue())
                .isEqualTo(new LocalLocation(Path.of(path)));
    }
}
