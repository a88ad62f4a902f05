package io.stratagraph.transaction.read;

import io.stratagraph.model.codec.ByteReader;

/** The value of each claim of a read, which is empty for an absent claim. */
final class ClaimValues extends DecodedValues<byte[]> {
    ClaimValues(int keyCount) {
        super(keyCount);
    }

    @Override
    public void readValue(int index, ByteReader reader) {
        setValue(index, reader.readBytes());
    }
}
