package org.skyshard.cluster.security;

import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Creates the files of {@link NodeCredentials}. The authority's key is discarded, so it can sign nothing else. */
public final class CredentialsGenerator {

    private static final Duration VALIDITY = Duration.ofDays(3650);

    /** Keeps the certificates valid on a node whose clock is behind. */
    private static final Duration BACKDATING = Duration.ofDays(365);

    private CredentialsGenerator() {}

    /**
     * Writes new credentials, readable by the owner only; fails with CONFLICT instead of replacing existing ones.
     *
     * @param hosts the names and addresses, besides loopback, under which HTTPS clients reach the coordinators
     */
    public static NodeCredentials generateCredentials(Path directory, List<String> hosts) throws IOException {
        if (Files.exists(directory.resolve(NodeCredentials.KEY_FILE))) {
            throw new SkyshardException(ErrorCode.CONFLICT, directory + " already contains credentials");
        }
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair authority = generator.generateKeyPair();
            KeyPair node = generator.generateKeyPair();
            X509v3CertificateBuilder authorityCertificate = createBuilder(
                            createAuthorityName(authority), authority, authority)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            X509v3CertificateBuilder nodeCertificate = createBuilder(
                            new X500Name("CN=" + NodeCredentials.NODE_DNS_NAME), node, authority)
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
                    .addExtension(Extension.subjectAlternativeName, false, createNames(hosts));
            String key = encodePem("PRIVATE KEY", node.getPrivate().getEncoded());
            String certificate = signCertificate(nodeCertificate, authority);
            Files.createDirectories(directory);
            writePrivateFile(
                    directory.resolve(NodeCredentials.AUTHORITY_FILE),
                    signCertificate(authorityCertificate, authority));
            writePrivateFile(directory.resolve(NodeCredentials.CERTIFICATE_FILE), certificate);
            writePrivateFile(directory.resolve(NodeCredentials.KEY_STORE_FILE), key + certificate);
            writePrivateFile(directory.resolve(NodeCredentials.KEY_FILE), key);
            return new NodeCredentials(directory);
        } catch (GeneralSecurityException | OperatorCreationException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    /** Creates a file that only its owner can read; fails if it exists. */
    public static void writePrivateFile(Path file, String text) throws IOException {
        Files.writeString(
                Files.createFile(
                        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
                text);
    }

    /** Unique, because ZooKeeper keeps one trusted certificate per name, and a rotation needs two. */
    private static X500Name createAuthorityName(KeyPair authority) {
        return new X500Name("CN=Skyshard authority "
                + Hashing.farmHashFingerprint64()
                        .hashBytes(authority.getPublic().getEncoded()));
    }

    private static GeneralNames createNames(List<String> hosts) {
        return new GeneralNames(
                Stream.concat(Stream.of(NodeCredentials.NODE_DNS_NAME, "localhost", "127.0.0.1"), hosts.stream())
                        .distinct()
                        .map(host -> new GeneralName(
                                InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                        .toArray(GeneralName[]::new));
    }

    private static X509v3CertificateBuilder createBuilder(X500Name subject, KeyPair keys, KeyPair authority)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        createAuthorityName(authority),
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(keys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(authority.getPublic()));
    }

    private static String signCertificate(X509v3CertificateBuilder builder, KeyPair authority)
            throws IOException, OperatorCreationException {
        return encodePem(
                "CERTIFICATE",
                builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(authority.getPrivate()))
                        .getEncoded());
    }

    private static String encodePem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
