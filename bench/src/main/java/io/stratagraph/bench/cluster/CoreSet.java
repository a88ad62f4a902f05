package io.stratagraph.bench.cluster;

import io.stratagraph.model.CommandException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The numbers of some cores of this host, to which {@code taskset} confines a process and its children. */
public record CoreSet(NavigableSet<Integer> cores) {
    private static final Pattern RANGE = Pattern.compile("([0-9]{1,4})(?:-([0-9]{1,4}))?");
    private static final String ALLOWED_PREFIX = "Cpus_allowed_list:";

    /** {@code taskset} fails if a thread ends while it goes through them. */
    private static final int MAX_PIN_ATTEMPTS = 3;

    /** Parses a list such as {@code 0-7,16}. */
    public static CoreSet parseList(String list) {
        NavigableSet<Integer> cores = new TreeSet<>();
        for (String range : list.split(",", -1)) {
            Matcher matcher = RANGE.matcher(range);
            int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
            int last = first >= 0 && matcher.group(2) != null ? Integer.parseInt(matcher.group(2)) : first;
            if (first < 0 || last < first) {
                throw new IllegalArgumentException(
                        "list=%s must consist of core numbers and ascending ranges, such as 0-7,16".formatted(list));
            }
            IntStream.rangeClosed(first, last).forEach(cores::add);
        }
        return new CoreSet(cores);
    }

    /** Returns the cores on which this process may run. */
    public static CoreSet readAllowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED_PREFIX))
                .map(line -> parseList(line.substring(ALLOWED_PREFIX.length()).strip()))
                .findFirst()
                .orElseThrow(() -> new CommandException("/proc/self/status has no line " + ALLOWED_PREFIX));
    }

    public CoreSet subtract(CoreSet other) {
        NavigableSet<Integer> remaining = new TreeSet<>(cores);
        remaining.removeAll(other.cores);
        return new CoreSet(remaining);
    }

    /** Returns the words that make the command after them run on these cores. */
    public List<String> toCommandPrefix() {
        return List.of("taskset", "--cpu-list", toString());
    }

    /** Confines every present and future thread of this process to these cores. */
    public void pinCurrentProcess() throws IOException, InterruptedException {
        String pid = Long.toString(ProcessHandle.current().pid());
        ProcessBuilder builder = new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", toString(), pid)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        for (int attempt = 1; ; attempt++) {
            Process taskset = builder.start();
            String error = new String(taskset.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
            if (taskset.waitFor() == 0) {
                return;
            }
            if (attempt == MAX_PIN_ATTEMPTS) {
                throw new CommandException("Cannot pin pid=%s to cores=%s: %s".formatted(pid, this, error.strip()));
            }
        }
    }

    @Override
    public String toString() {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
