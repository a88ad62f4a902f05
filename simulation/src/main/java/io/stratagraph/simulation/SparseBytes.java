package io.stratagraph.simulation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The content of a file, in pages that are allocated when first written, so that preallocation costs nothing. */
final class SparseBytes {
    private static final int PAGE_BYTES = 4096;

    private final Map<Long, byte[]> pages = new HashMap<>();
    private long size;

    long getSize() {
        return size;
    }

    long getAllocatedSize() {
        return Math.min(size, (long) pages.size() * PAGE_BYTES);
    }

    void setSize(long newSize) {
        if (newSize < size) {
            pages.keySet().removeIf(pageIndex -> pageIndex * PAGE_BYTES >= newSize);
            byte[] lastPage = pages.get(newSize / PAGE_BYTES);
            if (lastPage != null) {
                Arrays.fill(lastPage, (int) (newSize % PAGE_BYTES), PAGE_BYTES, (byte) 0);
            }
        }
        size = newSize;
    }

    int read(long position, byte[] target, int offset, int length) {
        int total = Math.clamp(size - position, 0, length);
        for (int done = 0; done < total; ) {
            int pageOffset = (int) ((position + done) % PAGE_BYTES);
            int count = Math.min(total - done, PAGE_BYTES - pageOffset);
            byte[] page = pages.get((position + done) / PAGE_BYTES);
            if (page == null) {
                Arrays.fill(target, offset + done, offset + done + count, (byte) 0);
            } else {
                System.arraycopy(page, pageOffset, target, offset + done, count);
            }
            done += count;
        }
        return total;
    }

    void write(long position, byte[] source, int offset, int length) {
        for (int done = 0; done < length; ) {
            int pageOffset = (int) ((position + done) % PAGE_BYTES);
            int count = Math.min(length - done, PAGE_BYTES - pageOffset);
            byte[] page = pages.computeIfAbsent((position + done) / PAGE_BYTES, ignored -> new byte[PAGE_BYTES]);
            System.arraycopy(source, offset + done, page, pageOffset, count);
            done += count;
        }
        size = Math.max(size, position + length);
    }

    SparseBytes copy() {
        SparseBytes copy = new SparseBytes();
        pages.forEach((pageIndex, page) -> copy.pages.put(pageIndex, page.clone()));
        copy.size = size;
        return copy;
    }
}
