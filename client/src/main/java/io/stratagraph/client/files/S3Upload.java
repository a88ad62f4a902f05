package io.stratagraph.client.files;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/** Writes an object of unknown length, which appears when the stream is closed. After a failure it never appears. */
final class S3Upload extends OutputStream {
    /** S3 takes 10,000 parts of at least 5 MiB, so a file may have 78 GiB. */
    private static final int PART_BYTES = 8 << 20;

    private final S3Location file;
    private final S3Claim claim;
    private final String path;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final List<CompletedPart> parts = new ArrayList<>();
    private @Nullable String uploadId;
    private @Nullable S3Location uploadRecord;
    private boolean hasEnded;

    S3Upload(S3Claim claim, String path) {
        this.file = claim.directory().resolve(path);
        this.path = path;
        this.claim = claim;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (hasEnded) {
            throw new IOException(file + ": the upload has ended");
        }
        buffer.write(bytes, offset, length);
        if (buffer.size() >= PART_BYTES) {
            try {
                uploadPart();
            } catch (IOException e) {
                throw abortAfterFailure(e);
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (!hasEnded) {
            hasEnded = true;
            try {
                completeUpload();
            } catch (IOException e) {
                throw abortAfterFailure(e);
            }
        }
    }

    private void uploadPart() throws IOException {
        if (uploadId == null) {
            uploadId = file.call(client -> client.createMultipartUpload(
                            request -> request.bucket(file.bucket).key(file.key)))
                    .uploadId();
            uploadRecord = claim.recordUpload(uploadId, path);
        }
        byte[] content = buffer.toByteArray();
        int partNumber = parts.size() + 1;
        String entityTag = file.call(client -> client.uploadPart(
                        request -> request.bucket(file.bucket)
                                .key(file.key)
                                .uploadId(uploadId)
                                .partNumber(partNumber)
                                .contentMD5(Md5Utils.md5AsBase64(content)),
                        S3Connection.createBody(content)))
                .eTag();
        parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
        buffer.reset();
    }

    private void completeUpload() throws IOException {
        if (parts.isEmpty() || buffer.size() > 0) {
            uploadPart();
        }
        claim.checkMarker();
        CompleteMultipartUploadResponse response =
                file.callUnlessMissing(client -> client.completeMultipartUpload(request -> request.bucket(file.bucket)
                        .key(file.key)
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(parts))));
        if (response == null) {
            // Unless a successor has aborted the upload, an attempt whose response was lost has completed it. Callers
            // read the file back.
            claim.checkMarker();
        }
        deleteRecord();
    }

    private void deleteRecord() throws IOException {
        if (uploadRecord != null) {
            uploadRecord.deleteFile();
        }
    }

    /** The parts of an upload that is neither completed nor aborted stay billed. */
    private IOException abortAfterFailure(IOException failure) {
        hasEnded = true;
        if (uploadId != null) {
            try {
                abortUpload(file, uploadId);
                deleteRecord();
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
        }
        return failure;
    }

    /** Does nothing if the upload has ended. */
    static void abortUpload(S3Location file, String uploadId) throws IOException {
        file.callUnlessMissing(client -> client.abortMultipartUpload(
                request -> request.bucket(file.bucket).key(file.key).uploadId(uploadId)));
    }
}
