package io.stratagraph.verification;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.stratagraph.verification.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;

/** The structure of the code. The lint profile runs this test as part of compilation. */
class ArchitectureTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern MODULE_NAME = Pattern.compile("`([a-z]+)`");

    /** Any module's tests may run on the simulated runtime. */
    private static final String MODULE_DEPENDENCIES = "/project/dependencies/dependency[groupId='io.stratagraph']"
            + "[not(artifactId='stratagraph-simulation' and scope='test')]/artifactId";

    @Test
    void modulesDependOnlyOnWhatTheManualAllows() throws Exception {
        Map<String, Set<String>> allowedByModule = readModuleTable();

        assertThat(listModules())
                .as("The modules of pom.xml and of docs/architecture.md")
                .containsExactlyInAnyOrderElementsOf(allowedByModule.keySet());
        for (String module : listModules()) {
            assertThat(readModuleNames(ROOT.resolve(module), MODULE_DEPENDENCIES))
                    .as("The dependencies of module=%s, and those that docs/architecture.md allows", module)
                    .isSubsetOf(allowedByModule.get(module));
        }
    }

    @Test
    void packagesHaveNoCycles() throws Exception {
        List<Path> classDirectories = listModules().stream()
                .map(module -> ROOT.resolve(module, "target", "classes"))
                .toList();

        slices().matching("io.stratagraph.(**)")
                .should()
                .beFreeOfCycles()
                .check(new ClassFileImporter().importPaths(classDirectories));
    }

    @Test
    void clusterTestsAreTagged() {
        assertThat(new ClassFileImporter()
                        .importPath("target/test-classes").get(TestCluster.class).getDirectDependenciesToSelf().stream()
                                .map(Dependency::getOriginClass)
                                .filter(test -> test.getName().endsWith("Test") && !test.isEquivalentTo(getClass()))
                                .distinct()
                                .filter(test -> Stream.of(test.reflect().getAnnotationsByType(Tag.class))
                                        .noneMatch(tag -> tag.value().equals("cluster")))
                                .map(JavaClass::getSimpleName))
                .as("Tests that use TestCluster without @Tag(\"cluster\")")
                .isEmpty();
    }

    /** Returns the modules that each may use, directly or through another. A row names only modules of earlier rows. */
    private static Map<String, Set<String>> readModuleTable() throws IOException {
        List<String> rows = Files.readAllLines(ROOT.resolve("docs/architecture.md")).stream()
                .dropWhile(line -> !line.startsWith("| Module |"))
                .takeWhile(line -> line.startsWith("|"))
                .toList();
        Map<String, Set<String>> allowedByModule = new HashMap<>();
        for (String row : rows) {
            String[] cells = row.split("\\|", -1);
            Set<String> allowed = new HashSet<>();
            for (String dependency : findModuleNames(cells[3])) {
                assertThat(allowedByModule).as("The modules above row=%s", row).containsKey(dependency);
                allowed.add(dependency);
                allowed.addAll(allowedByModule.get(dependency));
            }
            findModuleNames(cells[1]).forEach(module -> allowedByModule.put(module, allowed));
        }
        return allowedByModule;
    }

    private static List<String> findModuleNames(String cell) {
        return MODULE_NAME.matcher(cell).results().map(match -> match.group(1)).toList();
    }

    private static List<String> listModules() throws Exception {
        return readModuleNames(ROOT, "/project/modules/module");
    }

    private static List<String> readModuleNames(Path directory, String xpath) throws Exception {
        Document pom = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(directory.resolve("pom.xml").toFile());
        NodeList nodes =
                (NodeList) XPathFactory.newDefaultInstance().newXPath().evaluate(xpath, pom, XPathConstants.NODESET);
        return IntStream.range(0, nodes.getLength())
                .mapToObj(index -> nodes.item(index).getTextContent().replace("stratagraph-", ""))
                .toList();
    }
}
