package com.finchpost.server.tls;

import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** Checks the validity periods of a leaf certificate and of its issuers, which follow it in order. */
record CertificateChain(List<X509Certificate> certificates) {
    @Nullable
    String findLeafProblem() {
        return findValidityProblem(certificates.getFirst());
    }

    /**
     * Describes the first invalid intermediate certificate that clients need. They need none from a trusted root upwards, such
     * as its cross-signature. The JDK's roots and that of {@code servedChain} count as trusted.
     */
    @Nullable
    String findIntermediateProblem(CertificateChain servedChain) {
        X500Principal servedRoot = servedChain.certificates().getLast().getIssuerX500Principal();
        for (X509Certificate certificate : certificates.subList(1, certificates.size())) {
            X500Principal subject = certificate.getSubjectX500Principal();
            if (subject.equals(servedRoot)
                    || subject.equals(certificate.getIssuerX500Principal())
                    || isJdkRoot(subject)) {
                break;
            }
            String problem = findValidityProblem(certificate);
            if (problem != null) {
                return "has an intermediate certificate " + subject + " that " + problem;
            }
        }
        return null;
    }

    private static @Nullable String findValidityProblem(X509Certificate certificate) {
        Instant now = Instant.now();
        Instant notBefore = certificate.getNotBefore().toInstant();
        Instant expiry = certificate.getNotAfter().toInstant();
        if (now.isBefore(notBefore)) {
            return "is not valid before " + notBefore;
        }
        return now.isAfter(expiry) ? "expired at " + expiry : null;
    }

    private static boolean isJdkRoot(X500Principal subject) {
        try {
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init((KeyStore) null);
            return Arrays.stream(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers())
                    .anyMatch(root -> root.getSubjectX500Principal().equals(subject));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot read the JDK's trust store", e);
        }
    }
}
