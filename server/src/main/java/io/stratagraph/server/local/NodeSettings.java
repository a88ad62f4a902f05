package io.stratagraph.server.local;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;

/**
 * What a local cluster gives each node when it launches it. Unlike the shape, this can change while all nodes are down.
 *
 * @param memoryBytes the memory of all nodes together, or 0 for a share of the host's
 * @param arguments appended to the {@code node run} command of every node
 */
public record NodeSettings(long memoryBytes, List<String> arguments) {
    public NodeSettings withMemoryBytes(long newMemoryBytes) {
        return new NodeSettings(newMemoryBytes, arguments);
    }

    /** Replaces the options that {@code newArguments} name. The others stay, so that {@code --users} is never lost. */
    public NodeSettings mergeArguments(List<String> newArguments) {
        Map<String, List<String>> argumentsByOption = groupByOption(arguments);
        Map<String, List<String>> replacements = groupByOption(newArguments);
        if (argumentsByOption.entrySet().containsAll(replacements.entrySet())) {
            return this;
        }
        argumentsByOption.putAll(replacements);
        return new NodeSettings(
                memoryBytes,
                argumentsByOption.values().stream().flatMap(List::stream).toList());
    }

    /** An argument without leading dashes is the value of the option before it. */
    private static Map<String, List<String>> groupByOption(List<String> arguments) {
        Map<String, List<String>> argumentsByOption = new LinkedHashMap<>();
        String option = "";
        for (String argument : arguments) {
            if (argument.startsWith("--")) {
                option = StringUtils.substringBefore(argument, '=');
            }
            argumentsByOption.computeIfAbsent(option, _ -> new ArrayList<>()).add(argument);
        }
        return argumentsByOption;
    }
}
