package org.skyshard.cluster.s3;

import com.google.common.base.Suppliers;
import java.net.URI;
import java.time.Duration;
import java.util.function.Supplier;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Creates clients that contact only {@code s3.endpoint}: the SDK's defaults would also ask proxies and the instance metadata service. */
final class S3Clients {
    private static final int MAXIMUM_CONNECTION_COUNT = 256;

    private S3Clients() {}

    static S3Client createClient(Settings settings) {
        URI endpoint = settings.findValue(NodeSettings.S3_ENDPOINT)
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        "s3:// locations need the setting s3.endpoint on every coordinator and worker"));
        try {
            return createClient(endpoint, settings);
        } catch (IllegalArgumentException _) {
            // The cause may quote the credentials file.
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "a node's AWS credentials file, AWS configuration file or setting s3.region is malformed");
        }
    }

    private static S3Client createClient(URI endpoint, Settings settings) {
        Duration timeout = settings.getValue(NodeSettings.S3_TIMEOUT);
        return S3Client.builder()
                .endpointOverride(endpoint)
                .region(Region.of(settings.getValue(NodeSettings.S3_REGION)))
                .forcePathStyle(settings.getValue(NodeSettings.S3_PATH_STYLE))
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .defaultsMode(DefaultsMode.STANDARD)
                .credentialsProvider(createCredentialsProvider(settings.getValue(NodeSettings.S3_CREDENTIALS)))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MAXIMUM_CONNECTION_COUNT)
                        .connectionTimeout(timeout)
                        .socketTimeout(timeout)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariableValues(false)
                                .build()))
                .overrideConfiguration(overrides -> overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        // The circuit breaker would fail a load's concurrent requests at the start of a short outage.
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(settings.getValue(NodeSettings.S3_ATTEMPTS))
                                .circuitBreakerEnabled(false)
                                .build()))
                .build();
    }

    private static AwsCredentialsProvider createCredentialsProvider(String source) {
        if (source.equals("anonymous")) {
            return AnonymousCredentialsProvider.create();
        }
        boolean usesInstance = source.equals("instance");
        AwsCredentialsProvider provider = usesInstance
                ? InstanceProfileCredentialsProvider.create()
                : AwsCredentialsProviderChain.of(EnvironmentVariableCredentialsProvider.create(), createFileProvider());
        return () -> {
            try {
                return provider.resolveCredentials();
            } catch (RuntimeException _) {
                // The cause may quote the credentials file.
                throw usesInstance
                        ? new SkyshardException(
                                ErrorCode.UNAVAILABLE, "the instance metadata service returned no S3 credentials")
                        : new SkyshardException(
                                ErrorCode.INVALID_INPUT,
                                "a node has no S3 credentials; start every coordinator and worker with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,"
                                        + " with a valid ~/.aws/credentials, or with another value of s3.credentials");
            }
        };
    }

    /** Reads the file at the first request, and again once a second, since an operator may add or rotate the keys. */
    private static AwsCredentialsProvider createFileProvider() {
        Supplier<AwsCredentials> credentials = Suppliers.memoizeWithExpiration(
                () -> {
                    try (ProfileCredentialsProvider provider = ProfileCredentialsProvider.create()) {
                        return provider.resolveCredentials();
                    }
                },
                Duration.ofSeconds(1));
        return credentials::get;
    }
}
