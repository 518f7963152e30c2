package org.skyshard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client commands against a scripted server. */
@Tag("process")
class ClientCommandTest {
    private static final String JOB_ID = "1234";

    @TempDir
    Path directory;

    private final List<String> requestBodies = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private String url;

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"200,", "301,", "302,", "303,", "307,", "308,", "303, /login?next="})
    void failsIfAProxyAnswersInsteadOfTheServer(int status, String locationPrefix) throws IOException {
        startServer(exchange -> {
            exchange.getResponseHeaders()
                    .add("Location", url + (locationPrefix == null ? "" : locationPrefix) + exchange.getRequestURI());
            sendResponse(exchange, status, "<html>Moved</html>");
        });
        Path output = directory.resolve("result.csv");
        assertThat(List.of(
                        runCommand("query", "--output", output.toString(), "SELECT 1"),
                        runCommand("query", "--detach", "SELECT 1"),
                        runCommand("job", "delete", JOB_ID),
                        runCommand("job", "cancel", JOB_ID),
                        runCommand("job", "status", JOB_ID),
                        runCommand("job", "list"),
                        runCommand("release", "publish", "dr2")))
                .containsOnly(1);
        assertThat(output).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", ".."})
    void refusesAJobIdThatSelectsAnotherEndpoint(String jobId) throws IOException {
        startServer(exchange -> sendResponse(exchange, 200, "<job><phase>COMPLETED</phase></job>"));
        assertThat(runCommand("job", "status", jobId)).isNotZero();
        assertThat(requestBodies).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "query --upload t=FILE --upload t=FILE SQL",
                "query --upload FILE SQL",
                "query --detach -o FILE SQL",
                "job result --connections 2 1234",
                "job list --running --limit 2"
            })
    void refusesAnOptionThatWouldHaveNoEffect(String command) throws IOException {
        startServer(ClientCommandTest::sendResult);
        String file = Files.writeString(directory.resolve("t.csv"), "n\n1\n").toString();
        assertThat(runCommand(Stream.of(command.split(" "))
                        .map(argument -> argument.replace("FILE", file))
                        .toArray(String[]::new)))
                .isNotZero();
        assertThat(requestBodies).isEmpty();
    }

    @Test
    void readsOnlyUtf8FromStandardInput() throws Exception {
        startServer(ClientCommandTest::sendResult);
        InputStream previousInput = System.in;
        try {
            System.setIn(new ByteArrayInputStream("SELECT '\u00F6'".getBytes(StandardCharsets.ISO_8859_1)));
            assertThat(runCommand("query", "-")).isNotZero();
            assertThat(requestBodies).isEmpty();
            System.setIn(new ByteArrayInputStream("\uFEFFSELECT 1".getBytes(StandardCharsets.UTF_8)));
            assertThat(runCommand(
                            "query", "--output", directory.resolve("result.csv").toString(), "-"))
                    .isZero();
            assertThat(requestBodies).singleElement().asString().contains("QUERY=SELECT");
        } finally {
            System.setIn(previousInput);
        }
    }

    @Test
    void refusesAnArgumentThatCouldNotBeDecoded() throws IOException {
        startServer(ClientCommandTest::sendResult);
        assertThat(runCommand("query", "SELECT '\uFFFD'")).isEqualTo(2);
        assertThat(requestBodies).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"C", "xx_XX.UTF-8"})
    void passesUtf8ArgumentsWithoutAUtf8Locale(String locale) throws Exception {
        startServer(ClientCommandTest::sendResult);
        ProcessBuilder builder = new ProcessBuilder(
                        "bash",
                        "-c",
                        "\"$0\" query --url $1 $'SELECT \\316\\261'",
                        createLauncher().toString(),
                        url)
                .redirectErrorStream(true);
        builder.environment().put("LC_ALL", locale);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(requestBodies).as(output).singleElement().asString().contains("SELECT α");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/api/tap"})
    void fillsAnExistingOutputDirectory(String pathPrefix) throws IOException {
        startServer(exchange -> {
            String path = exchange.getRequestURI().getPath();
            if (!path.startsWith(pathPrefix + "/tap/async/")) {
                sendResponse(exchange, 404, "unknown path");
            } else if (path.endsWith("/parts")) {
                sendResponse(exchange, 200, """
                        {"release": "dr1", "row_count": 1, "parts": [{"name": "part.csv", "url": "", "row_count": 1}]}""");
            } else if (path.endsWith(JOB_ID)) {
                sendResponse(exchange, 200, """
                        <uws:job xmlns:uws="http://www.ivoa.net/xml/UWS/v1.0"><uws:jobId>1234</uws:jobId><uws:phase>COMPLETED</uws:phase></uws:job>""");
            } else {
                sendResult(exchange);
            }
        });
        url += pathPrefix.isEmpty() ? "" : pathPrefix + "/tap";
        Path output = Files.createDirectory(directory.resolve("output"));
        Object fileKey = Files.readAttributes(output, BasicFileAttributes.class).fileKey();
        assertThat(runCommand("job", "result", JOB_ID, "-d", output.toString())).isZero();
        assertThat(output.toFile().list()).containsExactly("part.csv");
        assertThat(Files.readAttributes(output, BasicFileAttributes.class).fileKey())
                .isEqualTo(fileKey);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rw-------", "rw-rw-r--", "-w-------"})
    void keepsThePermissionsOfAReplacedFile(String permissions) throws IOException {
        startServer(ClientCommandTest::sendResult);
        Path output = Files.writeString(directory.resolve("result.csv"), "old result");
        Files.setPosixFilePermissions(output, PosixFilePermissions.fromString(permissions));
        assertThat(runCommand("query", "-o", output.toString(), "SELECT 1")).isZero();
        assertThat(output).hasSize(4);
        assertThat(Files.getPosixFilePermissions(output)).isEqualTo(PosixFilePermissions.fromString(permissions));
    }

    /** The ACL is what {@code setfacl -m u:1234:rw} makes of mode 600. A default ACL is inherited by new files. */
    @ParameterizedTest
    @CsvSource({"result.csv,system.posix_acl_access", ".,system.posix_acl_default"})
    void keepsTheAclOfAReplacedFile(String aclFileName, String attribute) throws Exception {
        startServer(ClientCommandTest::sendResult);
        Path output = Files.writeString(directory.resolve("result.csv"), "old result");
        Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("rw-r-----"));
        String acl = "0200000001000600ffffffff02000600d204000004000000ffffffff10000600ffffffff20000000ffffffff";
        assumeThat(runPython(
                        "os.setxattr(path, '" + attribute + "', bytes.fromhex('" + acl + "'))",
                        directory.resolve(aclFileName)))
                .as("requires python3 and a file system with ACLs")
                .isEmpty();
        String printRights = "print(os.stat(path).st_mode, [os.getxattr(path, name) for name in os.listxattr(path)])";
        String expectedRights = runPython(printRights, output);
        assertThat(runCommand("query", "-o", output.toString(), "SELECT 1")).isZero();
        assertThat(output).hasContent("n\n1\n");
        assertThat(runPython(printRights, output)).isEqualTo(expectedRights);
    }

    /** Returns the standard output and error. */
    private static String runPython(String statement, Path path) throws IOException {
        Process process = new ProcessBuilder(
                        "env", "python3", "-c", "import os, sys; path = sys.argv[1]; " + statement, path.toString())
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }

    @Test
    void writesNoCsvIntoAFileThatIsNamedForAnotherFormat() throws IOException {
        startServer(ClientCommandTest::sendResult);
        String ecsvFile = directory.resolve("result.ecsv").toString();
        assertThat(runCommand("query", "-o", ecsvFile, "SELECT 1")).isNotZero();
        assertThat(requestBodies).isEmpty();
        assertThat(runCommand("query", "-o", directory.resolve("result.fit").toString(), "SELECT 1"))
                .isZero();
        assertThat(requestBodies).singleElement().asString().contains("FORMAT=fits");
        assertThat(runCommand("query", "-o", ecsvFile, "-f", "csv", "SELECT 1")).isZero();
    }

    @Test
    void writesIntoAWriteOnlyDirectory() throws Exception {
        startServer(ClientCommandTest::sendResult);
        Path output = Files.createDirectory(directory.resolve("output"));
        Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("-wx------"));
        // Root can read any directory unless it drops these capabilities.
        String prefix = Files.isReadable(output) ? "setpriv --bounding-set=-dac_override,-dac_read_search " : "";
        assumeThat(new ProcessBuilder("bash", "-c", prefix + "true").start().waitFor())
                .isZero();
        Process process = new ProcessBuilder(
                        "bash",
                        "-c",
                        prefix + "\"$0\" query --url $1 -o \"$2\" 'SELECT 1'",
                        createLauncher().toString(),
                        url,
                        output.resolve("result.csv").toString())
                .redirectErrorStream(true)
                .start();
        String messages = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(messages).isZero();
        assertThat(output.resolve("result.csv")).hasContent("n\n1\n");
    }

    @Test
    void syncsEveryFileAndNewDirectoryOfAnExport() throws IOException {
        startServer(exchange -> sendResponse(
                exchange,
                200,
                exchange.getRequestURI().getPath().endsWith("/export")
                        ? """
                        {"manifest": "release: dr1", "files": [{"table": "t", "chunk": 0, "bytes": 4, "checksum": %d}]}""".formatted(
                                Hashing.crc32c().hashString("rows", UTF_8).asInt())
                        : "rows"));
        Path output = directory.resolve("exports/dr1");
        Path events = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            assertThat(runCommand("release", "export", "dr1", output.toString()))
                    .isZero();
            recording.dump(events);
        }
        assertThat(RecordingFile.readAllEvents(events).stream()
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(event -> directory
                                .relativize(Path.of(event.getString("path")))
                                .toString()))
                .containsSubsequence(
                        "exports/dr1/t/chunk-0000000.parquet.partial",
                        "exports/dr1/t",
                        "exports/dr1/release.yaml",
                        "exports/dr1",
                        "exports",
                        "");
    }

    @Test
    void readsAJobWhoseQueryHasManyEscapes() throws IOException {
        startServer(exchange -> sendResponse(exchange, 200, """
                <uws:job xmlns:uws="http://www.ivoa.net/xml/UWS/v1.0"><uws:jobId>1234</uws:jobId><uws:phase>COMPLETED</uws:phase>
                <uws:parameter id="query">%s</uws:parameter></uws:job>""".formatted("&lt;".repeat(200_000))));
        assertThat(runCommand("job", "status", JOB_ID)).isZero();
    }

    /** Returns the launcher of a distribution whose only jar refers to the test's class path. */
    private Path createLauncher() throws IOException {
        Path scripts = Files.createDirectory(directory.resolve("bin"));
        for (String name : List.of("skyshard", "common.sh")) {
            Files.copy(Path.of("../bin", name), scripts.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Splitter.on(File.pathSeparator)
                                .omitEmptyStrings()
                                .splitToStream(System.getProperty("java.class.path"))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(joining(" ")));
        Path libraries = Files.createDirectory(directory.resolve("lib"));
        new JarOutputStream(Files.newOutputStream(libraries.resolve("classes.jar")), manifest).close();
        return scripts.resolve("skyshard");
    }

    @ParameterizedTest
    @CsvSource({"1, staged", "2, n"})
    void keepsStagedPartsOnlyOfTheSameResult(String resultId, String expectedHeader) throws IOException {
        startServer(exchange -> {
            if (exchange.getRequestURI().getPath().endsWith(JOB_ID)) {
                sendResponse(exchange, 200, "<job><phase>COMPLETED</phase></job>");
            } else if (exchange.getRequestURI().getQuery().matches(".*&RESULT_ID=" + resultId + "(&.*)?")) {
                sendResult(exchange);
            } else {
                sendResponse(exchange, 200, """
                        {"result_id": "%s", "release": "", "row_count": 1, "overflow": false,
                         "parts": [{"name": "part.csv", "url": "", "row_count": 1}]}
                        """.formatted(resultId));
            }
        });
        Path stagingDirectory = Files.createDirectory(directory.resolve(".parts." + JOB_ID + ".csv.incomplete"));
        Files.createFile(stagingDirectory.resolve(".result-1"));
        Files.writeString(stagingDirectory.resolve("part.csv"), "staged\n1\n");
        Path outputDirectory = directory.resolve("parts");
        assertThat(runCommand("job", "result", JOB_ID, "--format", "csv", "-d", outputDirectory.toString()))
                .isZero();
        assertThat(outputDirectory.resolve("part.csv")).hasContent(expectedHeader + "\n1\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "table"})
    void repeatsAStatementWhoseBodyIsTruncatedWithTheSameKey(String format) throws IOException {
        List<String> keys = new CopyOnWriteArrayList<>();
        startServer(exchange -> {
            keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
            if (keys.size() == 1) {
                sendTruncatedResult(exchange, 1);
            } else {
                sendResult(exchange);
            }
        });
        Path output = directory.resolve("result");
        assertThat(runCommand("query", "-f", format, "-o", output.toString(), "DROP TABLE mydb.t"))
                .isZero();
        assertThat(output).hasContent("n\n1\n");
        assertThat(directory.toFile().list()).containsExactly("result");
        assertThat(keys).hasSize(2).doesNotContainNull().containsOnly(keys.getFirst());
    }

    @Test
    void doesNotRepeatAQueryWhoseRowsWereWrittenDirectly() throws IOException {
        startServer(exchange -> sendTruncatedResult(exchange, 3 << 20));
        Path link = Files.createSymbolicLink(directory.resolve("link.csv"), directory.resolve("target.csv"));
        assertThat(runCommand("query", "-o", link.toString(), "SELECT 1")).isEqualTo(1);
        assertThat(requestBodies).hasSize(1);
    }

    /** Every second request fails: both kinds of poll, and the download. */
    @Test
    void repeatsEachRequestForAJobsResult() throws IOException {
        startServer(exchange -> {
            switch (requestBodies.size()) {
                case 2 -> sendResponse(exchange, 200, "<job><phase>EXECUTING</phase></job>");
                case 4 -> sendResponse(exchange, 200, "<job><phase>COMPLETED</phase></job>");
                case 6 -> sendResult(exchange);
                default -> sendResponse(exchange, 502, "Bad Gateway");
            }
        });
        Path output = directory.resolve("result.csv");
        assertThat(runCommand("job", "result", JOB_ID, "-o", output.toString())).isZero();
        assertThat(output).hasContent("n\n1\n");
    }

    @Test
    void ignoresUnknownFieldsOfAReply() throws IOException {
        startServer(exchange -> sendResponse(exchange, 200, "{\"problems\": [], \"added\": 1}"));
        assertThat(runCommand("release", "verify", "dr1")).isZero();
    }

    @Test
    void omitsUnsetFieldsOfARequest() throws IOException {
        startServer(exchange -> sendResponse(exchange, 404, "unknown path"));
        assertThat(runCommand("release", "generate", "dr1", "--objects=1")).isEqualTo(1);
        assertThat(requestBodies.getFirst()).contains("objects").doesNotContain("deep", "null");
    }

    private static void sendTruncatedResult(HttpExchange exchange, int byteCount) throws IOException {
        exchange.getResponseHeaders().add("Skyshard-Row-Count", "1");
        exchange.sendResponseHeaders(200, byteCount + 1);
        exchange.getResponseBody().write(new byte[byteCount]);
        exchange.getResponseBody().flush();
        throw new IOException("the server closes the connection");
    }

    private int runCommand(String... arguments) {
        return Main.runCommand(
                Stream.concat(Stream.of(arguments), Stream.of("--url", url)).toArray(String[]::new));
    }

    private void startServer(HttpHandler handler) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            requestBodies.add(
                    URLDecoder.decode(new String(exchange.getRequestBody().readAllBytes(), UTF_8), UTF_8));
            handler.handle(exchange);
        });
        server.start();
        url = "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static void sendResult(HttpExchange exchange) throws IOException {
        exchange.getResponseHeaders().add("Skyshard-Row-Count", "1");
        sendResponse(exchange, 200, "n\n1\n");
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
