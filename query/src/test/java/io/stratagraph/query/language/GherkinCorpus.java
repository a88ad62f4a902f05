package io.stratagraph.query.language;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The scripts of TinkerPop's Gherkin scenarios, with a placeholder of the right type for each parameter. */
public final class GherkinCorpus {
    private static final String FEATURES = "org/apache/tinkerpop/gremlin/test/features/";
    private static final Pattern SCRIPT = Pattern.compile("of\\s+\"\"\"(.*?)\"\"\"", Pattern.DOTALL);
    private static final Pattern PARAMETER = Pattern.compile("parameter (\\w+) defined as \"(..)");

    public record Script(String text, Map<String, Object> bindings) {}

    public static final List<Script> SCRIPTS = readScripts();

    private GherkinCorpus() {}

    private static List<Script> readScripts() {
        List<Script> scripts = new ArrayList<>();
        try {
            JarFile jar = ((JarURLConnection) ClassLoader.getSystemResource(FEATURES + "map/Vertex.feature")
                            .openConnection())
                    .getJarFile();
            for (JarEntry entry : Collections.list(jar.entries())) {
                if (entry.getName().endsWith(".feature")) {
                    String feature = new String(jar.getInputStream(entry).readAllBytes(), StandardCharsets.UTF_8);
                    for (String scenario : feature.split("Scenario:", -1)) {
                        Map<String, Object> bindings = createBindings(scenario);
                        SCRIPT.matcher(scenario)
                                .results()
                                .map(match -> match.group(1).strip())
                                .filter(text -> text.startsWith("g."))
                                .forEach(text -> scripts.add(new Script(text, bindings)));
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return scripts;
    }

    private static Map<String, Object> createBindings(String scenario) {
        Map<String, Object> bindings = new HashMap<>();
        for (Matcher parameter = PARAMETER.matcher(scenario); parameter.find(); ) {
            bindings.put(
                    parameter.group(1),
                    switch (parameter.group(2)) {
                        case "d[", "v[", "e[" -> 2L;
                        case "m[" -> Map.of("name", "x");
                        case "l[", "s[" -> List.of(1, "x");
                        default -> "text";
                    });
        }
        return bindings;
    }
}
