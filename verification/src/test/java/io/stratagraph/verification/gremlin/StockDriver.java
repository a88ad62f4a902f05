package io.stratagraph.verification.gremlin;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Starts the programs under examples/ on one release of a stock driver. */
enum StockDriver {
    JAVA_3_7("target/java-driver-3.7/*", null),
    JAVA_3_8(System.getProperty("java.class.path"), null),
    JAVASCRIPT_3_7(null, "3.7.4"),
    JAVASCRIPT_3_8(null, "3.8.1");

    static final Path EXAMPLES = Path.of("../examples");

    private static final long MAX_RUN_SECONDS = 120;

    private final String classPath;
    private final String npmVersion;

    StockDriver(String classPath, String npmVersion) {
        this.classPath = classPath;
        this.npmVersion = npmVersion;
    }

    /** Starts the example that is named {@code javaFile} or {@code javaScriptFile}, whichever suits this driver. */
    Process startExample(String javaFile, String javaScriptFile, Object... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        if (classPath != null) {
            String java =
                    Path.of(System.getProperty("java.home"), "bin", "java").toString();
            command.addAll(List.of(
                    java,
                    "-Xmx256m",
                    "-cp",
                    classPath,
                    EXAMPLES.resolve("java").resolve(javaFile).toString()));
        } else {
            command.addAll(List.of("node", copyExample(javaScriptFile).toString()));
        }
        List.of(arguments).forEach(argument -> command.add(argument.toString()));
        Process example = new ProcessBuilder(command).redirectErrorStream(true).start();
        // A driver's threads can outlive a failed example, and a blocked read of its output cannot be interrupted.
        CompletableFuture.delayedExecutor(MAX_RUN_SECONDS, TimeUnit.SECONDS)
                .execute(example.toHandle()::destroyForcibly);
        return example;
    }

    /** Downloads the JavaScript drivers. Call it in {@code @BeforeAll}, so that no test's timeout includes the download. */
    static void installAll() throws IOException, InterruptedException {
        // Test classes in other JVMs share the directories.
        try (FileChannel lockFile = FileChannel.open(Path.of("target/javascript-drivers.lock"), CREATE, WRITE);
                FileLock _ = lockFile.lock()) {
            for (StockDriver driver : values()) {
                if (driver.npmVersion != null) {
                    driver.installPackage();
                }
            }
        }
    }

    private void installPackage() throws IOException, InterruptedException {
        Path directory = copyExample("package.json").getParent();
        if (!Files.exists(directory.resolve("node_modules/gremlin"))) {
            readOutput(new ProcessBuilder(
                            "npm", "install", "--no-save", "--no-audit", "--ignore-scripts", "gremlin@" + npmVersion)
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .start());
        }
    }

    private Path copyExample(String fileName) throws IOException {
        Path directory = Files.createDirectories(Path.of("target/javascript-driver-" + npmVersion));
        return Files.copy(
                EXAMPLES.resolve("javascript").resolve(fileName),
                directory.resolve(fileName),
                StandardCopyOption.REPLACE_EXISTING);
    }

    /** Returns the rest of the output of {@code process}, and asserts that it succeeds. */
    static String readOutput(Process process) throws IOException, InterruptedException {
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
