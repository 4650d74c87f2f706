package com.finchpost.consensus;

import java.nio.file.Path;

/**
 * PEM files for mutual TLS between members. Every holder of a certificate from the CA is trusted as a member, so the CA
 * must sign nothing else.
 *
 * @param certificate valid for the host of the node's advertised address, as a TLS server and as a TLS client
 * @param privateKey unencrypted PKCS #8, ECDSA P-256 or RSA
 */
public record PeerTls(Path caCertificate, Path certificate, Path privateKey) {}
