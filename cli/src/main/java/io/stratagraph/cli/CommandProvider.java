package io.stratagraph.cli;

import java.util.List;

/** Adds top-level picocli commands from a module that this one cannot depend on. Found with {@link ServiceLoader}. */
public interface CommandProvider {
    List<Object> createCommands();
}
