package io.stratagraph.runtime.net;

import java.nio.file.Path;

/**
 * PEM files for mutual TLS between nodes.
 *
 * @param certificateChain this node's certificate, valid for the host of its address, and any intermediates
 * @param privateKey its unencrypted key in PKCS #8 form
 * @param trustedCertificates the authorities that sign the certificates of the cluster's nodes
 */
public record TlsFiles(Path certificateChain, Path privateKey, Path trustedCertificates) {}
