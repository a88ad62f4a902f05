/** {@code backup create} and {@code backup restore}. This process reads and writes the files; no server does. */
package io.stratagraph.cli.backup;
