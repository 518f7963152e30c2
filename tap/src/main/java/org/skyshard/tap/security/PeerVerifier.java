package org.skyshard.tap.security;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.hc.core5.ssl.SSLContexts;

/**
 * Verifies the HTTPS certificate of another coordinator. It must be this server's own, or come from an authority of
 * {@code ownChain} or of the JVM's trust store and name either the URL's host or every host that this server's names. Thread-safe.
 *
 * @param ownChain this server's certificate followed by its issuers; empty without TLS
 */
public record PeerVerifier(List<X509Certificate> ownChain) {
    /** Completes the handshake, without sending the request. Throws CertificateException if the peer cannot be verified. */
    public void connectVerified(HttpsURLConnection connection) throws IOException, GeneralSecurityException {
        connection.setSSLSocketFactory(SSLContexts.custom()
                .loadTrustMaterial(createTrustStore(), (chain, _) -> isOwnCertificate(chain[0]))
                .build()
                .getSocketFactory());
        AtomicBoolean hasWrongHost = new AtomicBoolean();
        // It is called only if the certificate is trusted, but does not name the URL's host.
        connection.setHostnameVerifier((_, session) -> {
            hasWrongHost.set(!namesOwnHosts(session));
            return !hasWrongHost.get();
        });
        try {
            connection.connect();
        } catch (IOException e) {
            if (hasWrongHost.get()
                    || Throwables.getCausalChain(e).stream().anyMatch(CertificateException.class::isInstance)) {
                throw new CertificateException(e.getMessage(), e);
            }
            throw e;
        }
    }

    private KeyStore createTrustStore() throws IOException, GeneralSecurityException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init((KeyStore) null);
        List<X509Certificate> authorities =
                new ArrayList<>(List.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers()));
        ownChain.stream().skip(1).forEach(authorities::add);
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        for (int index = 0; index < authorities.size(); index++) {
            store.setCertificateEntry("authority-" + index, authorities.get(index));
        }
        return store;
    }

    private boolean isOwnCertificate(X509Certificate certificate) {
        return !ownChain.isEmpty() && ownChain.getFirst().equals(certificate);
    }

    /** The owner of such a certificate could receive the same credentials from this server's clients. */
    private boolean namesOwnHosts(SSLSession session) {
        try {
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            Collection<List<?>> ownNames =
                    ownChain.isEmpty() ? null : ownChain.getFirst().getSubjectAlternativeNames();
            Collection<List<?>> peerNames = certificate.getSubjectAlternativeNames();
            return isOwnCertificate(certificate)
                    || (ownNames != null
                            && !ownNames.isEmpty()
                            && peerNames != null
                            && peerNames.containsAll(ownNames));
        } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
            return false;
        }
    }
}
