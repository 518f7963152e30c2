package org.skyshard.cli.job;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.cli.terminal.OutputFiles;
import org.skyshard.cli.terminal.StatusLine;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.RequestRepeater;
import org.skyshard.common.client.ResultPartList;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapResult;
import org.skyshard.tap.http.Json;

/**
 * Downloads the parts of a result in parallel, through all coordinators that the part list names. They are collected in a
 * hidden directory, from which a later run continues. Once that has all parts, it becomes the output directory, or its files move into
 * the existing one, which may be a mount point, a working directory or private.
 */
final class PartDownloader {
    private static final int ATTEMPTS_PER_COORDINATOR = 3;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    /** Ends an attempt unless the part is still queued, without a first byte, on a coordinator that answers. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofMinutes(2);

    private final String jobId;
    private final String format;
    private final Path outputDirectory;
    private final Path stagingDirectory;
    private final boolean fillsDirectory;
    private final List<TapClient> clients = new ArrayList<>();

    /** Fails unless the output directory is empty, or absent from an existing directory. */
    PartDownloader(String jobId, String format, Path directory) throws IOException {
        this.jobId = jobId;
        this.format = format;
        outputDirectory = Files.exists(directory)
                ? directory.toRealPath()
                : directory.toAbsolutePath().normalize();
        fillsDirectory = Files.exists(outputDirectory);
        String suffix = URLEncoder.encode(jobId + "." + format, StandardCharsets.UTF_8) + ".incomplete";
        stagingDirectory = fillsDirectory
                ? outputDirectory.resolve("." + suffix)
                : outputDirectory.resolveSibling("." + outputDirectory.getFileName() + "." + suffix);
        if (fillsDirectory
                ? !Files.isDirectory(outputDirectory)
                        || !Files.exists(stagingDirectory)
                                && !MoreFiles.listFiles(outputDirectory).isEmpty()
                : !Files.isDirectory(outputDirectory.resolveSibling(""))) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "--output-directory " + directory
                            + " must be an empty directory, or a new name in an existing one");
        }
    }

    ResultPartList downloadParts(TapClient client, int connectionCount) throws IOException, InterruptedException {
        ResultPartList list = Json.REPLY_READER.readValue(
                RequestRepeater.readWithRetries(() -> client.getPartListJson(jobId, format)), ResultPartList.class);
        prepareStagingDirectory(list.resultId());
        // The credentials go to each of these, so a list must not downgrade HTTPS.
        String scheme = URI.create(client.getBaseUrl()).getScheme();
        Stream.concat(
                        Stream.of(client.getBaseUrl()),
                        list.parts().stream()
                                .map(part -> part.url().replaceFirst("/tap/async/[^/]+/results/parts/.*", "")))
                .filter(url -> url.startsWith(scheme + "://"))
                .distinct()
                .forEach(url -> clients.add(client.createPeerClient(url + "/tap")));
        ExecutorService threads = Executors.newFixedThreadPool(
                connectionCount,
                Thread.ofPlatform().name("download-", 0).daemon().factory());
        try (StatusLine status = new StatusLine()) {
            List<Future<Long>> downloads = IntStream.range(0, list.parts().size())
                    .mapToObj(index -> threads.submit(
                            () -> downloadPart(list.resultId(), list.parts().get(index), index)))
                    .toList();
            long byteCount = 0;
            for (int index = 0; index < downloads.size(); index++) {
                status.showText(
                        "received " + index + " of " + downloads.size() + " parts, " + (byteCount >> 20) + " MiB");
                byteCount += downloads.get(index).get();
            }
        } catch (ExecutionException e) {
            throw new SkyshardException(
                    e.getCause() instanceof SkyshardException failure ? failure.getCode() : ErrorCode.UNAVAILABLE,
                    "the result is incomplete, and the same command continues from " + stagingDirectory + ": "
                            + SkyshardException.classify(e).getMessage(),
                    e);
        } finally {
            threads.shutdownNow();
            clients.forEach(TapClient::close);
            threads.close();
        }
        publishDirectory(list);
        return list;
    }

    /** Deletes the staged parts unless they belong to {@code resultId}, since another execution divides the rows differently. */
    private void prepareStagingDirectory(String resultId) throws IOException {
        Files.createDirectories(stagingDirectory);
        Path markerFile = stagingDirectory.resolve(URLEncoder.encode(".result-" + resultId, StandardCharsets.UTF_8));
        if (!Files.exists(markerFile)) {
            for (Path file : MoreFiles.listFiles(stagingDirectory)) {
                Files.delete(file);
            }
            OutputFiles.syncDirectory(stagingDirectory);
            Files.createFile(markerFile);
        }
    }

    /** An earlier run may have left temporary files, or the parts of another division. */
    private void publishDirectory(ResultPartList list) throws IOException {
        Set<Path> partFiles = list.parts().stream().map(this::resolveFile).collect(Collectors.toSet());
        for (Path file : MoreFiles.listFiles(stagingDirectory)) {
            if (!partFiles.contains(file)) {
                Files.delete(file);
            }
        }
        if (fillsDirectory) {
            for (Path file : partFiles) {
                Files.move(file, outputDirectory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
            Files.delete(stagingDirectory);
        } else {
            Files.move(stagingDirectory, outputDirectory, StandardCopyOption.ATOMIC_MOVE);
            OutputFiles.syncDirectory(outputDirectory.resolveSibling(""));
        }
        OutputFiles.syncDirectory(outputDirectory);
    }

    private Path resolveFile(ResultPartList.Part part) {
        if (!part.name().matches("\\w[\\w.-]*")) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "the part name '" + part.name() + "' is not a file name");
        }
        return stagingDirectory.resolve(part.name());
    }

    /** Tries the coordinators in turn, and returns the size of the file. */
    private long downloadPart(String resultId, ResultPartList.Part part, int partIndex)
            throws IOException, InterruptedException {
        Path file = resolveFile(part);
        for (int attempt = 0; !Files.exists(file); attempt++) {
            if (attempt > 0 && attempt % clients.size() == 0) {
                Thread.sleep(RETRY_DELAY);
            }
            try {
                receivePart(clients.get((partIndex + attempt) % clients.size()), resultId, part, file);
            } catch (IOException | SkyshardException e) {
                if (attempt + 1 == ATTEMPTS_PER_COORDINATOR * clients.size()) {
                    throw e;
                }
            }
        }
        return Files.size(file);
    }

    private void receivePart(TapClient client, String resultId, ResultPartList.Part part, Path file)
            throws IOException {
        Path temporaryFile = file.resolveSibling("." + UUID.randomUUID());
        try (TapResult result = client.openResultPart(jobId, resultId, part.name(), format, SILENCE_TIMEOUT);
                FileChannel channel =
                        FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            if (result.rowCount() != part.rowCount()) {
                throw new IOException(
                        part.name() + " has rowCount=" + result.rowCount() + ", expected=" + part.rowCount());
            }
            OutputStream output = Channels.newOutputStream(channel);
            byte[] buffer = new byte[1 << 20];
            for (int length; (length = result.body().readNBytes(buffer, 0, buffer.length)) > 0; ) {
                output.write(buffer, 0, length);
            }
            // A later run trusts every file that has its final name, also after a power loss.
            channel.force(false);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
