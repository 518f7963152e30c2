package org.skyshard.tap.security;

import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The PEM files of the server's certificate chain and of its unencrypted PKCS#8 key. */
public record TlsSettings(String certificateFile, String privateKeyFile) {
    public TlsSettings {
        if (certificateFile == null || privateKeyFile == null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "tls needs certificate_file and private_key_file");
        }
    }

    /** Reads the files, resolving relative paths against {@code baseDirectory}. */
    public SslContextFactory.Server createContextFactory(Path baseDirectory) {
        try (InputStream certificates = Files.newInputStream(baseDirectory.resolve(certificateFile));
                InputStream privateKey = Files.newInputStream(baseDirectory.resolve(privateKeyFile))) {
            String password = Passwords.generateSecret();
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setKeyEntry(
                    "server",
                    CertificateUtils.getPrivateKey(privateKey),
                    password.toCharArray(),
                    CertificateUtils.getX509Certificates(certificates));
            SslContextFactory.Server factory = new SslContextFactory.Server();
            factory.setKeyStore(store);
            factory.setKeyStorePassword(password);
            return factory;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "cannot read certificate_file " + certificateFile + " and private_key_file " + privateKeyFile
                            + " (PEM, PKCS#8): " + e,
                    e);
        }
    }
}
