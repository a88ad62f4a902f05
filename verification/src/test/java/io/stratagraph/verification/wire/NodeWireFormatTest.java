package io.stratagraph.verification.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.RpcMethod;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the node-to-node messages with the golden file of the wire version; {@code bin/write-wire-format} writes it. */
class NodeWireFormatTest {
    private static final int LAST_RELEASED_WIRE_VERSION = 5;

    /** The types that messages carry inside byte arrays. */
    private static final List<Class<?>> EMBEDDED_TYPES = List.of(
            ReadOperation.class,
            ReadResult.class,
            AdjacencyPage.class,
            Mutation.class,
            ReadCondition.class,
            SearchCondition.class);

    /** Names are not sent, so they may change. Each released name, with the current one; longer names come first. */
    private static final String[][] RENAMES = {
        {"WaiverProtocol.Waiver", "ElectionConsentProtocol.ElectionConsent"},
        {"ExpiryRule.Element", "ElementType"},
        {"WaiverProtocol", "ElectionConsentProtocol"},
        {"waiveVoters", "giveElectionConsent"},
        {"waivedVoters", "omittedVoters"},
        {"recovery.expelNode", "recovery.reportDecommission"}
    };

    @Test
    void messagesMatchTheirWireVersion() throws Exception {
        int version = (int) FieldUtils.readDeclaredStaticField(
                Class.forName("io.stratagraph.runtime.net.Greeting"), "MAX_WIRE_VERSION", true);
        Path goldenFile = Path.of("wire-format", "version-" + version + ".txt");
        String description = describeMessages();
        if (Boolean.getBoolean("wireFormat.write") && version > LAST_RELEASED_WIRE_VERSION) {
            Files.writeString(goldenFile, description);
        }

        assertThat(goldenFile)
                .as(
                        "The messages differ from wireVersion=%d: %srun bin/write-wire-format",
                        version, version > LAST_RELEASED_WIRE_VERSION ? "" : "raise Greeting.MAX_WIRE_VERSION and ")
                .hasContent(description);
    }

    /** A sealed type or an enum may gain alternatives at its end, which nodes send only under a later feature version. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, LAST_RELEASED_WIRE_VERSION})
    void keepsEveryReleasedLayout(int wireVersion) throws Exception {
        List<String> currentLines = describeMessages().lines().toList();
        String description = Files.readString(Path.of("wire-format", "version-" + wireVersion + ".txt"));
        for (String[] rename : RENAMES) {
            description = description.replace(rename[0], rename[1]);
        }
        List<String> releasedLines = description.lines().toList();

        assertThat(releasedLines)
                .isNotEmpty()
                .filteredOn(released -> currentLines.stream().noneMatch(current -> isCompatible(released, current)))
                .as("Released layouts that were changed or removed")
                .isEmpty();
    }

    private static boolean isCompatible(String releasedLine, String currentLine) {
        boolean isExtensible = releasedLine.startsWith("sealed ") || releasedLine.startsWith("enum ");
        return currentLine.equals(releasedLine)
                || (isExtensible && currentLine.startsWith(releasedLine.replaceFirst("\\)$", ", ")));
    }

    private static String describeMessages() throws IllegalAccessException {
        WireLayouts layouts = new WireLayouts();
        EMBEDDED_TYPES.forEach(layouts::addClass);
        Map<Integer, String> signaturesById = new TreeMap<>();
        for (Field field : findMethodFields()) {
            RpcMethod<?, ?> method = (RpcMethod<?, ?>) FieldUtils.readStaticField(field, true);
            AnnotatedType[] types =
                    ((AnnotatedParameterizedType) field.getAnnotatedType()).getAnnotatedActualTypeArguments();
            String signature = "method %d %s(%s): %s"
                    .formatted(method.id(), method.name(), layouts.addType(types[0]), layouts.addType(types[1]));
            assertThat(signaturesById.computeIfAbsent(method.id(), _ -> signature))
                    .as("The only method with id=%d", method.id())
                    .isEqualTo(signature);
        }
        List<String> lines = new ArrayList<>(signaturesById.values());
        lines.addAll(layouts.getDefinitions());
        return String.join("\n", lines) + "\n";
    }

    private static List<Field> findMethodFields() {
        return new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("io.stratagraph")
                        .stream()
                        .flatMap(type -> type.getFields().stream())
                        .filter(field -> field.getRawType().isEquivalentTo(RpcMethod.class)
                                && field.getModifiers().contains(JavaModifier.STATIC))
                        .map(JavaField::reflect)
                        .toList();
    }
}
