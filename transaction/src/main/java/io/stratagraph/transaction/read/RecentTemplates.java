package io.stratagraph.transaction.read;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadOperation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded templates of one lane's recent reads, in a direct-mapped table. The index depends on no operand, so a read that
 * has its request's own time window replaces only its predecessor, and nothing hashes a whole operation.
 */
final class RecentTemplates {
    private static final int INDEX_BITS = 8;
    private static final int MAX_TEMPLATE_BYTES = 256;

    private final @Nullable ReadOperation[] operations = new ReadOperation[1 << INDEX_BITS];
    private final byte[][] templates = new byte[1 << INDEX_BITS][];

    /** Returns the template of {@code operation}, which has no keys. */
    byte[] getTemplate(ReadOperation operation) {
        int index = (hashShape(operation) * 0x9E3779B9) >>> (Integer.SIZE - INDEX_BITS);
        if (operation.equals(operations[index])) {
            return templates[index];
        }
        byte[] template = ReadBatch.encodeTemplate(operation);
        if (template.length <= MAX_TEMPLATE_BYTES) {
            operations[index] = operation;
            templates[index] = template;
        }
        return template;
    }

    private static int hashShape(ReadOperation operation) {
        if (operation instanceof ReadOperation.Adjacency read) {
            AdjacencyQuery query = read.query();
            int hash = 31 * hashNames(query.labels(), query.filters()) + query.limit();
            return 8 * hash + 2 * query.output().ordinal() + query.direction().ordinal();
        }
        if (operation instanceof ReadOperation.Vertices read) {
            List<String> keys = read.query().propertyKeys();
            return 31 * hashNames(read.query().labels(), read.query().filters())
                    + (keys == null ? 1 : 2 + hashNames(keys, List.of()));
        }
        return 0;
    }

    private static int hashNames(List<String> names, List<PropertyFilter> filters) {
        return (names.isEmpty() ? 0 : names.getFirst().hashCode() + names.size())
                + (filters.isEmpty() ? 0 : 31 * filters.getFirst().key().hashCode());
    }
}
