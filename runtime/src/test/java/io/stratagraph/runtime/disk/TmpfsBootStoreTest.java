package io.stratagraph.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.BootStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class TmpfsBootStoreTest implements DiskContext {
    private Path directory;

    @BeforeEach
    void createStore() throws IOException {
        directory = Files.createTempDirectory(TmpfsBootStore.DEFAULT_DIRECTORY, "boot-store-test");
        try (TmpfsBootStore store = openStore().orElseThrow()) {
            store.write(0, new byte[] {1, 2, 3});
            store.write(0, new byte[] {4});
            store.write(1000, new byte[BootStore.MAX_VALUE_BYTES]);
        }
    }

    @AfterEach
    void deleteStore() throws IOException {
        Files.delete(findFile());
        Files.delete(directory);
    }

    @Test
    void keepsTheLastValueOfEachSlotInAPrivateFile() throws IOException {
        try (TmpfsBootStore store = openStore().orElseThrow()) {
            assertThat(store.read(0)).containsExactly(4);
            assertThat(store.read(1)).isEmpty();
            assertThat(store.read(1000)).hasSize(BootStore.MAX_VALUE_BYTES);
            assertThat(store.read(1001)).isEmpty();
        }
        assertThat(Files.getPosixFilePermissions(findFile())).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void readsDamagedSlotAsEmpty() throws IOException {
        byte[] content = Files.readAllBytes(findFile());
        content[5]++;
        Files.write(findFile(), content);

        try (TmpfsBootStore store = openStore().orElseThrow()) {
            assertThat(store.read(0)).isEmpty();
        }
    }

    @Test
    void refusesSymbolicLink() throws IOException {
        Path file = findFile();
        Files.delete(file);
        Files.createSymbolicLink(file, directory.resolve("target"));

        assertThat(openStore()).isEmpty();
    }

    @Override
    public <T> CompletableFuture<T> runBlocking(Callable<T> work) {
        throw new AssertionError("A boot store does not block");
    }

    @Test
    void deletesOnlyOldStoresOfOtherNodes() throws IOException {
        TmpfsBootStore.open(directory, "old", directory, this).orElseThrow().close();
        Path oldFile = findFile();
        openStore().orElseThrow().close();
        assertThat(oldFile).exists();

        Files.setLastModifiedTime(oldFile, FileTime.fromMillis(0));
        openStore().orElseThrow().close();

        assertThat(oldFile).doesNotExist();
    }

    @Override
    public void failNode(String message, Throwable cause) {
        throw new AssertionError(message, cause);
    }

    private Optional<TmpfsBootStore> openStore() {
        return TmpfsBootStore.open(directory, "node", directory, this);
    }

    private Path findFile() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.findFirst().orElseThrow();
        }
    }
}
