package org.skyshard.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Stack;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code skyshard query}. */
@Command(
        name = "query",
        preprocessor = QueryCommand.CommentAcceptor.class,
        mixinStandardHelpOptions = true,
        description = "Run an ADQL query and write its result.")
public final class QueryCommand implements Callable<Integer> {
    /** SQL can start with a comment, which looks like an option. */
    static final class CommentAcceptor implements IParameterPreprocessor {
        @Override
        @SuppressWarnings("JdkObsolete")
        public boolean preprocess(
                Stack<String> arguments, CommandSpec command, ArgSpec argument, Map<String, Object> info) {
            command.parser().unmatchedOptionsArePositionalParams(true);
            return false;
        }
    }

    @Spec
    private CommandSpec specification = CommandSpec.create();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Option(
            names = "--async",
            description = "Run as a durable job: print its ID to standard error, wait, and write the result.")
    private boolean asynchronous;

    @Option(names = "--detach", description = "Start a durable job, print its ID and exit.")
    private boolean detached;

    @Option(names = "--max-rows", paramLabel = "N", description = "Return at most N rows (MAXREC).")
    private @Nullable Long rowLimit;

    @Option(names = "--upload", paramLabel = "NAME=FILE", description = "Attach a file as the table TAP_UPLOAD.NAME.")
    private List<String> uploads = new ArrayList<>();

    @Option(
            names = "--upload-option",
            paramLabel = "[NAME,]KEY=VALUE",
            description =
                    "Set a read option of the upload NAME, or of all uploads: format, delimiter, header, skip_lines, column_names or empty_lines.")
    private List<String> uploadOptions = new ArrayList<>();

    @Parameters(paramLabel = "SQL", description = "The query, or - to read it from standard input.")
    private String sql = "";

    @Override
    public Integer call() throws IOException {
        if (detached && output.hasOutputFile()) {
            throw new ParameterException(
                    specification.commandLine(),
                    "--detach and --output exclude each other; use --async, or pass --output to 'skyshard job result'");
        }
        TapQuery query = createQuery();
        try (TapClient client = connection.createClient()) {
            if (detached) {
                System.out.println(client.submitJob(query));
            } else if (asynchronous) {
                String jobId = client.submitJob(query);
                System.err.println("job " + jobId);
                JobWaiter.waitForCompletion(client, jobId);
                output.writeResult(_ -> client.openResult(jobId), false);
            } else {
                boolean hasEffect = TapClient.mayChangeTable(query);
                output.writeResult(key -> client.executeQuery(query, hasEffect ? key : null), hasEffect);
            }
        }
        return 0;
    }

    private TapQuery createQuery() throws IOException {
        String responseFormat = output.getResponseFormat();
        TapQuery query = new TapQuery(sql.equals("-") ? readStandardInput() : sql, responseFormat);
        for (String upload : uploads) {
            String[] parts = upload.split("=", 2);
            if (parts.length < 2) {
                throw new ParameterException(
                        specification.commandLine(), "--upload must be NAME=FILE, but is '" + upload + "'");
            }
            if (query.uploads().containsKey(parts[0])) {
                throw new ParameterException(
                        specification.commandLine(), "--upload names the table " + parts[0] + " twice");
            }
            query = query.withUpload(parts[0], Path.of(parts[1]));
        }
        for (String option : uploadOptions) {
            if (uploads.isEmpty()) {
                throw new ParameterException(specification.commandLine(), "--upload-option needs --upload");
            } else if (option.matches("(?s)\\w+=.*")) {
                for (String name : query.uploads().keySet()) {
                    query = query.withUploadOption(name + "," + option);
                }
            } else {
                query = query.withUploadOption(option);
            }
        }
        return rowLimit == null ? query : query.withParameter("MAXREC", rowLimit.toString());
    }

    /** Removes the byte order mark that Windows editors write. */
    private static String readStandardInput() throws IOException {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(System.in.readAllBytes()))
                    .toString()
                    .replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "the query on standard input is not valid UTF-8", e);
        }
    }
}
