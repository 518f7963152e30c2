package org.skyshard.tap;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.common.SkyshardException;
import org.skyshard.tap.security.Authenticator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the changed accounts, groups and quotas of the configuration file. An invalid file changes nothing. */
final class ConfigurationReloader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigurationReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Path file;
    private final Authenticator authenticator;
    private final BackgroundTask task;
    private @Nullable HashCode previousHash;
    private @Nullable HashCode appliedHash;
    private volatile boolean isValid = true;

    ConfigurationReloader(Path file, Authenticator authenticator) {
        this.file = file;
        this.authenticator = authenticator;
        task = new BackgroundTask("configuration-reloader", POLL_INTERVAL, this::pollFile);
        task.start();
    }

    /** Returns false if the file's present contents were refused. */
    boolean isValid() {
        return isValid;
    }

    /** Two polls must see the same bytes, because a partly written file can be valid and lack accounts. */
    private void pollFile() {
        try {
            byte[] contents = TapConfiguration.readBytes(file);
            HashCode hash = Hashing.sha256().hashBytes(contents);
            boolean isStable = hash.equals(previousHash);
            previousHash = hash;
            if (isStable && !hash.equals(appliedHash)) {
                authenticator.setDirectory(
                        TapConfiguration.parseContents(file, contents).createUserDirectory());
                appliedHash = hash;
                isValid = true;
                LOG.info("applied the accounts, groups and quotas of {}", file);
            }
        } catch (SkyshardException e) {
            if (isValid) {
                LOG.error("keeping the previous accounts, groups and quotas: {}", e.getMessage());
            }
            isValid = false;
            appliedHash = null;
        }
    }

    @Override
    public void close() {
        task.close();
    }
}
