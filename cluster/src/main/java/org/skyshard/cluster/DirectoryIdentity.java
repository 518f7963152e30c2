package org.skyshard.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.skyshard.cluster.file.DataDirectory;
import org.skyshard.cluster.file.DurableFiles;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator or worker that uses a data directory, stored in it as one line with a checksum.
 *
 * @param directoryId random, so that it tells a restart from another node with the same {@code nodeId}
 * @param clusterId see {@code NodeRegistration.readClusterId}; 0 until the node has reached a metadata store that its files can belong to
 */
public record DirectoryIdentity(NodeRole role, String nodeId, String directoryId, long clusterId) {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryIdentity.class);
    private static final String FILE_NAME = DataDirectory.IDENTITY_FILE_NAME;

    /** Holds the node ID under which the directory was refused, so that a restart does not take it when its holder next stops. */
    private static final String REFUSAL_FILE_NAME = "skyshard-refused-id";

    /** A node deletes the entries in these whose names it could have chosen. */
    private static final List<String> OWNED_SUBDIRECTORIES = List.of("tmp", "partials", "http/uploads");

    /** Refuses a directory that no node has used, if a node would delete files in it. It must precede the directory's lock. */
    public static void checkForeignFiles(Path directory) {
        // The directories of earlier versions have no identity.
        boolean isUsed = hasIdentityFile(directory)
                || Files.exists(directory.resolve("files/releases"))
                || (Files.isRegularFile(directory.resolve("lock")) && Files.isDirectory(directory.resolve("files")));
        for (String name : OWNED_SUBDIRECTORIES) {
            if (!isUsed && containsFile(directory.resolve(name))) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        directory.resolve(name)
                                + " has files that Skyshard did not create, and a node would delete them;"
                                + " move them, or choose another --dir");
            }
        }
    }

    static boolean hasIdentityFile(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    /** Returns the ID of the worker whose replicas {@code directory} holds. */
    public static Optional<String> findWorkerId(Path directory) {
        return findLastWorkerId(directory).filter(_ -> containsFile(directory.resolve("files")));
    }

    /** Returns the ID of the worker that last used {@code directory}, whether or not it stored a replica. */
    static Optional<String> findLastWorkerId(Path directory) {
        return readIdentity(directory)
                .filter(identity -> identity.role() == NodeRole.WORKER)
                .map(DirectoryIdentity::nodeId);
    }

    /** Returns the identity of a locked directory, storing a new one at its first use. Refuses another worker's directory. */
    public static DirectoryIdentity claimDirectory(Path directory, NodeRole role, String nodeId) {
        Path refusalFile = directory.resolve(REFUSAL_FILE_NAME);
        if (readFile(refusalFile).equals(nodeId)) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "node ID " + nodeId
                            + " belonged to another running node at an earlier start; give this node its own --id, or delete "
                            + refusalFile + " if that node is gone for good");
        }
        Optional<DirectoryIdentity> stored = readIdentity(directory)
                .filter(identity -> identity.role() == role && identity.nodeId().equals(nodeId));
        if (stored.isPresent()) {
            return stored.get();
        }
        Path file = directory.resolve(FILE_NAME);
        findWorkerId(directory).ifPresent(workerId -> {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    directory + " holds the replicas of worker " + workerId + ", but this node is "
                            + role.getLowerCaseName() + " " + nodeId + "; correct --dir or --id, or delete " + file
                            + " to give the directory to this node");
        });
        return new DirectoryIdentity(role, nodeId, UUID.randomUUID().toString(), 0).storeIdentity(directory);
    }

    /** Returns this identity with {@code newClusterId}, stored in {@code directory}. Refuses the replicas of another cluster. */
    DirectoryIdentity joinCluster(Path directory, long newClusterId) {
        if (clusterId == newClusterId) {
            return this;
        }
        if (clusterId != 0 && findWorkerId(directory).isPresent()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    directory + " holds replicas of the cluster created at " + Instant.ofEpochMilli(clusterId)
                            + ", but the metadata store is that of a cluster created at "
                            + Instant.ofEpochMilli(newClusterId)
                            + "; correct --dir, --metadata or the members' directories, or delete "
                            + directory.resolve(FILE_NAME) + " to give the directory to this cluster");
        }
        return new DirectoryIdentity(role, nodeId, directoryId, newClusterId).storeIdentity(directory);
    }

    /** Records in {@code directory} that another running node has this node's ID. */
    void recordRefusal(Path directory) {
        writeFile(directory.resolve(REFUSAL_FILE_NAME), nodeId);
    }

    /** Returns what only a restart on {@code host} shares with this process; a copy of the directory has the same identity. */
    String formatLocation(String host, Path directory) {
        return directoryId + "@" + Hashing.farmHashFingerprint64().hashUnencodedChars(host + ":" + directory);
    }

    private DirectoryIdentity storeIdentity(Path directory) {
        writeFile(directory.resolve(FILE_NAME), formatLine());
        return this;
    }

    /** A worker with a full disk still starts, and serves what it has. */
    static void writeFile(Path file, String contents) {
        try {
            DurableFiles.writeString(file, contents);
        } catch (IOException failure) {
            if (!LocalFileStore.isDiskFull(failure)) {
                throw LocalFileStore.convertFailure(file.toString(), failure);
            }
            LOG.warn("cannot write {} until the next start: {}", file, failure.toString());
        }
    }

    /** Returns nothing for a damaged file, which is then replaced. */
    private static Optional<DirectoryIdentity> readIdentity(Path directory) {
        String line = readFile(directory.resolve(FILE_NAME));
        List<String> fields = Splitter.on(' ').splitToList(line);
        return Stream.of(NodeRole.values())
                .filter(_ -> fields.size() == 5 && Longs.tryParse(fields.get(3)) != null)
                .map(role -> new DirectoryIdentity(role, fields.get(1), fields.get(2), Long.parseLong(fields.get(3))))
                .filter(identity -> identity.formatLine().equals(line))
                .findFirst();
    }

    static String readFile(Path file) {
        try {
            return Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        } catch (IOException failure) {
            throw LocalFileStore.convertFailure(file.toString(), failure);
        }
    }

    private static boolean containsFile(Path path) {
        if (!Files.exists(path)) {
            return false;
        }
        try (Stream<Path> paths = Files.walk(path.toRealPath())) {
            return paths.anyMatch(entry -> !Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS));
        } catch (IOException failure) {
            throw LocalFileStore.convertFailure(path.toString(), failure);
        } catch (UncheckedIOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    private String formatLine() {
        String fields = role.getLowerCaseName() + " " + nodeId + " " + directoryId + " " + clusterId;
        return fields + " " + Hashing.crc32c().hashString(fields, ISO_8859_1) + "\n";
    }
}
