package org.skyshard.cli.terminal;

import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashSet;
import java.util.Set;
import org.skyshard.cluster.file.LocalFileStore;

/** Operations on the files that client commands write, in directories that the user may not own. */
public final class OutputFiles {
    private OutputFiles() {}

    /** Does nothing for a write-only directory, which cannot be opened. */
    public static void syncDirectory(Path directory) throws IOException {
        try {
            LocalFileStore.syncPath(directory);
        } catch (AccessDeniedException _) {
            // The file's contents are durable, and its name follows with the file system's next commit.
        }
    }

    /** Gives {@code target} the group, permissions and owner of {@code source}, as far as the user may set them. */
    public static void copyAccessRights(Path source, Path target) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
        Set<PosixFilePermission> permissions = new HashSet<>(attributes.permissions());
        try {
            view.setGroup(attributes.group());
        } catch (FileSystemException _) {
            permissions.removeAll(Set.of(GROUP_READ, GROUP_WRITE, GROUP_EXECUTE));
        }
        try {
            view.setPermissions(permissions);
            view.setOwner(attributes.owner());
        } catch (FileSystemException _) {
            // Only root may change the owner, and some file systems have no permissions.
        }
    }
}
