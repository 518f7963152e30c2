package org.skyshard.cli.node;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.tap.TapConfiguration;

/** Accounts protect only the HTTP port. Without node credentials, any process of the nodes' account could bypass them on the RPC and metadata ports. */
public final class AccountCheck {
    private AccountCheck() {}

    /** Returns whether the file named by {@code http.configuration} exists and has users or an identity provider. */
    public static boolean hasAccounts(Settings settings) {
        return settings.findValue(NodeSettings.HTTP_CONFIGURATION)
                .map(Path::of)
                .filter(Files::exists)
                .filter(file -> TapConfiguration.readFile(file).hasAccounts())
                .isPresent();
    }

    static void checkNodeCredentials(Settings settings, @Nullable Path credentialsDirectory) {
        if (credentialsDirectory == null && hasAccounts(settings)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "http.configuration has accounts, which require --credentials DIRECTORY on every node, because the RPC and"
                            + " metadata ports would be open to every process of this account; create it with"
                            + " 'skyshard credentials create', or stop all nodes of a local cluster and start it again");
        }
    }
}
