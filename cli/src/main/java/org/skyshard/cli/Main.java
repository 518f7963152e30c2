package org.skyshard.cli;

import com.google.common.collect.ImmutableMap;
import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import org.skyshard.cli.benchmark.BenchmarkCommand;
import org.skyshard.cli.cluster.ClusterCommand;
import org.skyshard.cli.cluster.MetadataCommand;
import org.skyshard.cli.job.JobCommand;
import org.skyshard.cli.node.CredentialsCommand;
import org.skyshard.cli.node.NodeCommand;
import org.skyshard.cli.query.QueryCommand;
import org.skyshard.cli.query.UserCommand;
import org.skyshard.cli.release.ReleaseCommand;
import org.skyshard.cli.terminal.Terminal;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.SkyshardException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

/** The entry point of the {@code skyshard} command. */
@Command(
        name = "skyshard",
        description = "A distributed SQL engine for sky catalogs.",
        versionProvider = Main.Version.class,
        mixinStandardHelpOptions = true,
        synopsisSubcommandLabel = "COMMAND")
public final class Main {
    /** Suppliers, so that a command loads only its own classes. */
    private static final Map<String, Supplier<Object>> COMMANDS = ImmutableMap.<String, Supplier<Object>>builder()
            .put("demo", () -> new DemoCommand())
            .put("cluster", () -> new ClusterCommand())
            .put("node", () -> new NodeCommand())
            .put("release", () -> new ReleaseCommand())
            .put("query", () -> new QueryCommand())
            .put("job", () -> new JobCommand())
            .put("benchmark", () -> new BenchmarkCommand())
            .put("user", () -> new UserCommand())
            .put("metadata", () -> new MetadataCommand())
            .put("credentials", () -> new CredentialsCommand())
            .buildOrThrow();

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(runCommand(arguments));
    }

    /** Runs a command and returns its exit status: 0, 1 after a failure, or 2 after invalid usage. */
    public static int runCommand(String... arguments) {
        // The JVM decodes arguments in the locale's character set, and replaces what it cannot decode.
        if (Arrays.stream(arguments).anyMatch(argument -> argument.indexOf('\uFFFD') >= 0)) {
            System.err.println("skyshard: an argument is not valid text in the locale's character set "
                    + System.getProperty("native.encoding") + "; set LC_ALL to a locale that matches it");
            return CommandLine.ExitCode.USAGE;
        }
        CommandLine commandLine = new CommandLine(new Main());
        String name = arguments.length > 0 && COMMANDS.containsKey(arguments[0]) ? arguments[0] : null;
        COMMANDS.forEach((candidate, command) -> {
            if (name == null || name.equals(candidate)) {
                commandLine.addSubcommand(candidate, command.get());
            }
        });
        addHelpOptions(commandLine);
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setParameterExceptionHandler((failure, _) -> reportUsageError(failure, arguments.length == 0))
                .setExecutionExceptionHandler((failure, failed, _) -> reportFailure(failure, failed))
                .execute(arguments);
    }

    private static void addHelpOptions(CommandLine commandLine) {
        CommandSpec specification = commandLine.getCommandSpec();
        if (specification.findOption("--help") == null) {
            specification.addOption(CommandLine.Model.OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .description("Show this help and exit.")
                    .build());
        }
        commandLine.getSubcommands().values().forEach(Main::addHelpOptions);
    }

    private static int reportUsageError(CommandLine.ParameterException failure, boolean showUsage) {
        CommandLine failed = failure.getCommandLine();
        if (showUsage) {
            failed.usage(failed.getErr());
        } else {
            failed.getErr()
                    .println("skyshard: " + failure.getMessage() + " (see '"
                            + failed.getCommandSpec().qualifiedName() + " --help')");
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine failed) {
        SkyshardException classified = RpcErrors.toSkyshardException(failure);
        // The message of a file system exception is only the path.
        String message = failure instanceof FileSystemException ? failure.toString() : classified.getMessage();
        Terminal.showProgress("");
        failed.getErr().println("skyshard: " + message.replaceAll("\\s*\\R\\s*", " "));
        if (System.getenv("SKYSHARD_DEBUG") != null) {
            failure.printStackTrace(failed.getErr());
        }
        return CommandLine.ExitCode.SOFTWARE;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"skyshard " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
