package org.skyshard.cli.query;

import org.skyshard.common.client.TapClient;
import picocli.CommandLine.Option;

/** The coordinator to call. Credentials come from the environment, so that they never appear in a process list. */
public final class ConnectionOptions {
    @Option(
            names = "--url",
            paramLabel = "URL",
            defaultValue = "${env:SKYSHARD_URL}",
            required = true,
            description = "A coordinator's base URL; default: SKYSHARD_URL. Credentials come from SKYSHARD_TOKEN, or"
                    + " SKYSHARD_USER and SKYSHARD_PASSWORD; a private certificate authority from SKYSHARD_CA_FILE.")
    private String url = "";

    public TapClient createClient() {
        return new TapClient(url);
    }
}
