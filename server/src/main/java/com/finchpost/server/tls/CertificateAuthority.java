package com.finchpost.server.tls;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.finchpost.files.DurableFiles;
import com.finchpost.server.ServerConfig;
import com.google.common.net.InetAddresses;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** An ECDSA P-256 certificate authority for private networks, mutual TLS between origin nodes, and tests. Immutable. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);

    /** Certificates are backdated, so that a peer with a slow clock accepts a new one. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final X509Certificate certificate;
    private final PrivateKey key;

    private CertificateAuthority(X509Certificate certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    /** Creates an authority with a new key and the common name {@code name}. */
    public static CertificateAuthority create(String name) throws IOException {
        KeyPair keys = Pem.generateKeyPair();
        X500Name subject = createName(name);
        X509v3CertificateBuilder builder = startCertificate(subject, subject, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new CertificateAuthority(signCertificate(builder, keys.getPublic(), keys), keys.getPrivate());
    }

    public static CertificateAuthority load(Path certificateFile, Path keyFile) throws IOException {
        return new CertificateAuthority(Pem.readCertificates(certificateFile).getFirst(), Pem.readPrivateKey(keyFile));
    }

    /** Writes the authority's certificate and its owner-only PKCS #8 key. */
    public void save(Path certificateFile, Path keyFile) throws IOException {
        writeFiles(certificate, key, certificateFile, keyFile);
    }

    /** Returns what clients and nodes configure as {@code ca_certificate}. */
    public String getCertificatePem() {
        return Pem.formatCertificate(certificate);
    }

    /**
     * Writes a new owner-only PKCS #8 key and its certificate for server and client authentication.
     *
     * @param hosts DNS names and IP addresses
     * @return the absolute paths of the files
     */
    @CanIgnoreReturnValue
    public ServerConfig.Tls issueCertificate(List<String> hosts, Path certificateFile, Path keyFile)
            throws IOException {
        checkArgument(!hosts.isEmpty(), "hosts must not be empty");
        KeyPair keys = Pem.generateKeyPair();
        GeneralName[] names = hosts.stream()
                .map(host -> new GeneralName(
                        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        X500Name issuer =
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        X509v3CertificateBuilder builder = startCertificate(issuer, createName(hosts.getFirst()), keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                }))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        X509Certificate issued =
                signCertificate(builder, keys.getPublic(), new KeyPair(certificate.getPublicKey(), key));
        writeFiles(issued, keys.getPrivate(), certificateFile, keyFile);
        return new ServerConfig.Tls(
                certificateFile.toAbsolutePath().toString(),
                keyFile.toAbsolutePath().toString());
    }

    /** Truncates to the 64 characters that X.509 allows in a common name. */
    private static X500Name createName(String name) {
        return new X500NameBuilder()
                .addRDN(BCStyle.CN, name.substring(0, Math.min(name.length(), 64)))
                .build();
    }

    private static X509v3CertificateBuilder startCertificate(X500Name issuer, X500Name subject, PublicKey subjectKey) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(127, RANDOM),
                Date.from(now.minus(BACKDATING)),
                Date.from(now.plus(VALIDITY)),
                subject,
                subjectKey);
    }

    private static X509Certificate signCertificate(
            X509v3CertificateBuilder builder, PublicKey subjectKey, KeyPair issuerKeys) throws IOException {
        try {
            JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
            builder.addExtension(
                    Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(subjectKey));
            builder.addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    extensions.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(
                            new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate())));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot sign a certificate: " + e.getMessage(), e);
        }
    }

    private static void writeFiles(X509Certificate certificate, PrivateKey key, Path certificateFile, Path keyFile)
            throws IOException {
        DurableFiles.writePrivateFile(keyFile, Pem.formatPrivateKey(key).getBytes(US_ASCII));
        DurableFiles.writeFile(
                certificateFile, Pem.formatCertificate(certificate).getBytes(US_ASCII));
    }
}
