/** Online schema changes: {@code schema apply} and {@code schema show}. */
package io.stratagraph.front.admin.schema;
