package org.skyshard.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.setting.SettingType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skyshard cluster maintenance}. */
@Command(name = "maintenance", description = "Hold back the repair of a failure domain while its workers are down.")
final class MaintenanceCommand {
    /** Bounds the time for which a forgotten maintenance leaves replicas missing. */
    private static final Duration MAXIMUM_DURATION = Duration.ofDays(30);

    static final class DomainOption {
        @Option(names = "--domain", required = true, paramLabel = "NAME", description = "The failure domain.")
        String domain = "";
    }

    @Command(name = "start", description = "Start the maintenance of a failure domain, or set its duration again.")
    void startMaintenance(
            @Mixin ClusterAddress address,
            @Mixin DomainOption option,
            @Option(
                            names = "--for",
                            required = true,
                            paramLabel = "DURATION",
                            description = "The time after which it ends by itself, such as 4h.")
                    String durationText)
            throws IOException {
        Instant end = Instant.now().plus(parseDuration(durationText));
        try (ClusterAdministration administration = address.openAdministration()) {
            administration.setMaintenanceEnd(option.domain, end);
        }
        System.out.println(describeMaintenance(option.domain, end) + ".");
    }

    @Command(name = "end", description = "End the maintenance. Replicas that are still missing are then restored.")
    void endMaintenance(@Mixin ClusterAddress address, @Mixin DomainOption option) throws IOException {
        try (ClusterAdministration administration = address.openAdministration()) {
            administration.setMaintenanceEnd(option.domain, Instant.EPOCH);
        }
        System.out.println("Failure domain " + option.domain + " is not under maintenance.");
    }

    static String describeMaintenance(String domain, Instant end) {
        return "Failure domain " + domain + " is under maintenance, and causes no repair until "
                + end.truncatedTo(ChronoUnit.SECONDS);
    }

    private static Duration parseDuration(String text) {
        String message = "--for must be a positive duration of at most " + MAXIMUM_DURATION.toDays()
                + "d, such as 30m or 4h, but is '" + text + "'";
        Duration duration;
        try {
            duration = SettingType.parseDuration(text);
        } catch (IllegalArgumentException failure) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, message, failure);
        }
        if (!duration.isPositive() || duration.compareTo(MAXIMUM_DURATION) > 0) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, message);
        }
        return duration;
    }
}
