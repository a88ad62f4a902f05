/** Copies the change feed to a Kafka topic. It uses only {@code GET /changes}, and runs in a Kafka Connect worker. */
package io.stratagraph.kafka;
